// Chooses partners whose ranges close the directions in which this device's newest ranges would let it ride.
// A range limits a move along its line to a few metres, and one across it only to tens.
#pragma once

#include <deque>
#include <optional>
#include <span>

#include "base/types.h"

namespace canopy::relative_nav {

class TieGaps {
 public:
  // A peer within the reach of ranging.
  struct Partner {
    DeviceId id = 0;
    Vec2 offset_m = Vec2::Zero();
    double rise_m = 0;
    bool may_be_asked = true;
  };

  // Of every request, whoever chose it.
  void note_request(DeviceId peer, LocalNs now);
  // The partner that narrows the gaps most. Nothing if no gap is wide, or if the last request was chosen
  // here: the layout needs the others, which go round all pairs.
  std::optional<DeviceId> take(std::span<const Partner> partners, LocalNs now);

 private:
  struct Request {
    DeviceId peer;
    LocalNs at;
  };

  std::deque<Request> requests_;  // the latest first
  bool has_chosen_ = false;
};

}  // namespace canopy::relative_nav
