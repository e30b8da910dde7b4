#include "positioning/anchored_fix.h"

#include "base/work.h"
#include "positioning/stated_bounds.h"

namespace canopy::device {
namespace {

using enum AnchorState;

// `confidence` is the chance of an error within this.
constexpr double kSoundErrorM = 15;
// The fix's velocity takes it back to the instant of ranges that are no older than this.
constexpr double kFreshS = 0.5;

AnchorState compare(const integrity::AnchorRegion& region, const AnchorEvidence& evidence,
                    const hal::Fix& fix, double least_error_m) {
  if (least_error_m > fix.sound_bound_h_m) return kSignalMoved;
  const Vec2 then_m = -evidence.age_s * fix.velocity_enu_m_s.head<2>();
  return least_error_m > 0 || (evidence.age_s < kFreshS && region.misfit(then_m) > 1) ? kDisagree : kAgree;
}

void admit_error(double least_error_m, hal::Fix& fix) {
  fix.confidence = 0;
  fix.radius95_m = fix.bound_h_m;
  fix.sigma_enu_m.head<2>() = fix.sigma_enu_m.head<2>().cwiseMax(least_error_m / std::numbers::sqrt2);
}

// Only the sound bounds and the ranges' age still rest on anything but the anchors.
void withdraw_claims(hal::Claims& claims) {
  std::erase_if(claims.regions, [](const hal::Claim& claim) { return claim.kind != "sound_bound"; });
  std::erase_if(claims.limits, [](const hal::Claim& claim) { return claim.kind != "time"; });
}

}  // namespace

std::string_view name_of(AnchorState state) {
  constexpr std::array kNames{"none", "too_few", "inconsistent", "agree", "disagree", "signal_moved"};
  return kNames.at(static_cast<std::size_t>(state));
}

AnchorFinding hold_to_anchors(const AnchorEvidence& evidence, hal::Fix& fix, bool audit) {
  AnchorFinding finding{.plain_bound_m = fix.bound_h_m};
  if (evidence.discs.empty()) return finding;
  const Vec3 ecef = gnss::to_ecef(fix.position);
  const integrity::AnchorRegion region(ecef, evidence.discs);
  if (!region.is_bounded()) return finding;
  work::count_us(40);
  const std::optional<double> farthest_m = region.farthest_m();
  const std::optional<double> nearest_m = region.nearest_m();
  if (!farthest_m || !nearest_m) return {.state = kInconsistent, .plain_bound_m = fix.bound_h_m};
  // Wrong ranging can make the region wider than any that a fix needs. One that lacks the fix still counts.
  if (*nearest_m == 0 && !(*farthest_m < integrity::kEnvelope.assistance_m)) return finding;

  const double least_error_m = *nearest_m - evidence.ride_m;
  finding.round = evidence;
  finding.state = compare(region, evidence, fix, least_error_m);
  finding.level_m = *farthest_m + evidence.ride_m;
  const double vertical_m = region.vertical_m() + evidence.ride_m;
  // A false bound can overlap the region, so one whose fix lies outside it is not believed.
  const bool stands_alone = evidence.stands_alone || finding.state != kAgree;
  integrity::RegionTable regions = regions_of(fix);
  regions.add(integrity::Basis::kAnchors, integrity::ProtectionLevels{{finding.level_m}, {vertical_m}}.named(
                                              integrity::Threat::kAnchors));
  if (stands_alone) regions.open(integrity::Case::kUnchecked);
  if (finding.state == kSignalMoved) regions.open(integrity::Case::kExposed);
  state_bounds(regions, fix);
  fix.radius95_m = std::min(fix.radius95_m, fix.bound_h_m);
  fix.height95_m = std::min(fix.height95_m, fix.bound_v_m);
  if (least_error_m > kSoundErrorM) admit_error(least_error_m, fix);

  if (stands_alone) withdraw_claims(fix.claims);
  if (audit) fix.claims.region(row_of(integrity::Basis::kAnchors).claim, ecef, finding.level_m, vertical_m);
  return finding;
}

}  // namespace canopy::device
