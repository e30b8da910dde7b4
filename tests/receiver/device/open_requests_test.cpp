#include "device/open_requests.h"

#include <gtest/gtest.h>

namespace canopy::device {
namespace {

TEST(OpenRequests, ATokenPassesOnceAndOnlyForItsPeer) {
  OpenRequests requests;
  const hal::RangingToken first = requests.open(2, 1000);
  const hal::RangingToken second = requests.open(3, 2000);
  std::vector<hal::RangingResult> results{
      {.peer = 3, .sent = 1, .token = first},  {.peer = 3, .sent = 2, .token = second},
      {.peer = 3, .sent = 3, .token = second}, {.peer = 2, .sent = 4, .token = first + 1},
      {.peer = 2, .sent = 5, .token = first},  {.peer = 4, .sent = 6}};
  requests.close(results, 3000);
  std::vector<LocalNs> passed(results.size());
  std::ranges::transform(results, passed.begin(), &hal::RangingResult::sent);
  EXPECT_EQ(passed, (std::vector<LocalNs>{2, 5, 6}));
  EXPECT_EQ(requests.refused(), 3);
}

TEST(OpenRequests, ARequestStaysOpenForAsLongAsItsRangeCouldBeUsed) {
  OpenRequests requests;
  std::vector<hal::RangingResult> results;
  for (LocalNs now = 0; now < 60 * kNsPerSecond; now += kNsPerSecond / 8)
    results.push_back({.peer = 2, .token = requests.open(2, now)});
  requests.close(results, 60 * kNsPerSecond);
  EXPECT_EQ(results.front().token, 30 * kNsPerSecond);
}

TEST(OpenRequests, MeasuresTheDelayOfResultsThoughItLooksOnlyNowAndThen) {
  constexpr LocalNs kLookNs = 60 * kNsPerMs;
  for (const std::size_t looks : {1, 3, 8}) {
    OpenRequests requests;
    EXPECT_FALSE(requests.quick_delay_s());
    std::vector<hal::RangingResult> asked;
    for (LocalNs now = 0; now < 4 * kNsPerSecond; now += kLookNs) {
      std::vector<hal::RangingResult> results;
      if (asked.size() >= looks) results.push_back(asked[asked.size() - looks]);
      requests.close(results, now);
      asked.push_back({.peer = 2, .token = requests.open(2, now)});
    }
    EXPECT_NEAR(requests.quick_delay_s().value_or(0), 0.06 * static_cast<double>(looks) - 0.03, 1e-6);
  }
}

TEST(OpenRequests, TheSlowestDelayIsThatOfTheLinkAndNotOfOnePause) {
  OpenRequests requests;
  LocalNs now = 0;
  const auto exchange = [&](int count, int delay_ms) {
    for (; count > 0; --count) {
      std::vector<hal::RangingResult> results(1);
      results[0].peer = 1;
      results[0].token = requests.open(1, now);
      requests.close(results, now += delay_ms * kNsPerMs);
    }
  };
  exchange(40, 20);
  exchange(8, 900);
  EXPECT_LT(requests.slow_delay_s(), 0.03);
  exchange(48, 900);
  EXPECT_GT(requests.slow_delay_s(), 0.45);
}

}  // namespace
}  // namespace canopy::device
