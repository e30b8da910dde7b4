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
  requests.close(results);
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
  requests.close(results);
  EXPECT_EQ(results.front().token, 30 * kNsPerSecond);
}

}  // namespace
}  // namespace canopy::device
