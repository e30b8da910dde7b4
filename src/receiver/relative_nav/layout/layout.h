// Positions in a plane of arbitrary rotation and handedness, and how well ranges fit them.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "relative_nav/measurements/slots.h"

namespace canopy::relative_nav {

// The estimate's priors for what ranges may leave open.
inline constexpr double kSuspectBiasM = 40;       // a range to the middle of a hall
inline constexpr double kSuspectDriftMS = 18;     // the envelope's 100 m/s at 5.6 deviations
inline constexpr double kSkyDriftSigmaMS = 1.5;   // a grid that is aimed further off has no sky place
inline constexpr double kExcessM = 2;             // half of the pairs blocked by 4 m
inline constexpr double kHeightShareSigma = 0.3;  // a share lies between 0 and 1
inline constexpr double kStretchSigma = 0.15;     // Wi-Fi ranges in an office are a fifth too long
// An excess that grows with the distance varies between pairs by this share of itself, beside the spread.
inline constexpr double kStretchScatter = 0.55;
// The errors of dead reckoning, as docs/hardware.md asks of it.
inline constexpr double kHeadingSigmaRad = 10 * kRadPerDeg;
inline constexpr double kScaleSigma = 0.05;
// The error that they give a step on each axis, as a share of its length.
inline constexpr double kStepError = 0.14;
// The estimate allows for one wrong peer in this many, as the integrity envelope does.
inline constexpr int kPeersPerWrong = 5;
// Faults are rare, so a fit that needs one must gain this much by it.
inline constexpr double kFaultLoss = 6;
// One fit replaces another if its loss is lower by this, so that equals do not take turns.
inline constexpr double kClearLoss = 4;
// Ranges since this time, counted from the instant, are the last second's.
inline constexpr double kNewS = -0.5;
// Blocked pairs are common, so no one pair can hold more than this against a place.
inline constexpr double kBlockedPairLoss = 2;

// At the solved instant.
struct Place {
  bool placed = false;
  bool drifting = false;  // it may move unnoticed by its sensors; otherwise its drift is zero
  bool biased = false;    // its ranges may all be too long; otherwise its bias is zero
  Vec2 position_m = Vec2::Zero();
  Vec2 drift_m_s = Vec2::Zero();
  double bias_m = 0;

  bool suspect() const { return drifting || biased; }
  bool is_clearly_biased() const { return bias_m >= 4; }
  // A bias can be of any size, so its prior widens with it.
  double bias_sigma_m() const { return std::max(kSuspectBiasM, bias_m); }
};

// Where a device's own grid puts it.
struct SkyPlace {
  Vec2 position_m = Vec2::Zero();
  double variance_m2 = 0;  // on each axis; kSkyOverbound times this covers its tails
  double lasting_m2 = 0;   // the part of that which a mean over epochs keeps
  double standing_m = 0;  // the deviation of echoes, which last too while the device stands; zero if it walks
  double venue_m = 0;     // as SkyError::venue_m
  bool has_lost_signal = false;      // as SkyError::has_lost_signal
  double usual_share = 1;            // of the variance, if no satellite is wrong and the venue is as expected
  Vec2 velocity_m_s = Vec2::Zero();  // at which the grid looked; always east and north
  double relief = 1;      // the factor by which its variances have been narrowed, as one of a crowd
  int steady_epochs = 1;  // in a row, in which its sender had a confirmed lock at this place

  double chi2(const Vec2& at_m) const { return (at_m - position_m).squaredNorm() / variance_m2; }
  // By four deviations, which noise does once in 3,000.
  bool is_elsewhere(const Vec2& at_m) const { return chi2(at_m) > 4 * 4; }
};

using SkyPlaces = BySlot<std::optional<SkyPlace>>;

// One ranging, made ready for the plane.
struct Range {
  std::uint8_t from = 0;
  std::uint8_t to = 0;
  std::uint8_t repeats = 1;  // rangings of this pair, which share one excess
  bool fresh = false;
  std::uint16_t pair = 0;  // counts the pairs of its graph
  double dt_s = 0;         // since the solved instant
  double range_m = 0;
  double height_m2 = 0;  // the square of the difference in height
  double noise_m2 = 0;
  Vec2 step_m;        // what walking adds to the pair's offset between the instant and the ranging
  double rise_m = 0;  // of `to` above `from`
  Vec2 from_step_m = Vec2::Zero();  // what walking adds to the place of `from` alone
  double short_by_m = 0;            // at most, besides its noise
  bool is_to_anchor = false;

  // As if the heights were right.
  double flat_m() const { return std::sqrt(std::max(square(range_m) - height_m2, 0.25)); }
  bool touches(const SlotSet& slots) const { return slots[from] || slots[to]; }
  int other(int slot) const { return from + to - slot; }
};

struct RangeResidual {
  double residual_m;  // measured less modelled
  double variance_m2;
  Vec2 gradient;             // of the modelled range, by the position of `to`
  double height_gradient_m;  // and by the share of the heights
  double distance_m = 0;     // and by the stretch

