#include "world/truth.h"

#include "support.h"
#include "world/envelope.h"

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

TEST(Envelope, EndsExactlyAtItsStatedValues) {
  const auto inside = [](const std::string& rest) { return covered(World(steady(2, rest)), 1, 61); };
  EXPECT_TRUE(
      inside("rician_k_db = 0\necho_delay_m = 30\nshared_excess_m = 4\n[ranging]\nsigma_m = 2\n"
             "blocked_excess_m = 8" +
             event("bad_assist", "position_m = 10000") + event("reflection", "excess_m = 9000")));
  for (const std::string& rest : std::vector<std::string>{
           "rician_k_db = -0.1", "echo_delay_m = 31", "shared_excess_m = 4.1", "[ranging]\nsigma_m = 2.1",
           "[ranging]\nblocked_excess_m = 8.1", event("bad_assist", "position_m = 10001"),
           event("reflection", "satellites = 2\nexcess_m = 1"),
           event("bad_assist", "at_s = 61.2\nfor_s = 0.1\nposition_m = 20000")}) {
    EXPECT_FALSE(inside(rest)) << rest;
  }
}

TEST(Envelope, AFifthOfTheNeighboursMayBeWrong) {
  const auto sound_device_inside = [](int devices) {
    const World world(steady(devices, event("liar", "share = 0.2\noffset_m = 100")));
    EXPECT_TRUE(covered(world, 1, 59) && covered(world, 1, 70));
    return covered(world, first_not_drawn(world, 0), 65);
  };
  EXPECT_TRUE(sound_device_inside(11));
  EXPECT_FALSE(sound_device_inside(10));
}

TEST(Envelope, AWrongDeviceNeedsTenSoundNeighboursInReach) {
  const auto wrong_device_inside = [](int devices, const std::string& rest) {
    const World world(steady(devices, event("bad_ranging", "share = 0.01\nexcess_m = 9") + rest));
    return covered(world, world.population().drawn[0][0], 65);
  };
  EXPECT_TRUE(wrong_device_inside(11, ""));
  EXPECT_FALSE(wrong_device_inside(10, ""));
  EXPECT_FALSE(wrong_device_inside(11, event("isolate", "share = 0.01")));
  EXPECT_FALSE(wrong_device_inside(11, event("link", "loss = 1")));
  EXPECT_TRUE(wrong_device_inside(11, event("link", "loss = 0.95")));
}

}  // namespace
}  // namespace canopy::world
