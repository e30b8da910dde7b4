#include "world/truth.h"

#include "support.h"

namespace canopy::world {
namespace {

TEST(Truth, ALineIsForTheEndOfItsWindow) {
  const World world(steady(3, "name = 'hall'\nwalking = 1"));
  const Truth truth = truth_at(world, 1, 30, 1234);
  EXPECT_EQ(truth.epoch, 1393315218 + 30);
  EXPECT_EQ(truth.venue, "hall");
  EXPECT_EQ(truth.age_s, 30);
  EXPECT_EQ(truth.link_bytes, 1234);
  EXPECT_EQ(truth.cluster, 3);
  EXPECT_TRUE(truth.running && truth.covered && truth.signal);
  EXPECT_LT((gnss::to_ecef(truth.position) - world.device(1).ecef(31)).norm(), 0.002);
  EXPECT_GE(truth.satellites.size(), 8);
}

TEST(Truth, BlockedSatellitesAreListedWithoutSignal) {
  const Truth open = truth_at(World(steady(1)), 1, 30, 0);
  const World world(steady(1, "sky_blocked_deg = [270, 90]"));
  const Truth half = truth_at(world, 1, 30, 0);
  ASSERT_EQ(half.satellites.size(), open.satellites.size());
  EXPECT_FALSE(world.sky(0).blocked(30).empty());
  for (const TrueSatellite& satellite : half.satellites) {
    const auto same = std::ranges::find(open.satellites, satellite.id, &TrueSatellite::id);
    ASSERT_NE(same, open.satellites.end());
    EXPECT_EQ(satellite.code_phase_chips, same->code_phase_chips);
    EXPECT_EQ(std::isfinite(satellite.cn0_dbhz), world.sky(0).visible(satellite.id, 30));
  }
}

TEST(Truth, CodePhaseAdvancesWithDoppler) {
  const World world(steady(1));
  const Truth before = truth_at(world, 1, 30, 0);
  const Truth after = truth_at(world, 1, 31, 0);
  ASSERT_EQ(before.satellites.size(), after.satellites.size());
  for (std::size_t k = 0; k < after.satellites.size(); ++k) {
    const double advance = after.satellites[k].code_phase_chips - before.satellites[k].code_phase_chips;
    EXPECT_NEAR(std::remainder(advance, 1023), after.satellites[k].doppler_hz / 1540, 1e-6);
  }
}

TEST(Truth, OnlyWholeSecondsInTheScenarioHaveLines) {
  const World world(steady(1, event("crowd", "devices = 1\nfor_s = 20")));
  EXPECT_EQ(truth_seconds(world, 1).first, 0);
  EXPECT_EQ(truth_seconds(world, 1).end, 120);
  EXPECT_EQ(truth_seconds(world, 2).first, std::ceil(world.member(2).enter_s));
  EXPECT_EQ(truth_seconds(world, 2).end, truth_seconds(world, 2).first + 19);
}

TEST(Truth, RunningAndSignalFollowTheirEvents) {
  const World world(steady(
      1, event("pause") + event("fade", "at_s = 20.5\ndb = 30") + event("fade", "at_s = 15\ndb = 30")));
  for (int second = 0; second < 100; ++second) {
    const Truth truth = truth_at(world, 1, second, 0);
    EXPECT_EQ(truth.running, second < 59 || second >= 70) << second;
    EXPECT_EQ(truth.signal, second < 21 || second >= 25) << second;
  }
}

}  // namespace
}  // namespace canopy::world
