// How fast a level ride can be parting this device from each peer, if both have calm accelerometers. Their
// places in two epochs limit the mean speed between those, and the accelerometers limit its change.
// docs/derivations.md derives it.
#pragma once

#include <deque>

#include "relative_nav/layout/tracker.h"
#include "relative_nav/rotation.h"

namespace canopy::relative_nav {

// The chance that the accelerometers of this device and of any one of its peers hide more than is allowed
// for.
inline constexpr double kCalmPairsRisk = 2.4e-9 * (kSlots - 1);

// It holds from kFromS before the instant. Each device may go at any speed once its calm has ended.
struct SpeedLimit {
  static constexpr double kFromS = -1.5;

  double m_s = 0;
  double own_until_s = 0;  // from the instant
  double peers_until_s = 0;
};

class Steadiness {
 public:
  // Starts an epoch. `renewed` are the slots whose holders have changed.
  void update(const Survey& survey, const LayoutTracker& tracker, const Rotation& rotation,
              const SlotSet& renewed, LocalNs instant);
  // Whether this device's own accelerometer is calm. Otherwise nothing is limited, and nothing is remembered.
  bool is_calm() const { return !epochs_.empty(); }
  // For later epochs: how far a ride can have taken this device from its place relative to each peer, at this
  // epoch's instant.
  void note(const BySlot<float>& parted_m);

  // Until `until_s` after the instant. `parted_m` is this epoch's, as for note().
  std::optional<SpeedLimit> limit(int slot, double parted_m, double until_s) const;

 private:
  // Times are from the newest instant.
  struct Span {
    double from_s = 0;
    double until_s = 0;
    double felt_m_s2 = 0;
  };

  struct Sighting {
    Vec2 carried_m = Vec2::Zero();  // the peer's offset on the ground, less what the two have walked
    float parted_m = INFINITY;
    bool is_placed = false;
  };

  struct Epoch {
    LocalNs instant = 0;
    double newest_s = 0;  // from the instant to its newest range, whose time a parting may have
    BySlot<Sighting> peers;
  };

  std::deque<Epoch> epochs_;  // the newest first
  BySlot<std::optional<Span>> calms_;
  BySlot<double> drifts_m_s_{};  // at which the layout itself moves each peer from this device
};

}  // namespace canopy::relative_nav
