// A ride moves some devices together, and divides the layout into riders and the rest. Only a range across
// that division can show it. Each range therefore *ties* its two ends: it limits how far a ride can have
// parted them. Every path from this device to a peer crosses any division between the two, so their parting
// is at most the loosest tie on the best path.
#include "relative_nav/bound/ride.h"

#include <numeric>

namespace canopy::relative_nav {
namespace {

constexpr int kDirections = 12;
// A ride that starts at the worst moment is rare, so the noise beside it need not be at its worst too.
constexpr double kNoiseSigmas = 2;
// Noise does not make a range too short by this many deviations, so the layout has one of its ends wrong.
constexpr double kShortSigmas = 4;
// Riders lose their signal, but a weak grid keeps part of its share for some seconds. The fix may therefore
// rest on as little as this part of the weight.
constexpr double kLeastSoundWeight = 0.5;
// The search begins with the ranges of this last time, which tie a busy layout together, and doubles it.
constexpr double kFirstSpanS = 0.5;

constexpr auto kUntiedM = static_cast<float>(kUnknownReachM);

using ByDirection = Eigen::Array<float, kDirections, 1>;
// A blocked path or a forged report can tie two ends that have parted. The peers and the pairs are therefore
// dealt into groups, and each column does without what one group could falsify.
constexpr int kGroups = kPeersPerWrong;
using Parting = Eigen::Array<float, kDirections, kGroups>;

struct Directions {
  ByDirection x;
  ByDirection y;

  ByDirection along(const Vec2& way_m) const {
    return static_cast<float>(way_m.x()) * x + static_cast<float>(way_m.y()) * y;
  }
};

// Ranges between two distant groups show least of a ride across the lever, so that direction is among these.
Directions directions_about(const Vec2& lever_m) {
  const ByDirection angles =
      ByDirection::LinSpaced(0, static_cast<float>(2 * kPi * (kDirections - 1) / kDirections)) +
      static_cast<float>(std::atan2(lever_m.y(), lever_m.x()));
  return {angles.cos(), angles.sin()};
}

ByDirection reversed(const ByDirection& values) {
  ByDirection result;
  result << values.tail<kDirections / 2>(), values.head<kDirections / 2>();
  return result;
}

// The devices that may be nearer to their peers than the layout has them, since some range is too short.
SlotSet too_near(const Problem& problem) {
  SlotSet slots;
  if (!problem.tracker.fits()) return slots.set();
  for (const Range& range : problem.graph().ranges()) {
    if (range.dt_s < kNewS || !problem.layout().holds(range)) continue;
    const RangeResidual misfit = problem.layout().misfit(range);
    if (misfit.residual_m < 0 && misfit.sigmas2() > square(kShortSigmas)) slots.set(range.from).set(range.to);
  }
  return slots;
}

class Ties {
 public:
  Ties(const Problem& problem, double until_s)
      : problem_(problem),
        until_s_(until_s),
        directions_(directions_about(problem.lever_m)),
        too_near_(too_near(problem)) {
    partings_m_.fill(Parting::Constant(kUntiedM));
    partings_m_[kSelf].setZero();
    widest_m_.fill(kUntiedM);
    widest_m_[kSelf] = 0;
    double oldest_s = until_s;
    for (const Range& range : problem.graph().ranges()) oldest_s = std::min(oldest_s, range.dt_s);
    for (double from_s = 0, to_s = kFirstSpanS; until_s - from_s >= oldest_s; from_s = to_s, to_s *= 2) {
      add_ranges(from_s, to_s);
      while (relax()) {
      }
    }
  }

  // This epoch's sky positions tie any two devices that have one, at the time of their signal. A peer's own
  // noise is left out at the far end, since it hides a ride for only half of the peers.
  void add_sky() {
    const Mat2& turn = problem_.rotation.best;
    const MatchGroup matches = matches_of(problem_.tracker.sky(), problem_.layout());
    const Vec2 shift_m = median_shift_m(matches, turn);
    const auto moved_m = [&](const Match& match) {
      return directions_.along(turn.transpose() * (match.target_m - shift_m) - match.source_m);
    };
    Parting from_sky_m = Parting::Constant(kUntiedM);
    for (const Match& match : matches) {
      const auto noise_m = static_cast<float>(kNoiseSigmas * std::sqrt(match.variance_m2));
      Parting tie_m = (moved_m(match).max(0) + noise_m).replicate<1, kGroups>();
      if (can_forge(match.slot)) tie_m.col(match.slot % kGroups) = kUntiedM;
      from_sky_m = from_sky_m.min(partings_m_[match.slot].max(tie_m));
    }
    for (const Match& match : matches) tighten(match.slot, from_sky_m.colwise() + (-moved_m(match)).max(0));
    while (relax()) {
    }
  }

  // How far this device can have moved from its place relative to the peer, in each direction.
  const Parting& parting_m(int slot) const { return partings_m_[slot]; }

 private:
  struct Tie {
    int from;
    int to;
    float least_m;
    Parting forward_m;   // of `from`, relative to `to`
    Parting backward_m;  // of `to`, relative to `from`
  };

  bool can_forge(int slot) const { return problem_.faults.peers > 0 && slot != kSelf; }
  bool can_tighten(int from, int to, float least_m) const {
    return least_m < std::max(widest_m_[from], widest_m_[to]);
  }

