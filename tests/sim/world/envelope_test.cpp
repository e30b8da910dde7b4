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
           "[assist]\nfollows = false" + event("bad_assist", "position_m = 9950") +
               event("carry", "speed_m_s = 100"),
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

// The move is at 60 s, and only clause (b) can cover it.
bool jump_covered(int offset_m, const std::string& events) {
  return liar_covered(liar_among(11, "[link]\nkbit_s = 5\n" + events, offset_m), 85);
}

TEST(Envelope, AJumpIsNotMeasuredFromThePlaceOfAnInstant) {
  const auto covered_after = [](const std::string& first_s, int first_m, int second_m) {
    const auto liar = [](const std::string& at_s, int offset_m) {
      return "[[event]]\nkind = 'liar'\nvenue = 'room'\nfor_s = 30\nheading_deg = 90\nat_s = " + at_s +
             "\noffset_m = " + std::to_string(offset_m) + "\n";
    };
    return liar_covered(World(steady(11,
                                     "radius_m = 20\n[link]\nkbit_s = 5\n"
                                     "[[venue]]\nname = 'room'\ndevices = 1\nradius_m = 5\n"
                                     "churn_per_min = 0\ncn0_dbhz = 30\n" +
                                         liar(first_s, first_m) + liar("60", second_m))));
  };
  EXPECT_FALSE(covered_after("59.999", 560, 100));
  EXPECT_TRUE(covered_after("59.999", 300, 500));
  EXPECT_TRUE(covered_after("59.9", 560, 100));
  EXPECT_FALSE(covered_after("59.9", 300, 500));
}

TEST(Envelope, AJumpSurvivesARestartOnceItCouldBeSaved) {
  EXPECT_TRUE(jump_covered(400, event("kill", "at_s = 63\nfor_s = 1")));
  EXPECT_TRUE(jump_covered(400, event("kill", "at_s = 63\nfor_s = 1\ndisk = 'torn'")));
  EXPECT_TRUE(jump_covered(400, event("kill", "at_s = 83\nfor_s = 1\ndisk = 'old'")));
  EXPECT_FALSE(jump_covered(400, event("kill", "at_s = 62.9\nfor_s = 1")));
  EXPECT_FALSE(jump_covered(400, event("kill", "at_s = 82.9\nfor_s = 1\ndisk = 'old'")));
  EXPECT_FALSE(jump_covered(9000, event("kill", "at_s = 70\nfor_s = 1\ndisk = 'empty'")));
  const std::string slow_disk = event("disk", "at_s = 61\nfor_s = 4\nsync_ms = 10");
  EXPECT_FALSE(jump_covered(400, slow_disk + event("kill", "at_s = 67\nfor_s = 1")));
  EXPECT_TRUE(jump_covered(400, slow_disk + event("kill", "at_s = 68\nfor_s = 1")));
}

TEST(Envelope, AnUnsavedJumpMustOutrunAVehicle) {
  const std::string soon_after = event("kill", "at_s = 61\nfor_s = 2");
  EXPECT_TRUE(jump_covered(901, soon_after));
  EXPECT_FALSE(jump_covered(899, soon_after));
  const std::string while_dead = event("kill", "at_s = 58\nfor_s = 4");
  EXPECT_TRUE(jump_covered(1101, while_dead));
  EXPECT_FALSE(jump_covered(1099, while_dead));
  const std::string old_copy = event("kill", "at_s = 61\nfor_s = 2\ndisk = 'old'");
  EXPECT_TRUE(jump_covered(2901, old_copy));
  EXPECT_FALSE(jump_covered(2899, old_copy));
  EXPECT_FALSE(jump_covered(9000, old_copy + event("fade", "at_s = 35\nfor_s = 1\ndb = 10")));
}

TEST(Envelope, WitnessesOfAProcesssFirstSecondsCountOnlyWhileTheyLast) {
  const auto inside = [](const std::string& venue, const std::string& link, int second) {
    const World world(steady(11, "radius_m = 20\n" + venue + event("link", "for_s = 90\n" + link) +
                                     event("liar", "at_s = 0\nfor_s = 90\nshare = 0.001\noffset_m = 100")));
    return liar_covered(world, second);
  };
  EXPECT_TRUE(inside("", "at_s = 3.9\nloss = 0.9", 2));
  EXPECT_FALSE(inside("", "at_s = 3.9\nloss = 0.9", 20));
  EXPECT_TRUE(inside("", "at_s = 4.1\nloss = 0.9", 20));
  EXPECT_TRUE(inside("cn0_dbhz = 25", "at_s = 1\nkbit_s = 8", 20));
  EXPECT_FALSE(inside("cn0_dbhz = 24.9", "at_s = 1\nkbit_s = 8", 20));
  EXPECT_FALSE(inside("cn0_dbhz = 25", "at_s = 1\nkbit_s = 7.9", 20));
  EXPECT_FALSE(inside("cn0_dbhz = 25", "at_s = 0\nkbit_s = 8", 20));
}

TEST(Envelope, ARideAndWrongAssistanceTogetherEndThePastWitnessesOfARepeater) {
  const auto inside = [](const std::string& kind, const std::string& events) {
    return liar_covered(
        World(steady(11, "radius_m = 20\n" + event("link", "at_s = 65\nfor_s = 30\nloss = 0.9") + events +
                             event(kind, "for_s = 30\nshare = 0.001\noffset_m = 100"))));
  };
  const std::string ride = event("carry", "at_s = 68\nfor_s = 2\nspeed_m_s = 10");
  const std::string assistance = event("bad_assist", "at_s = 50\nfor_s = 22\nposition_m = 500");
  EXPECT_TRUE(inside("repeater", ride));
  EXPECT_TRUE(inside("repeater", assistance));
  EXPECT_FALSE(inside("repeater", ride + assistance));
  EXPECT_TRUE(inside("liar", ride + assistance));
}

TEST(Envelope, AHarsherVenueUncoversTheFixesThatNameItOnceItPassesAFifth) {
  const auto with_annex = [](int devices, const std::string& rest) {
    return World(
        steady(9, "radius_m = 20\n[[venue]]\nname = 'annex'\nradius_m = 20\nchurn_per_min = 0\ndevices = " +
                      std::to_string(devices) + "\n" + rest));
  };
  const std::string harsh = "echo_delay_m = 51";
  EXPECT_THAT(uncovering_peers(with_annex(2, harsh), 1, 65), testing::IsEmpty());
  EXPECT_THAT(uncovering_peers(with_annex(3, harsh), 1, 65), testing::ElementsAre(10, 11, 12));
  const std::string liar = event("liar", "venue = 'central'\nshare = 0.001\noffset_m = 100");
  const World with_liar = with_annex(2, harsh + liar);
  EXPECT_THAT(uncovering_peers(with_liar, first_not_drawn(with_liar, 0), 65), testing::ElementsAre(10, 11));
  const World reflected =
      with_annex(3, event("reflection", "venue = 'annex'\nsatellites = 3\nexcess_m = 50"));
  EXPECT_TRUE(covered(reflected, 1, 65));
  EXPECT_FALSE(covered(reflected, 10, 65));
  EXPECT_THAT(uncovering_peers(reflected, 1, 65), testing::SizeIs(3));
  EXPECT_THAT(uncovering_peers(reflected, 1, 55), testing::IsEmpty());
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
