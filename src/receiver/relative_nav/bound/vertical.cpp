#include "relative_nav/bound/vertical.h"

#include "relative_nav/heights.h"
#include "relative_nav/layout/consistency.h"
#include "relative_nav/layout/paths.h"

namespace canopy::relative_nav {
namespace {

// A climb on stairs, from the instant to the fix.
constexpr double kClimbM = 0.3;
// The deviation of a device's true height about the middle of its pool, in a venue of three floors.
constexpr double kFloorsSigmaM = 4;

// Across a gap of half the layout's width, a few devices can move aside and hide all of a height.
bool can_absorb(double range_m, double width_m) { return !(2 * range_m < width_m); }

// Every path to a peer whose barometer errs otherwise crosses from one group of barometers to the other. The
// height that they show across that range may have the wrong sign, and the range's residual may be more of
// it.
BySlot<double> crossing_errors_m(const RangeGraph& graph, const Layout& layout, double width_m) {
  std::vector<double> errors_m;
  errors_m.reserve(graph.ranges().size());
  for (const Range& range : graph.ranges()) {
    const double length_m = std::max(range.range_m, 0.0);
    const bool is_held = layout.holds(range) && !can_absorb(length_m, width_m);
    const double residual_m = is_held ? layout.misfit(range).residual_m : length_m;
    const double true_m = std::sqrt(range.height_m2 + 2 * length_m * std::max(residual_m, 0.0));
    errors_m.push_back(std::abs(range.rise_m) + std::min(true_m, length_m));
  }
  return bottlenecks_m(graph, errors_m);
}

}  // namespace

// Ranges see only the square of a difference in height, so the one that two barometers show may have the
// wrong sign, and may hide more. A hidden h lengthens a range b by h^2 / 2b, so where ranges of b join the
// two devices and fit within x deviations s, h is under sqrt(2 b s x), and so under sqrt(b s) (1 + x / 2).
// Where the layout is narrower than b, or does not fit, a height can pass for distance, and only the reach
// limits it.
HeightBound::HeightBound(const Estimates& estimates) : link_range_m_(estimates.link_range_m) {
  const LayoutTracker& tracker = estimates.tracker;
  const BySlot<std::optional<double>>& heights_m = estimates.heights_m;
  const Layout& layout = tracker.layout();
  const BySlot<double>& bottleneck_m = tracker.bottlenecks_m();
  const double width_m = 2 * std::sqrt(std::max(minor_variance(extent_m2(layout, true)), 1e-6));
  const BySlot<double> crossing_m = crossing_errors_m(tracker.graph(), layout, width_m);
  const auto correction_m = [&](int slot) {
    const std::optional<double>& reading_m = estimates.survey.node(slot).height_m;
    return heights_m[slot] && reading_m ? *heights_m[slot] - *reading_m : 0;
  };
  for (int slot = 1; slot < kSlots; ++slot) {
    const double above_m = heights_m[slot] && heights_m[kSelf] ? *heights_m[slot] - *heights_m[kSelf] : 0;
    above_m_[slot] = above_m;
    const double shown_m = std::abs(above_m);
    const double range_m = std::min(bottleneck_m[slot], kUnknownReachM);
    // The fit may have taken the lengthening for blocked paths, or for a bias at either end.
    const double fit_sigma_m = std::sqrt(square(tracker.noise().sigma_m(range_m)) + layout.spread_m2);
    const double bias_m = layout.places[slot].bias_m + layout.places[kSelf].bias_m;
    const double hidden_m = std::sqrt(range_m * fit_sigma_m);
    const double absorbed_m2 = can_absorb(range_m, width_m) ? square(range_m + bias_m) : 2 * range_m * bias_m;
    const Term fitted{std::sqrt(square(shown_m) + absorbed_m2 + square(hidden_m)), square(hidden_m / 2)};
    // The reach is a limit that the truth can lie at, so no part of it may pass for noise.
    const Term reach{reach_of(layout, slot, tracker.quality(slot).reach_m, link_range_m_), 0};
    const Term& height =
        tracker.fits() && range_m < width_m && fitted.level_m() < reach.level_m() ? fitted : reach;
    // The barometers may have been right where the estimate has levelled them, unless the peer is out of
    // reach then.
    const double levelled_m = correction_m(slot) - correction_m(kSelf);
    const bool may_be_right = std::abs(above_m - levelled_m) <= reach.offset_m;
    offsets_m_[slot] = std::max(shown_m + height.offset_m, may_be_right ? std::abs(levelled_m) : 0);
    offsets_m_[slot] = std::max(offsets_m_[slot], std::min(crossing_m[slot], shown_m + reach.offset_m));
    for (const SolidLayout& solid :
         layout.places[slot].placed ? tracker.solids() : std::span<SolidLayout>()) {
      const double rise_m = std::min(std::abs(solid[slot].z() - solid[kSelf].z()), reach.offset_m);
      offsets_m_[slot] = std::max(offsets_m_[slot], shown_m + rise_m);
    }
    sigmas_m_[slot] = std::sqrt(height.variance_m2);
    levels_m_[slot] = offsets_m_[slot] + kSigmas * sigmas_m_[slot];
    if (!heights_m[slot] || !heights_m[kSelf]) unmeasured_m_[slot] = offsets_m_[slot] + sigmas_m_[slot];
  }
}

// The height that the barometers show between this device and the pool is true if all are in one venue.
// Otherwise it includes the difference of two biases. Both cases are taken as equally likely beforehand.
double HeightBound::expected_m2(const Weights& weights) const {
  const double peers = 1 - weights.own();
  const double shown_m2 = square(weights.mean(above_m_, 0) / std::max(peers, 1e-9));
  constexpr double kFloorsM2 = kFloorsSigmaM * kFloorsSigmaM;
  constexpr double kBiasesM2 = 2 * kVenueSigmaM * kVenueSigmaM;
  constexpr double kBiasShare = kBiasesM2 / (kBiasesM2 + kFloorsM2);
  const double odds_of_one_venue =
      std::exp(-kBiasShare * shown_m2 / kFloorsM2 / 2) / std::sqrt(1 - kBiasShare);
  const double across_venues_m2 = square(kBiasShare) * shown_m2 + kBiasShare * kFloorsM2;
  // A difference that nothing has measured is spread evenly within its limit, and the same for all.
  const double unmeasured_m2 = square(weights.mean(unmeasured_m_, 0)) / 3;
  return square(peers) * (square(kBarometerSigmaM) + across_venues_m2 / (1 + odds_of_one_venue)) +
         unmeasured_m2;
}

double HeightBound::unmeasured_share(const Weights& weights) const {
  double share = 0;
  for (int slot = 1; slot < kSlots; ++slot) share += unmeasured_m_[slot] > 0 ? weights.peers[slot] : 0;
  return share / std::max(1 - weights.own(), 1e-9);
}

// The error is then either small or about as large as the ranges say, so the 95% radius must reach that far.
double doubted_height_m2(const Estimates& estimates, const Weights& weights, double climb_m) {
  // Noise and blocked paths alone give a solid layout up to this much height, or this share of the ranges
  // that join a device to its pool.
  constexpr double kLeastHiddenM = 15;
  constexpr double kLeastSlope = 0.6;
  // Ranges that are older than usual leave room for a longer climb than this, at the envelope's speed.
  constexpr double kLeastUnseenM = 150;
  // Of that speed. Few lifts are faster than 10 m/s.
  constexpr double kLiftsShare = 0.1;
  // Under the 1.96 of a 95% radius, since the ranges give the size only roughly, and a second late.
  constexpr double kDeviations = 1.6;
  const LayoutTracker& tracker = estimates.tracker;
  const BySlot<std::optional<double>>& heights_m = estimates.heights_m;
  double hidden_m = 0;
  for (const SolidLayout& solid : tracker.solids()) {
    // A solid layout may be upside down, so only the sizes of the two rises compare.
    double by_ranges_m = 0;
    double by_barometers_m = 0;
    for (int slot = 1; slot < kSlots; ++slot) {
      if (!tracker.layout().places[slot].placed || !heights_m[slot] || !heights_m[kSelf]) continue;
      by_ranges_m += weights.peers[slot] * (solid[slot].z() - solid[kSelf].z());
      by_barometers_m += weights.peers[slot] * (*heights_m[slot] - *heights_m[kSelf]);
    }
    hidden_m = std::max(hidden_m, std::abs(std::abs(by_ranges_m) - std::abs(by_barometers_m)));
  }
  double joined_m = 0;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (tracker.layout().places[slot].placed)
      joined_m += weights.peers[slot] * std::min(tracker.bottlenecks_m()[slot], tracker.longest_range_m());
  }
  if (hidden_m < std::max(kLeastHiddenM, kLeastSlope * joined_m)) hidden_m = 0;
  // A lift takes its rider out of ranging's reach, and the last ranges may then have been all height.
  if (climb_m > kLeastUnseenM) hidden_m = std::max(hidden_m, joined_m) + kLiftsShare * climb_m;
  return square(std::max(hidden_m, (1 - weights.own()) * estimates.height_doubt_m) / kDeviations);
}

// All peers may be on the other level together, so their deviations add up without averaging.
Term HeightBound::bound(const Weights& weights, const Faults& faults) const {
  const Weights sound = with_largest_mean(weights, faults, levels_m_, link_range_m_);
  return {sound.mean(offsets_m_, link_range_m_),
          square((1 - sound.own()) * kBarometerSigmaM) + square(sound.mean(sigmas_m_, 0)) + square(kClimbM)};
}

}  // namespace canopy::relative_nav
