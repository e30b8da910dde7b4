#include "world/envelope.h"

#include "support.h"

namespace canopy::world {
namespace {

Scenario with_systems(gnss::SystemSet systems, Scenario scenario) {
  scenario.systems = systems;
  return scenario;
}

// One liar from second 60 to 90, in a room of `devices`.
World liar_among(int devices, const std::string& rest, int offset_m = 100) {
  return World(steady(
      devices, "radius_m = 20\n" + rest +
                   event("liar", "for_s = 30\nshare = 0.001\noffset_m = " + std::to_string(offset_m))));
}

bool liar_covered(const World& world, int second = 75) {
  return covered(world, world.population().drawn.back().at(0), second);
}

TEST(Envelope, EndsExactlyAtItsStatedValues) {
  const auto inside = [](const std::string& rest) {
    return covered(World(with_systems({gnss::System::kGps}, steady(2, rest))), 1, 61);
  };
  EXPECT_TRUE(
      inside("rician_k_db = 0\necho_delay_m = 30\nshared_excess_m = 4\n[ranging]\nsigma_m = 2\n"
             "blocked_excess_m = 8" +
             event("bad_assist", "position_m = 10000\ntime_s = 1e6") + event("carry", "speed_m_s = 100") +
             event("reflection", "excess_m = 9000")));
  for (const std::string& rest : std::vector<std::string>{
           "rician_k_db = -0.1", "echo_delay_m = 31", "shared_excess_m = 4.1", "[ranging]\nsigma_m = 2.1",
           "[ranging]\nblocked_excess_m = 8.1", event("bad_assist", "position_m = 10001"),
           event("carry", "speed_m_s = 60") + event("carry", "speed_m_s = 41"),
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

TEST(Envelope, IsWiderWithSeveralSystems) {
  const auto inside = [](const std::string& rest) {
    return covered(World(with_systems({gnss::System::kGps, gnss::System::kGalileo}, steady(2, rest))), 1, 61);
  };
  EXPECT_TRUE(
      inside("rician_k_db = -20\necho_delay_m = 50\nshared_excess_m = 10\n[ranging]\nsigma_m = "
             "2\nblocked_excess_m = 15" +
             event("reflection", "satellites = 2\nexcess_m = 9000")));
  for (const std::string& rest : std::vector<std::string>{
           "rician_k_db = -20.1", "echo_delay_m = 51", "shared_excess_m = 10.1", "[ranging]\nsigma_m = 2.1",
           "[ranging]\nblocked_excess_m = 15.1", event("reflection", "satellites = 3\nexcess_m = 1")}) {
    EXPECT_FALSE(inside(rest)) << rest;
  }
}

TEST(Envelope, ALiarNeedsTenWitnessesOnALinkThatCarriesEvidence) {
  EXPECT_TRUE(
      liar_covered(liar_among(11, "cn0_dbhz = 10\n[link]\nkbit_s = 30\nloss = 0.6\ndelay_ms = [0, 700]")));
  for (const char* rest : {"cn0_dbhz = 9.9", "[link]\nkbit_s = 29", "[link]\nloss = 0.61",
                           "[link]\ndelay_ms = [0, 701]", "[link]\ndelay_ms = [0, 690]\nair_mbit_s = 6"}) {
    const World world = liar_among(11, rest);
    EXPECT_FALSE(liar_covered(world)) << rest;
    EXPECT_TRUE(covered(world, first_not_drawn(world, 0), 75)) << rest;
    EXPECT_TRUE(covered_by_twin_rule(world, world.population().drawn[0][0], 75)) << rest;
  }
  EXPECT_TRUE(liar_covered(liar_among(11, event("disk", "at_s = 0\nfor_s = 99\nfull = true"))));
}

TEST(Envelope, WeakWitnessesCountByTheirPowerDownToFiveDbHz) {
  EXPECT_TRUE(liar_covered(liar_among(21, "cn0_dbhz = 7")));
  EXPECT_FALSE(liar_covered(liar_among(20, "cn0_dbhz = 7")));
  EXPECT_TRUE(liar_covered(liar_among(33, "cn0_dbhz = 5")));
  EXPECT_FALSE(liar_covered(liar_among(60, "cn0_dbhz = 4.9")));
}

TEST(Envelope, WitnessesTakeFourSecondsAndThenCountUntilTheProcessEnds) {
  const World late = liar_among(11, event("fade", "at_s = 50\nfor_s = 20\ndb = 30"));
  EXPECT_FALSE(liar_covered(late, 73));
  EXPECT_TRUE(liar_covered(late, 74));
  const std::string fade = event("fade", "at_s = 62\nfor_s = 40\ndb = 30");
  EXPECT_TRUE(liar_covered(liar_among(11, fade)));
  EXPECT_FALSE(liar_covered(liar_among(11, fade + event("kill", "at_s = 65\nfor_s = 1"))));
}

TEST(Envelope, AJumpOf400MetresNeedsNoWitnesses) {
  const std::string starved = "[link]\nkbit_s = 5\n";
  EXPECT_TRUE(liar_covered(liar_among(11, starved, 400)));
  EXPECT_FALSE(liar_covered(liar_among(11, starved, 399)));
  EXPECT_FALSE(liar_covered(liar_among(11, "cn0_dbhz = 14\n" + starved, 400)));
  EXPECT_FALSE(liar_covered(liar_among(11, starved + event("kill", "at_s = 50\nfor_s = 1"), 400)));
}

TEST(Envelope, ARepeaterOverEveryoneIsCoveredWhereStrongDevicesStandApart) {
  const auto inside = [](const std::string& venue, const std::string& keys) {
    return covered(World(steady(40, venue + event("repeater", "offset_m = 200\n" + keys))), 1, 65);
  };
  EXPECT_TRUE(inside("radius_m = 120", ""));
  EXPECT_FALSE(inside("radius_m = 55", ""));
  EXPECT_FALSE(inside("radius_m = 120", "db = 4"));
}

TEST(Envelope, OnlyDevicesUnderOneAntennaExposeIt) {
  const auto inside = [](const std::string& venue) {
    return covered(World(steady(12, venue + event("repeater", "offset_m = 200"))), 1, 65);
  };
  EXPECT_TRUE(inside("radius_m = 140\n"));
  EXPECT_FALSE(inside("radius_m = 5\ncopies = 9\nspacing_m = 100\n"));
}

}  // namespace
}  // namespace canopy::world
