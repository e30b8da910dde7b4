#include "world/ionosphere.h"

#include <gtest/gtest.h>

#include "world/truth.h"

namespace canopy::world {
namespace {

Scenario with(const std::string& keys) {
  return parse_scenario("duration_s = 1500\nvenue = [{devices = 1, walking = 0, churn_per_min = 0}]\n" +
                        keys);
}

TEST(Storm, MovesOnlyItsOwnKeysAtASteadyRateAndBack) {
  const Ionosphere ionosphere(with(R"(ionosphere = {extra_m = 10, north_m_deg = 1}
    event = [{kind = "storm", at_s = 100, for_s = 700, rise_s = 600, extra_m = 40, east_m_deg = -3}])"));
  EXPECT_EQ(ionosphere.at(100), Vec3(10, 0, 1));
  EXPECT_EQ(ionosphere.at(400), Vec3(25, -1.5, 1));
  EXPECT_EQ(ionosphere.at(750), Vec3(40, -3, 1));
  EXPECT_EQ(ionosphere.at(1100), Vec3(25, -1.5, 1));
  EXPECT_EQ(ionosphere.at(1400), Vec3(10, 0, 1));
}

TEST(Storm, ThatEndsBeforeItsPeakFallsAsFastAsItRose) {
  const Ionosphere ionosphere(with(R"(event = [{kind = "storm", at_s = 0, for_s = 150, extra_m = 40}])"));
  EXPECT_DOUBLE_EQ(ionosphere.at(150)[0], 10);
  EXPECT_DOUBLE_EQ(ionosphere.at(225)[0], 5);
  EXPECT_DOUBLE_EQ(ionosphere.at(300)[0], 0);
}

TEST(Storm, TheLaterOfTwoWinsFromWhereTheEarlierHadGot) {
  const Ionosphere ionosphere(with(R"(event = [{kind = "storm", at_s = 300, for_s = 600, extra_m = -20},
                                               {kind = "storm", at_s = 0, for_s = 2000, extra_m = 40}])"));
  EXPECT_DOUBLE_EQ(ionosphere.at(300)[0], 20);
  EXPECT_DOUBLE_EQ(ionosphere.at(900)[0], -20);
  EXPECT_DOUBLE_EQ(ionosphere.at(1200)[0], 10);
}

TEST(Storm, AtItsPeakGivesThePathsOfTheSameSettingsAndDrawsNoDevice) {
  const World stormy(
      with(R"(event = [{kind = "storm", at_s = 10, for_s = 99, rise_s = 0, extra_m = 8, east_m_deg = 4}])"));
  const World set(with("ionosphere = {extra_m = 8, east_m_deg = 4}"));
  const World calm(with(""));
  for (const gnss::SatelliteId id : calm.sky(0).satellites()) {
    for (const auto& [like, time_s] : {std::pair(&calm, 9.9), std::pair(&set, 16.0)}) {
      const DirectPath path = stormy.sky(0).path(id, time_s, {});
      EXPECT_NEAR(path.pseudorange_m, like->sky(0).path(id, time_s, {}).pseudorange_m, 1e-3);
      EXPECT_NEAR(path.ionosphere_m, like->sky(0).path(id, time_s, {}).ionosphere_m, 1e-3);
    }
  }
  EXPECT_TRUE(stormy.member(1).events.empty());
}

TEST(Storm, ARisingDelayAdvancesTheCarrier) {
  const World stormy(with(R"(event = [{kind = "storm", at_s = 0, for_s = 600, extra_m = 48}])"));
  const Truth with_storm = truth_at(stormy, 1, 100, 0);
  const Truth without = truth_at(World(with("")), 1, 100, 0);
  ASSERT_FALSE(without.satellites.empty());
  for (std::size_t s = 0; s < without.satellites.size(); ++s) {
    const double shift_m_s =
        (with_storm.satellites[s].doppler_hz - without.satellites[s].doppler_hz) * gnss::kWavelengthM;
    EXPECT_GT(shift_m_s, 0.079);
    EXPECT_LT(shift_m_s, 0.25);
  }
}

}  // namespace
}  // namespace canopy::world
