// The bytes a second that a device needs for its messages to one receiver or one group.
#pragma once

#include "link/budget.h"
#include "link/wire.h"

namespace canopy::link {

class Demand {
 public:
  // A message of this size, headers included, is due.
  void offer(LocalNs now, int bytes) {
    offered_.add(now, bytes);
    peaks_.note(now, offered_.since(now - kNsPerSecond * 3 / 4));
  }
  // One is due in `turns` seconds of every five.
  void offer_in_turns(LocalNs now, int bytes, int turns) {
    rationed_peaks_.note(now, (turns * bytes + kWindowSeconds - 1) / kWindowSeconds);
  }
  // Rounded up to what a datagram can state.
  int bytes_s(LocalNs now) {
    const int peak = std::min(peaks_.highest(now) + rationed_peaks_.highest(now), kMaxRateBytes);
    return (peak + kRateStepBytes - 1) / kRateStepBytes * kRateStepBytes;
  }

 private:
  ByteMeter<8> offered_;
  RecentPeaks<20> peaks_;
  RecentPeaks<3> rationed_peaks_;
};

}  // namespace canopy::link
