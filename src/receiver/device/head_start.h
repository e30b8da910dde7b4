// Learns how much earlier than usual messages must leave, from the peers' grids that come late and from what
// peers ask. Links are taken to be alike both ways: a device whose peers' grids come late sends its own
// earlier.
#pragma once

#include "device/situation.h"

namespace canopy::device {

class HeadStartMeter {
 public:
  // A peer's grid has come: in time, or this long after the start of the next window. Its signal ended at
  // `end_s`.
  void note_timely_grid() { ++timely_; }
  void note_late_grid(double arrival_s, double end_s);
  // A peer's latest grid asks for this head start.
  void note_request(DeviceId peer, double head_start_s);
  void close_epoch();

  const HeadStarts& head_starts() const { return head_starts_; }

 private:
  HeadStarts head_starts_;
  FlatMap<DeviceId, int> ages_;  // of the requests, in epochs
  double timely_ = 0;
  double late_ = 0;
  double just_late_ = 0;  // of the late ones, those that a slightly shorter window would have saved
};

}  // namespace canopy::device
