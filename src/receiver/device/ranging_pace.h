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
  // A driver that reads a round sooner than it read the last finds the radio's turns still taken. With
  // requests this far apart, it drops only the first one or two.
  static constexpr LocalNs kRoundStepNs = 3 * kNsPerMs;

  // Makes each burst a *round*: single requests this far apart, which start at the burst's time. Otherwise a
  // burst has two requests at each step of the device.
  void ask_in_rounds(std::optional<LocalNs> step_ns) { round_step_ns_ = step_ns; }
  bool asks_in_rounds() const { return round_step_ns_.has_value(); }

  // Whether the device is short of CPU, so that its steps come late.
  void expect_waits(bool is_so) { expects_waits_ = is_so; }

  // The time of the next request, no earlier than `now`, at `rate` requests a second. The burst ends at
  // `burst_end`, and again each second before and after. Without one the requests are spread evenly.
  LocalNs next(LocalNs now, int rate, std::optional<LocalNs> burst_end) const;
  void note_request(LocalNs now);

  // Anchors are asked in a round, and share the radio's `turns` in each second with the peers.
  // When the radio next has a turn, and when a round may next take one.
  LocalNs free_at(LocalNs now, int turns) const;
  LocalNs next_in_round(LocalNs now, int turns) const;
  // How many of `count` requests find a turn in a round that starts at `wanted`.
  int timely_turns(LocalNs wanted, int count, int turns) const;
  void note_anchor_request(LocalNs now);

 private:
  LocalNs next_of_round(LocalNs now, int rate, LocalNs wanted, LocalNs step_ns) const;

  std::optional<LocalNs> round_step_ns_;
  bool expects_waits_ = false;
  std::deque<LocalNs> requests_;  // to peers, the latest first
  std::deque<LocalNs> turns_;     // to peers and anchors, likewise
};

}  // namespace canopy::device