  // Those whose age lies in the span.
  void add_ranges(double from_s, double to_s) {
    for (const Range& range : problem_.graph().ranges()) {
      const double age_s = std::max(0.0, until_s_ - range.dt_s);
      const auto since_m = static_cast<float>(problem_.faults.ride_m_s * age_s);
      const BySlot<Place>& places = problem_.layout().places;
      if (age_s >= from_s && age_s < to_s && places[range.from].placed && places[range.to].placed &&
          can_tighten(range.from, range.to, since_m)) {
        ties_.push_back(tie_of(range, since_m));
      }
    }
  }

  // When the range was made, one end lay within a ring about the other. A move leaves the ring at its outer
  // or its inner circle, and the ride has added at most `since_m` to that.
  Tie tie_of(const Range& range, float since_m) const {
    const Layout& layout = problem_.layout();
    const Vec2 away_m = -layout.offset_m(range);
    const double height_m2 = layout.height_share * range.height_m2;
    const double length_m = std::sqrt(away_m.squaredNorm() + height_m2);
    const double tolerance_m = kNoiseSigmas * std::sqrt(range.noise_m2 + layout.spread_m2);
    const ByDirection along_m = directions_.along(away_m);
    const auto root_m2 = [&](double radius_m) -> ByDirection {
      return along_m.square() + static_cast<float>(square(radius_m) - square(length_m));
    };
    // Faults only lengthen a range, so the outer circle holds whatever is blocked or biased.
    const ByDirection outer_m =
        since_m - along_m + root_m2(std::max(range.range_m - layout.excess_m, length_m) + tolerance_m).sqrt();
    ByDirection ring_m = outer_m;
    if (!too_near_[range.from] && !too_near_[range.to] && length_m > tolerance_m && layout.holds(range) &&
        std::abs(layout.misfit(range).residual_m) < tolerance_m) {
      const ByDirection inner_m2 = root_m2(length_m - tolerance_m);
      ring_m = (along_m < 0 && inner_m2 > 0).select(since_m - along_m - inner_m2.max(0).sqrt(), outer_m);
    }

    Tie tie{range.from, range.to, since_m, ring_m.replicate<1, kGroups>(),
            reversed(ring_m).replicate<1, kGroups>()};
    tie.forward_m.col(range.pair % kGroups) = outer_m;
    tie.backward_m.col(range.pair % kGroups) = reversed(outer_m);
    if (can_forge(range.from)) {
      tie.forward_m.col(range.from % kGroups) = kUntiedM;
      tie.backward_m.col(range.from % kGroups) = kUntiedM;
    }
    return tie;
  }

  // True if that is tighter in some direction.
  bool tighten(int slot, const Parting& parting_m) {
    if (!((partings_m_[slot] - parting_m).maxCoeff() > 0)) return false;
    partings_m_[slot] = partings_m_[slot].min(parting_m);
    widest_m_[slot] = partings_m_[slot].maxCoeff();
    return true;
  }

  // One pass of Bellman and Ford's method. True if it has tightened anything.
  bool relax() {
    bool tightened = false;
    for (const Tie& tie : ties_) {
      if (tie.least_m < widest_m_[tie.to])
        tightened |= tighten(tie.to, partings_m_[tie.from].max(tie.forward_m));
      if (tie.least_m < widest_m_[tie.from])
        tightened |= tighten(tie.from, partings_m_[tie.to].max(tie.backward_m));
    }
    return tightened;
  }

  const Problem& problem_;
  double until_s_;
  Directions directions_;
  SlotSet too_near_;
  std::vector<Tie> ties_;
  BySlot<Parting> partings_m_;
  BySlot<float> widest_m_{};  // of each parting
};

struct Weighted {
  double metres;
  double weight;
};

// A ride of a given length can have parted this device only from the peers whose ties allow that much, and
// moves the lever by their share of it.
double lever_error_m(std::span<Weighted> partings) {
  std::ranges::sort(partings, std::greater(), &Weighted::metres);
  double most_m = 0;
  double parted = 0;
  for (const auto [metres, weight] : partings) {
    parted += weight;
    most_m = std::max(most_m, metres * std::min(parted / kLeastSoundWeight, 1.0));
  }
  return most_m;
}

double worst_error_m(const Problem& problem, const Ties& ties) {
  std::vector<int> slots;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (problem.lever.coefficients[slot] < 0) slots.push_back(slot);
  }
  std::vector<Weighted> values(slots.size());
  double most_m = 0;
  for (int direction = 0; direction < kDirections; ++direction) {
    for (int group = 0; group < kGroups; ++group) {
      std::ranges::transform(slots, values.begin(), [&](int slot) {
        return Weighted{ties.parting_m(slot)(direction, group), -problem.lever.coefficients[slot]};
      });
      // Most columns cannot matter, and are not worth sorting.
      double beyond = 0;
      for (const auto [metres, weight] : values) beyond += metres > most_m ? weight * metres : 0;
      if (beyond > kLeastSoundWeight * most_m) most_m = std::max(most_m, lever_error_m(values));
    }
  }
  return most_m;
}

}  // namespace

UnseenRide unseen_ride(const Problem& problem) {
  const double by_fix_m = worst_error_m(problem, Ties(problem, problem.lever.after_s));
  Ties ties(problem, 0);
  ties.add_sky();
  return {by_fix_m, worst_error_m(problem, ties)};
}

}  // namespace canopy::relative_nav
