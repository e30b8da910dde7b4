// What the parts of the bound share.
#pragma once

#include "relative_nav/orientation.h"

namespace canopy::relative_nav {

// An error that is within `offset_m` of a Gaussian with at most this variance in any direction.
struct Term {
  double offset_m = 0;
  double variance_m2 = 0;

  double level_m() const { return offset_m + kSigmas * std::sqrt(variance_m2); }
  // What it adds to a fix whose signal has a usual deviation. Of two terms that both hold, the cheaper is
  // taken.
  double cost_m() const {
    constexpr double kUsualSignalM = 5;
    return offset_m + kSigmas * (std::sqrt(variance_m2 + square(kUsualSignalM)) - kUsualSignalM);
  }
  Term operator+(const Term& other) const {
    return {offset_m + other.offset_m, variance_m2 + other.variance_m2};
  }
  static Term of(const Ambiguity& ambiguity) { return {ambiguity.distance_m, ambiguity.variance_m2}; }
};

// A smaller level than the signal's own hardly counts beside it, and is not worth much time to narrow.
inline constexpr double kSmallLevelM = 25;

// No radio link is longer. It stands in for the distance of a device that no range reaches.
inline constexpr double kUnknownReachM = 1e5;

// How far a peer can be from this device, whatever the layout says. `path_m` is its shortest path of ranges.
double reach_of(const Layout& layout, int slot, double path_m, double link_range_m);

// One question: how wrong can this lever be, under these faults?
struct Problem {
  const LayoutTracker& tracker;
  const Rotation& rotation;
  const RotationEvidence& evidence;
  const Faults& faults;
  Lever lever;
  Vec2 lever_m;  // in the frame
  // The peers whose sky positions of the last few epochs are right, though their ranges may not be.
  SlotSet sound_sky{};
  // The peers without a share in the whole pool, whichever others this lever leaves out.
  SlotSet outsiders{};

  const Layout& layout() const { return tracker.layout(); }
  const RangeGraph& graph() const { return tracker.graph(); }
  // The lever as a fix has it, on the ground.
  Vec2 estimate_m() const;
  // As many of the matches' peers as can be wrong, from each end of the layout. The rotation may rest on
  // one such room.
  std::array<SlotSet, 2> ends(const MatchGroup& matches) const;
};

}  // namespace canopy::relative_nav
