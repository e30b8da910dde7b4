// The bytes a second that a device needs for its messages to one receiver or one group.
#pragma once

#include <numeric>

#include "link/budget.h"
#include "link/wire.h"

namespace canopy::link {

// A sender may pass its stated rate by this much in a window of the budget, since messages vary by a few
// bytes. A hundred that do so at once fit in the budget's margin.
inline constexpr int kGrowthBytes = 16;

// The budget holds over five seconds, so the demand is the highest recent mean of five. It follows a message
// that has grown by more than the usual variation at once.
class Demand {
 public:
  // A message of this size, headers included, is due.
  void offer(LocalNs now, int bytes) {
    offered_.add(now, bytes);
    const int latest = offered_.since(now - kNsPerSecond / 2);
    if (latest == bytes) std::shift_right(latest_.begin(), latest_.end(), 1);
    latest_.front() = latest;
    // A device that moves its message to earlier in the second sends no more in each.
    const int in_window = std::min(offered_.since(now - (kWindowSeconds * kNsPerSecond - kNsPerSecond / 4)),
                                   std::reduce(latest_.begin(), latest_.end()));
    const bool has_grown = latest > peaks_.highest(now) + kGrowthBytes * 3 / 4;
    peaks_.note(now, has_grown ? latest : (in_window + kWindowSeconds - 1) / kWindowSeconds);
  }
  // Rounded up to what a datagram can state.
  int bytes_s(LocalNs now) {
    const int peak = std::min(peaks_.highest(now), kMaxRateBytes);
    return (peak + kRateStepBytes - 1) / kRateStepBytes * kRateStepBytes;
  }

 private:
  ByteMeter<16> offered_;
  std::array<int, kWindowSeconds> latest_{};  // the bytes of the last seconds
  RecentPeaks<12> peaks_;
};

}  // namespace canopy::link
