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
  // Rounded up to what a datagram can state.
  int bytes_s(LocalNs now) {
    const int peak = std::min(peaks_.highest(now), kMaxRateBytes);
    return (peak + kRateStepBytes - 1) / kRateStepBytes * kRateStepBytes;
  }

 private:
  ByteMeter<8> offered_;
  RecentPeaks<20> peaks_;
};

}  // namespace canopy::link
