// When to ask for the next ranging exchange. A range limits an unnoticed ride only from its own time on, and
// peers learn of it from the next message. A device that needs them for that ranges in one burst, just early
// enough for that message.
#pragma once

#include <deque>
#include <optional>

#include "base/types.h"

namespace canopy::device {

class RangingPace {
 public:
  // A burst has this many requests at each step of the device.
  explicit RangingPace(int at_once = 2) : at_once_(at_once) {}

  // The time of the next request, no earlier than `now`, at `rate` requests a second. The burst ends at
  // `burst_end`, and again each second before and after. Without one the requests are spread evenly.
  LocalNs next(LocalNs now, int rate, std::optional<LocalNs> burst_end) const;
  void note_request(LocalNs now);

  // Anchors are asked all at once, and share the radio's `turns` in each second with the peers.
  // The time of a round of `count` requests that is wanted at `wanted`. It waits a little for its turns.
  LocalNs round_at(LocalNs wanted, int count, int turns) const;
  // When the radio next has a turn, and how many it has now.
  LocalNs free_at(LocalNs now, int turns) const;
  int free_turns(LocalNs now, int turns) const;
  void note_anchor_request(LocalNs now);

 private:
  int at_once_;
  std::deque<LocalNs> requests_;  // to peers, the latest first
  std::deque<LocalNs> turns_;     // to peers and anchors, likewise
};

}  // namespace canopy::device
