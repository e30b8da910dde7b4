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

TEST(RangingPace, ADeviceThatWaitsForACoreKeepsMostOfItsBurst) {
  RangingPace pace;
  pace.expect_waits(true);
  std::vector<LocalNs> times;
  for (LocalNs now = 0, step = 0; now < 100 * kNsPerSecond; ++step) {
    for (; pace.next(now, 8, kBurstEnd) == now; pace.note_request(now)) times.push_back(now);
    now = pace.next(now, 8, kBurstEnd) + step * 37 % 61 * kNsPerMs;
  }
  EXPECT_GE(times.size(), 650);
  for (std::size_t i = 8; i < times.size(); ++i) EXPECT_GE(times[i] - times[i - 8], kNsPerSecond);
}

TEST(RangingPace, ABurstEndsAtItsTimeOfEachSecond) {
  for (const LocalNs time : requests(8, kBurstEnd, 0)) {
    EXPECT_GE(time % kNsPerSecond, kBurstEnd - 180 * kNsPerMs);
    EXPECT_LE(time % kNsPerSecond, kBurstEnd + 50 * kNsPerMs);
  }
}

// The fewest requests that the radio takes in one of 100 rounds, whose time moves at the 50th. The device
// wakes up to 4 ms late. Its driver reads a round up to `read_late_ms` late, and drops what finds no turn.
int thinnest_round(int read_late_ms, int moved_ms) {
  RangingPace pace;
  pace.ask_in_rounds(RangingPace::kRoundStepNs);
  std::vector<LocalNs> taken(8, -kNsPerSecond);
  std::array<int, 100> counts{};
  for (LocalNs now = 0, step = 0; now < 100 * kNsPerSecond; ++step) {
    const LocalNs second = now / kNsPerSecond;
    const LocalNs start = (500 + (second < 50 ? 0 : moved_ms)) * kNsPerMs;
    for (; pace.next(now, 8, start) == now; pace.note_request(now)) {
      const LocalNs read = now + second * 3 % (read_late_ms + 1) * kNsPerMs;
      if (read - taken.rbegin()[7] < 999 * kNsPerMs) continue;
      taken.push_back(read);
      ++counts.at(second);
    }
    now = pace.next(now, 8, start) + step * 7 % 5 * kNsPerMs;
  }
  return std::ranges::min(counts);
}

TEST(RangingPace, NoRoundIsLostToLateStepsOrAnEarlierTime) { EXPECT_GE(thinnest_round(0, -60), 5); }
TEST(RangingPace, NoRoundIsLostToADriverThatDropsRequests) { EXPECT_GE(thinnest_round(4, 0), 6); }

}  // namespace
}  // namespace canopy::device
