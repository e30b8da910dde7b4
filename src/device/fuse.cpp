#include "device/fuse.h"

#include <Eigen/LU>

namespace canopy::device {
namespace {

// A grid whose window lies further than this from the device's own is of another stretch of time.
constexpr double kMostWindowMismatchS = 0.045;
constexpr double kMostAlignmentSigmaM = 60;
// With a wider bound than this, the device's own grid alone may do better.
constexpr double kTrySoloAboveM = 60;
constexpr double kOwnReachM = 60;
// No wider doubt about a turn is kept: it is that of a layout that has yet to settle.
constexpr double kMostKeptTurnM = 170;
constexpr std::size_t kFewGrids = 3;

std::vector<Contribution> shift_all(const Pool& pool, const Reference& reference, const Sky& sky) {
  std::vector<Contribution> contributions;
  contributions.reserve(pool.grids.size());
  for (const NamedGrid* named : pool.grids) {
    const auto relative = relative_to(pool, named->id.device);
    if (!relative) continue;
    const Alignment alignment =
        align(reference, named->grid.reference, *relative, pool.instant, pool.carried_m_s);
    if (!(std::abs(alignment.late_s) <= kMostWindowMismatchS && alignment.sigma_m <= kMostAlignmentSigmaM))
      continue;
    contributions.push_back(shift_grid(named->id, named->grid, alignment, sky));
    if (std::ranges::none_of(contributions.back().slices, &ShiftedSlice::usable)) contributions.pop_back();
  }
  return contributions;
}

Setting make_setting(const Pool& pool, const Reference& reference, const Sky& sky, double time_limit_s) {
  const neighbourhood::OwnMotion own = pool.neighbourhood.own_motion();
  Setting setting{
      pool.suspects.self, reference, sky, {std::nullopt, time_limit_s}, own.velocity_m_s + pool.carried_m_s,
      own.travel_m,       {}};
  setting.travel_m.head<2>() += pool.carried_m_s * kMiddleToFixS;
  if (own.height_m) setting.priors.up_m = *own.height_m - gnss::to_geodetic(reference.ecef).height_m;
  return setting;
}

// The device's own grid needs no geometry. If it clearly puts the device elsewhere than its peers' grids do,
// the geometry may be wrong in a way that it cannot see, and the bound must reach both places.
bool heed_own_grid(const Pool& pool, Contributions peers, const Solution& pooled, Setting& setting,
                   Fusion& fusion) {
  constexpr double kDoubtfulChi2 = 8;
  constexpr double kClearChi2 = 20;
  constexpr double kOwnSigmas = 4;
  constexpr double kRepeaterRatio = 3;
  // More often than not it is the one grid that is wrong, through echoes that stand still.
  constexpr double kContradictedConfidence = 0.65;
  if (pool.own == nullptr) return false;
  // Only a repeater's power disqualifies the witness.
  const auto as_loud = std::ranges::count_if(
      peers, [&](const Contribution* peer) { return kRepeaterRatio * peer->loudness > pool.own->loudness; });
  if (!pool.suspects.self_is_sound && 2 * as_loud < std::ssize(peers)) return false;
  // On its own axes, since its peaks may lie outside the slices around the pooled reference.
  const Contribution own = shift_grid(pool.own->id, pool.own->grid, {}, setting.sky);
  const Contribution* const only = &own;
  const Joint joint = join({&only, 1}, setting.sky.size());
  const Vec3 origin_m = setting.reference.offset_to(pool.own->grid.reference);
  const Priors priors{pooled.position_m.z() - origin_m.z(), setting.priors.time_limit_s};
  const auto alone = has_signal(joint) ? solve_position(setting.sky, joint.images, priors) : std::nullopt;
  if (!alone) return false;
  const Vec2 apart_m = (origin_m + alone->position_m - pooled.position_m).head<2>();
  const Mat2 own_m2 = alone->expected_m2.topLeftCorner<2, 2>();
  const double chi2 = apart_m.dot((own_m2 + setting.geometry.expected_m2).inverse() * apart_m);
  const double own_sigma_m = std::sqrt(own_m2.trace() / 2);
  if (chi2 >= kDoubtfulChi2) fusion.own_place_m = apart_m.norm() + kOwnSigmas / 2 * own_sigma_m;
  if (chi2 < kClearChi2) return false;
  setting.geometry.ambiguity_m += apart_m.norm() + kOwnSigmas * own_sigma_m;
  setting.most_confidence = kContradictedConfidence;
  return true;
}

// Five satellites leave too little over to tell a new lock from a false one, unless no peak could be noise.
bool proves_lock(const Joint& joint, const Solution& solution) {
  constexpr double kClearDeflection = 8;
  const auto clear = [&](std::size_t s) { return joint.images[s].deflection >= kClearDeflection; };
  if (solution.excluded_prn == 0 && std::ranges::all_of(solution.used, clear)) return true;
  // A search can line up any three true peaks at a false place, and a fourth if that is a reflection, so the
  // others must show the signal without them.
  constexpr std::size_t kFitted = 4;
  constexpr double kLeastSigmas = 6;
  std::vector<double> deflections;
  for (std::size_t s = 0; s < joint.images.size(); ++s) {
    // A peak that was left out speaks against this place.
    const JointImage& image = joint.images[s];
    const bool excluded = image.readable && std::ranges::find(solution.used, s) == solution.used.end();
    if (image.noise_sigma > 0 && !excluded) deflections.push_back(image.deflection);
  }
  std::ranges::sort(deflections, std::greater{});
  return solution.used.size() > kLeastSatellites &&
         sigmas_over_noise(std::span(deflections).subspan(kFitted)) > kLeastSigmas;
}

// The layout takes the majority to be at rest, but the signal may come from the few that it leaves behind.
double parting_m_s(const Pool& pool, std::span<const neighbourhood::Share> shares) {
  const Vec2 own_m_s = pool.neighbourhood.own_motion().velocity_m_s;
  double mean_m_s = 0;
  for (const neighbourhood::Share& share : shares) {
    if (const auto peer = pool.neighbourhood.relative(share.device))
      mean_m_s += share.weight * (peer->velocity_m_s - own_m_s).norm();
  }
  return mean_m_s;
}

// The layout remembers east and north as they were at earlier references. Near a pole they turn as the
// reference moves, which swings this device about the middle of its peers.
double polar_swing_m(const Pool& pool, const Reference& reference,
                     std::span<const neighbourhood::Share> shares) {
  constexpr double kStepM = 100;
  Vec2 lever_m = Vec2::Zero();
  for (const neighbourhood::Share& share : shares) {
    if (const auto peer = pool.neighbourhood.relative(share.device))
      lever_m += share.weight * peer->offset_m.head<2>();
  }
  return lever_m.norm() * kStepM / std::max(reference.ecef.head<2>().norm(), kStepM / 2);
}

// A repeater that is nearer than this is within the bound of a fix from one grid.
bool is_placed(const neighbourhood::GeometryError& geometry) {
  constexpr double kMostM = 90;
  constexpr double kSigmas = 3;
  return geometry.ambiguity_m + kSigmas * std::sqrt(geometry.overbound_m2.trace()) < kMostM;
}

bool is_covariance(const Mat2& m2) {
  return m2.trace() >= 0 && m2.determinant() >= -1e-6 * square(m2.trace());
}

// `heard` counts the devices that the candidates were picked from, or is zero if none of them is surely
// sound.
Fusion fuse_candidates(const Pool& pool, Setting setting, Contributions candidates, std::size_t heard) {
  Fusion fusion;
  const Gated gated = gate(candidates, setting.sky);
  fusion.gated = candidates.size() - gated.kept.size();
  if (!has_signal(gated.joint)) {
    fusion.reason = hal::Reason::kWeakSignal;
    return fusion;
  }
  fusion.solution = solve_position(setting.sky, gated.joint.images, setting.priors);
  if (!fusion.solution) {
    fusion.reason = hal::Reason::kSatellitesDisagree;
    return fusion;
  }
  std::vector<neighbourhood::Share> shares;
  for (std::size_t i = 0; i < gated.kept.size(); ++i) {
    shares.push_back({gated.kept[i]->id.device, gated.joint.shares[i]});
    // Far from its reference, the few slices that remain of the grid prove nothing.
    if (shares.back().device == setting.self)
      fusion.own_grid_agrees = gated.kept[i]->alignment.position_m.head<2>().norm() < kOwnReachM;
  }
  const Corroboration seen = corroborate(candidates, gated, setting.sky, pool.suspects, heard);
  fusion.corroboration = seen;
  if (heard == 0 || !(seen.by_self || seen.by_peers.holds_among(pool.suspects.neighbours))) {
    fusion.reason = hal::Reason::kUnconfirmed;
    return fusion;
  }
  const bool parting = parting_m_s(pool, shares) > kFasterThanWalkingMS;
  if ((parting || pool.mooring.is_adrift()) && shares.size() + (fusion.own_grid_agrees ? 0 : 1) > 1) {
    fusion.sighting = sight(gated, setting.self);
    fusion.sighting.parting = parting;
    if (!fusion.own_grid_agrees || !fusion.sighting.by_self) {
      // To steer by it would keep the device from searching for its own signal.
      fusion.solution.reset();
      fusion.reason = hal::Reason::kSearching;
      return fusion;
    }
  }
  setting.geometry = pool.neighbourhood.geometry_error(shares);
  fusion.agreement_is_blind = setting.geometry.may_follow_own_signal;
  if (!is_covariance(setting.geometry.overbound_m2) || !is_covariance(setting.geometry.expected_m2)) {
    fusion.reason = hal::Reason::kNoGeometry;
    return fusion;
  }
  setting.geometry.ambiguity_m += polar_swing_m(pool, setting.reference, shares);
  fusion.is_placed = is_placed(setting.geometry) && !fusion.agreement_is_blind;
  fusion.own_grid_contradicts =
      !fusion.own_grid_agrees && heed_own_grid(pool, gated.kept, *fusion.solution, setting, fusion);
  // A layout that has turned to suit a repeater stays so, though the doubt about it may dip for an epoch.
  // A newcomer's doubt is only that of its first few ranges.
  if (fusion.agreement_is_blind && fusion.own_grid_agrees && !pool.suspects.self_is_sound &&
      pool.recent.is_full())
    fusion.own_place_m = std::min(setting.geometry.ambiguity_m, kMostKeptTurnM);
  setting.least_bound_m =
      std::max({seen.least_bound_m, fusion.own_place_m, pool.recent.own_place_m(setting.reference.epoch),
                pool.pickup.least_bound_m(*fusion.solution, setting.geometry)});
  const bool liars_may_lead = seen.reach_m > 0 || !seen.by_peers.holds_among(pool.suspects.neighbours);
  if (liars_may_lead && most_liars(pool.suspects.neighbours) > 0) {
    const Reference place = setting.reference.moved(fusion.solution->position_m);
    setting.least_bound_m = std::max(setting.least_bound_m, pool.anchor.least_bound_m(place));
  }
  setting.most_confidence = std::min(setting.most_confidence,
                                     pool.recent.most_confidence(setting.reference.epoch, gated.kept.size()));
  fusion.proves_lock = proves_lock(gated.joint, *fusion.solution);
  fusion.fix = make_fix(setting, gated.kept, gated.joint, *fusion.solution);
  if (pool.audit) fusion.alignment = record_alignment(setting, gated.kept);
  return fusion;
}

}  // namespace

std::optional<neighbourhood::Relative> relative_to(const Pool& pool, DeviceId device) {
  if (device != pool.suspects.self) {
    const std::optional<neighbourhood::Relative> relative = pool.neighbourhood.relative(device);
    return relative && relative->clock_known ? relative : std::nullopt;
  }
  neighbourhood::Relative own;
  own.velocity_m_s = pool.neighbourhood.own_motion().velocity_m_s;
  return own;
}

Fusion fuse(const Pool& pool, const Reference& reference, const Sky& sky, double time_limit_s) {
  const std::vector<Contribution> contributions = shift_all(pool, reference, sky);
  if (contributions.empty()) return no_fusion(hal::Reason::kNoGrid);
  std::vector<const Contribution*> candidates;
  const Contribution* own = nullptr;
  for (const Contribution& contribution : contributions) {
    candidates.push_back(&contribution);
    if (contribution.id.device == pool.suspects.self) own = &contribution;
  }
  const std::optional<double> limit = loudness_limit(candidates, pool.suspects);
  if (limit) std::erase_if(candidates, [&](const Contribution* c) { return c->loudness > *limit; });

  const Setting setting = make_setting(pool, reference, sky, time_limit_s);
  Fusion pooled = fuse_candidates(pool, setting, candidates, limit ? contributions.size() : 0);
  pooled.gated += contributions.size() - candidates.size();
  const auto bound_m = [](const Fusion& fusion) {
    return fusion.fix && fusion.fix->bound_h_m <= kWidestBoundM ? fusion.fix->bound_h_m : 2 * kWidestBoundM;
  };
  // If peers place the device elsewhere, a repeater may have been on for a moment, or under a fade.
  const bool disputed = pooled.solution && (!pooled.own_grid_agrees || pooled.agreement_is_blind) &&
                        contributions.size() > kFewGrids;
  if (own == nullptr || contributions.size() == 1 || !pool.suspects.self_is_sound || disputed ||
      bound_m(pooled) <= kTrySoloAboveM) {
    return pooled;
  }
  Fusion solo = fuse_candidates(pool, setting, {&own, 1}, 1);
  return bound_m(solo) < bound_m(pooled) || (solo.solution && !pooled.solution) ? solo : pooled;
}

}  // namespace canopy::device