  double sigmas2() const { return residual_m * residual_m / variance_m2; }
  // By four deviations. No fault of a sound device shortens a range, so the layout has one of its ends wrong.
  bool is_too_short() const { return -residual_m * std::abs(residual_m) > 4 * 4 * variance_m2; }
  // The loss is Cauchy's, and is tighter on the long side, where blocked paths lie.
  static constexpr double kShortScale2 = 16;
  static constexpr double kLongScale2 = 4;
  // By a table, since a branch on the residual's sign could not be predicted.
  double inverse_scale2() const {
    static constexpr std::array kInverses{1 / kShortScale2, 1 / kLongScale2};
    return kInverses[residual_m > 0 ? 1 : 0];
  }
  double weight() const { return 1 / (variance_m2 + residual_m * residual_m * inverse_scale2()); }
  double loss() const {
    return std::log(static_cast<float>(1 + sigmas2() * inverse_scale2())) / (2 * inverse_scale2());
  }
};

struct Layout {
  BySlot<Place> places;
  double excess_m = 0.5;  // the part of the blocked pairs' excess that the loss does not reject, on average
  double spread_m2 = 2;   // the variance of that part between pairs

  // The barometers of one venue share a bias, which passes for a step in height between two venues. This is
  // the share of the squared differences in height that is real. It is fitted only where `doubts_heights`.
  double height_share = 1;
  bool doubts_heights = false;

  // Real excesses grow with the distance. This is their mean share of it, which ranges alone take for a
  // larger layout. It is fitted only where `doubts_scale`.
  double stretch = 0;
  bool doubts_scale = false;

  // Sky places in the frame, which count as measurements of the places while a loose layout is being fitted.
  // Null otherwise.
  const SkyPlaces* guides = nullptr;

  // The drifts that riders' grids show, in the frame. They count as measurements in the estimate.
  BySlot<std::optional<Vec2>> sky_drifts_m_s{};

  double spread_lessons = 0;  // how many epochs it has been learned from

  const SkyPlace* guide(int slot) const {
    if (guides == nullptr || !places[slot].placed) return nullptr;
    const std::optional<SkyPlace>& seen = (*guides)[slot];
    return seen ? &*seen : nullptr;
  }
  // Frees the drift of each placed device that has a sky drift, and sets it to that.
  void start_from_sky_drifts();
  std::ptrdiff_t count() const { return std::ranges::count_if(places, &Place::placed); }

  double pair_spread_m2(double distance_m) const {
    return spread_m2 + square(kStretchScatter * stretch * distance_m);
  }
  // What is left of a range without the excess that all pairs share and `bias_m`.
  double distance_of(const Range& range, double bias_m) const {
    return (range.range_m - bias_m - excess_m) / (1 + stretch);
  }

  // Two biases may or may not add up on one range, so such a range says nothing.
  bool holds(const Range& range) const {
    const Place& from = places[range.from];
    const Place& to = places[range.to];
    return from.placed && to.placed && !(from.is_clearly_biased() && to.is_clearly_biased());
  }

  // From one end to the other, when it was measured.
  Vec2 offset_m(const Range& range) const {
    const Place& from = places[range.from];
    const Place& to = places[range.to];
    return to.position_m - from.position_m + range.step_m + (to.drift_m_s - from.drift_m_s) * range.dt_s;
  }

  RangeResidual misfit(const Range& range) const {
    const Place& from = places[range.from];
    const Place& to = places[range.to];
    const Vec2 offset_m = this->offset_m(range);
    const double distance_m = std::sqrt(offset_m.squaredNorm() + height_share * range.height_m2 + 1e-6);
    return {range.range_m - (1 + stretch) * distance_m - from.bias_m - to.bias_m - excess_m,
            range.noise_m2 + pair_spread_m2(distance_m) * range.repeats,
            offset_m * ((1 + stretch) / distance_m), range.height_m2 / 2 * ((1 + stretch) / distance_m),
            distance_m};
  }

  // Of any range between placed devices. One that it does not hold is still no shorter than the larger bias
  // makes it.
  double loss(const Range& range) const {
    RangeResidual fit = misfit(range);
    if (holds(range)) return fit.loss();
    const double smaller_m = std::min(places[range.from].bias_m, places[range.to].bias_m);
    fit.residual_m = std::min(fit.residual_m + smaller_m, std::max(fit.residual_m, 0.0));
    return fit.loss();
  }
  // The negative log-likelihood, priors included.
  double loss(std::span<const Range> ranges) const;
};

// The mean of the places.
Vec2 middle_of(const Layout& layout);

// The ranges, and for each device the ones that it is part of.
class RangeGraph {
 public:
  RangeGraph() = default;
  explicit RangeGraph(std::vector<Range> ranges);

  std::span<const Range> ranges() const { return ranges_; }
  std::span<const std::uint16_t> at(int slot) const {
    return std::span(index_).subspan(starts_[slot], starts_[slot + 1] - starts_[slot]);
  }
  std::size_t pairs() const { return pairs_; }
  // The number of different devices that it has a range to.
  int degree(int slot) const { return degrees_[slot]; }
  // This device, and all that some chain of ranges joins to it.
  const SlotSet& connected() const { return connected_; }

 private:
  std::vector<Range> ranges_;
  std::vector<std::uint16_t> index_;
  std::array<int, kSlots + 1> starts_{};
  BySlot<int> degrees_{};
  std::size_t pairs_ = 0;
  SlotSet connected_;
};

}  // namespace canopy::relative_nav
