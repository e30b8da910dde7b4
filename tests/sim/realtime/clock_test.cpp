#include "realtime/clock.h"

#include <gtest/gtest.h>

namespace canopy::realtime {
namespace {

TEST(WallStamps, AStepOfTheWallClockMakesNoDatagramEarly) {
  constexpr std::int64_t kDifferenceNs = 5'000'000;
  constexpr std::int64_t kSentNs = 700;
  for (const std::int64_t step_ns : {-40'000, 40'000}) {
    WallStamps stamps;
    stamps.follow(kDifferenceNs);
    stamps.follow(kDifferenceNs + step_ns);
    EXPECT_GE(stamps.monotonic_ns(kSentNs + kDifferenceNs), kSentNs);
    EXPECT_GE(stamps.monotonic_ns(kSentNs + kDifferenceNs + step_ns), kSentNs);
    stamps.follow(kDifferenceNs + step_ns);
    EXPECT_EQ(stamps.monotonic_ns(kSentNs + kDifferenceNs + step_ns), kSentNs);
  }
}

TEST(WallStamps, NorDoesAStepBackWhileTheBatchIsRead) {
  constexpr std::int64_t kDifferenceNs = 5'000'000;
  constexpr std::int64_t kSteppedNs = kDifferenceNs - 500'000;
  WallStamps stamps;
  stamps.follow(kDifferenceNs);
  stamps.follow(kDifferenceNs);
  stamps.allow_for(kSteppedNs);
  EXPECT_EQ(stamps.monotonic_ns(700 + kSteppedNs), 700);
}

}  // namespace
}  // namespace canopy::realtime
