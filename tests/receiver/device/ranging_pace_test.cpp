#include "device/ranging_pace.h"

#include <gtest/gtest.h>

namespace canopy::device {
namespace {

constexpr LocalNs kBurstEnd = 730 * kNsPerMs;

// The requests of 100 s, by a device that wakes up to `most_late_ms` late.
std::vector<LocalNs> requests(int rate, std::optional<LocalNs> burst_end, int most_late_ms) {
  RangingPace pace;
  std::vector<LocalNs> times;
  for (LocalNs now = 0, step = 0; now < 100 * kNsPerSecond; ++step) {
    for (; pace.next(now, rate, burst_end) == now; pace.note_request(now)) times.push_back(now);
    now = pace.next(now, rate, burst_end) + step * 7 % (most_late_ms + 1) * kNsPerMs;
  }
  return times;
}

TEST(RangingPace, KeepsTheRateOfAnySecondAndLosesFewRequestsToLateSteps) {
  for (const int rate : {1, 3, 8}) {
    for (const auto burst_end : {std::optional<LocalNs>(), std::optional(kBurstEnd)}) {
      const std::vector<LocalNs> times = requests(rate, burst_end, 4);
      EXPECT_GE(std::ssize(times), 94 * rate);
      for (auto i = static_cast<std::size_t>(rate); i < times.size(); ++i)
        EXPECT_GE(times[i] - times[i - rate], kNsPerSecond);
    }
  }
}

TEST(RangingPace, ABurstEndsAtItsTimeOfEachSecond) {
  for (const LocalNs time : requests(8, kBurstEnd, 0)) {
    EXPECT_GE(time % kNsPerSecond, kBurstEnd - 180 * kNsPerMs);
    EXPECT_LE(time % kNsPerSecond, kBurstEnd + 50 * kNsPerMs);
  }
}

}  // namespace
}  // namespace canopy::device
