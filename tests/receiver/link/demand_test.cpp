#include "link/demand.h"

#include <gtest/gtest.h>

namespace canopy::link {
namespace {

TEST(Demand, StaysWhenTheMessageMovesToEarlierInItsSecond) {
  Demand steady;
  Demand hurried;
  for (int second = 1; second <= 12; ++second) {
    const LocalNs at = second * kNsPerSecond;
    steady.offer(at, 240);
    hurried.offer(second > 8 ? at - 340 * kNsPerMs : at, 240);
    EXPECT_EQ(hurried.bytes_s(at), steady.bytes_s(at)) << second;
  }
}

}  // namespace
}  // namespace canopy::link
