#include "standalone/rough_position.h"

#include <gtest/gtest.h>

namespace canopy::standalone {
namespace {

// A reading that is good to 50 m, beside a constant place at 47 degrees north that is good to 3 km.
hal::Assistance assisted(double lat_deg, int age_s) {
  const hal::Assistance constant{age_s * kNsPerSecond, {}, 0.2, {47, 8, 400}, 3000};
  return with_position(constant, RoughPosition{.lat_deg = lat_deg, .lon_deg = 8, .limit_m = 50});
}

TEST(RoughPosition, ItsLimitCoversAnyRideUntilTheNextAssistance) {
  const hal::Assistance assistance = assisted(47.01, 3);
  EXPECT_EQ(assistance.position.lat_deg, 47.01);
  EXPECT_EQ(assistance.position.height_m, 400);
  EXPECT_DOUBLE_EQ(assistance.position_limit_m, 50 + 100 * (3 + 2));
  EXPECT_FALSE(assistance.position_follows);
}

TEST(RoughPosition, AnOldOneYieldsToTheConstantPlaceOnlyIfItLayWithinThatLimit) {
  EXPECT_EQ(assisted(47.01, 60).position.lat_deg, 47);
  EXPECT_EQ(assisted(47.01, 60).position_limit_m, 3000);
  EXPECT_EQ(assisted(48, 60).position.lat_deg, 48);
  EXPECT_DOUBLE_EQ(assisted(48, 60).position_limit_m, 6250);
}

TEST(RoughPosition, ACoarseOneWidensThatLimitOnlyToItsOwnReach) {
  const hal::Assistance constant{3600 * kNsPerSecond, {}, 0.2, {47, 8, 400}, 3000};
  for (const auto& [lat_deg, limit_m] : {std::pair{47.0, 3500.0}, {47.01, 2000.0}, {47.01, 20000.0}}) {
    const RoughPosition reading{.lat_deg = lat_deg, .lon_deg = 8, .limit_m = limit_m};
    EXPECT_NEAR(with_position(constant, reading).position_limit_m, (lat_deg - 47) * 111'200 + limit_m, 2);
  }
}

}  // namespace
}  // namespace canopy::standalone
