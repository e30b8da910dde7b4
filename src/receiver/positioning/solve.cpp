#include "positioning/solve.h"

#include "base/safeguard.h"
#include "base/work.h"
#include "fusion/gate.h"

namespace canopy::device {
namespace {

// A grid whose window lies further than this from the device's own is of another stretch of time.
constexpr double kMostWindowMismatchS = 0.045;
constexpr double kMostAlignmentSigmaM = 60;
// Enough, with the barometer, to say where to look.
constexpr std::size_t kLeastToSteer = 3;

std::vector<Contribution> shift_all(const FusionInput& input, const Reference& reference, const Sky& sky) {
  std::vector<Contribution> contributions;
  contributions.reserve(input.grids.size());
  const bool can_do_alone = input.monitor.has_own_place() && input.monitor.trusts_own_signal();
  for (const NamedGrid* named : input.grids) {
    const auto relative = relative_to(input, named->id.device);
    // A peer whose clock is unknown can be summed only once its own signal has set that clock.
    if (!relative || (!relative->clock_known && named->grid.lock_state == LockState::kFollowing)) continue;
    const Alignment alignment =
        align(reference, named->grid.reference, *relative, input.instant, input.carried_m_s);
    if (CANOPY_SAFEGUARD(grids_of_that_window, !(std::abs(alignment.late_s) <= kMostWindowMismatchS)))
      continue;
    if (!(alignment.sigma_m <= kMostAlignmentSigmaM)) continue;
    // The peer rides otherwise than the layout has it, so the layout is no longer to be trusted with its
    // place.
    if (can_do_alone && named->id.device != input.self && alignment.velocity_m_s.norm() > kLeastCarriedMS)
      continue;
    contributions.push_back(shift_grid(named->id, named->grid, alignment, sky));
    contributions.back().witness = input.monitor.witness(named->id.device);
    if (std::ranges::none_of(contributions.back().slices, &ShiftedSlice::usable)) contributions.pop_back();
  }
  return contributions;
}

// The own grid needs no geometry but the device's own way to the fix's instant, which its sensors give.
Geometry own_geometry(const Setting& setting) {
  constexpr double kReckoningShare = 0.2;
  constexpr double kClimbSigmaM = 0.5;
  const Mat2 travel_m2 = square(kReckoningShare * setting.travel_m.head<2>().norm()) * Mat2::Identity();
  return {travel_m2, {travel_m2, 0, square(kClimbSigmaM), 0}, 0};
}

Setting make_setting(const FusionInput& input, const Reference& reference, const Sky& sky,
                     double time_limit_s) {
  const relative_nav::OwnMotion own = input.neighbourhood.own_motion();
  Setting setting;
  setting.self = input.self;
  setting.reference = reference;
  setting.sky = sky;
  setting.priors.time_limit_s = time_limit_s;
  // Peaks that show here are not from a height that the slices do not reach, and a thin solution would follow
  // it.
  const double up_m = own.height_m.value_or(NAN) - gnss::to_geodetic(reference.ecef).height_m;
  if (std::abs(up_m) <= 2 * kTapM) {
    setting.priors.up_m = up_m;
    setting.priors.up_sigma_m = own.height_sigma_m;
    setting.priors.up_is_learnt = true;
    setting.priors.up_doubt_m2 = own.height_doubt_m2;
    setting.priors.least_satellites = kLeastToSteer;
  }
  setting.velocity_m_s = own.velocity_m_s + input.carried_m_s;
  setting.travel_m = own.travel_m;
  setting.has_barometer = own.has_barometer;
  setting.own_geometry = own_geometry(setting);
  setting.travel_m.head<2>() += input.carried_m_s * kMiddleToFixS;
  return setting;
}

}  // namespace

std::optional<relative_nav::Relative> relative_to(const FusionInput& input, DeviceId device) {
  if (device != input.self) return input.neighbourhood.relative(device);
  relative_nav::Relative own;
  own.velocity_m_s = input.neighbourhood.own_motion().velocity_m_s;
  return own;
}

SolvedGrids::SolvedGrids(const FusionInput& input, const Reference& reference, const Sky& sky,
                         double time_limit_s)
    : contributions(shift_all(input, reference, sky)) {
  if (contributions.empty()) return;
  work::count_us(7, contributions.size());
  setting = make_setting(input, reference, sky, time_limit_s);
  candidates.reserve(contributions.size());
  for (const Contribution& contribution : contributions) candidates.push_back(&contribution);
  if (const Contribution* const alone = own()) sums.own = solve_sum({&alone, 1}, sky, setting.priors);

  Gated gated = gate(candidates, sky);
  kept = std::move(gated.kept);
  unsolved = has_signal(gated.joint) ? hal::Reason::kSatellitesDisagree : hal::Reason::kWeakSignal;
  if (std::ranges::any_of(kept, [&](const Contribution* each) { return each->id.device != input.self; }))
    sums.pool = solve_sum(kept, std::move(gated.joint), sky, setting.priors);
}

const Contribution* SolvedGrids::own() const {
  const auto found =
      std::ranges::find(contributions, setting.self, [](const Contribution& each) { return each.id.device; });
  return found != contributions.end() ? &*found : nullptr;
}

// Wrong devices that outweigh the rest have the sound ones gated out. Those count as dissenting unless the
// witnesses in the sum would outnumber them two to one without all who could be wrong.
std::vector<const Contribution*> SolvedGrids::dissenting() const {
  std::vector<const Contribution*> others;
  double margin = -static_cast<double>(setting.wrong_peers.most());
  for (const Contribution* candidate : candidates) {
    const bool is_kept = std::ranges::find(kept, candidate) != kept.end();
    if (!is_kept) others.push_back(candidate);
    if (candidate->id.device != setting.self)
      margin += is_kept ? candidate->witness : -2 * candidate->witness;
  }
  if (margin > 0) others.clear();
  return others;
}

std::vector<Contribution> shift_unlogged(FusionInput input, const Setting& setting) {
  input.grids = {&input.unlogged, input.unlogged != nullptr ? 1U : 0U};
  return shift_all(input, setting.reference, setting.sky);
}

}  // namespace canopy::device
