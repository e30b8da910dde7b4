// Each way of being worse than alone is planted in a copy of made-up seconds.
#include "sweep/alone.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace canopy::sweep {
namespace {

constexpr const char* kDeafPeers = "cn0_dbhz = 0\n";
constexpr const char* kWitnesses = "cn0_dbhz = 20\n";

using Spoil = std::function<void(int, check::Second&)>;

// Four devices have a fix in every second alone, unless `spoil_solo` takes it. `spoil` changes a second of
// the pooled run.
bool is_worse(const std::string& rest, const Spoil& spoil, const Spoil& spoil_solo = {}) {
  const world::World world(world::parse_scenario("[[venue]]\ndevices = 4\nchurn_per_min = 0\n" + rest));
  SecondsByDevice solo;
  SecondsByDevice pooled;
  for (DeviceId id = 1; id <= 4; ++id) {
    for (int time_s = 0; time_s < 120; ++time_s) {
      check::Second& second = solo[id][world.first_epoch() + time_s];
      second.running = second.covered = second.fix = true;
      second.error_h_m = 5;
      second.bound_h_m = second.bound_v_m = 40;
      second.sound_bound_h_m = second.sound_bound_v_m = 20;
      spoil(time_s, pooled[id][world.first_epoch() + time_s] = second);
      if (spoil_solo) spoil_solo(time_s, second);
    }
  }
  check::Tally tally;
  check_never_worse(world, pooled, solo, tally);
  return tally.breaches() > 0;
}

auto refuses(int from_s, int to_s) {
  return [=](int time_s, check::Second& second) { second.fix = time_s < from_s || time_s >= to_s; };
}

TEST(NeverWorse, OwesTheSoloFixesAfterTwentySeconds) {
  EXPECT_FALSE(is_worse(kDeafPeers, refuses(0, 20)));
  EXPECT_TRUE(is_worse(kDeafPeers, refuses(0, 35)));
  EXPECT_TRUE(is_worse(kWitnesses, refuses(60, 80)));
}

TEST(NeverWorse, OwesTheSoloError) {
  EXPECT_TRUE(is_worse(kWitnesses, [](int, check::Second& second) { second.error_h_m = 5.1; }));
  EXPECT_FALSE(is_worse(
      kWitnesses, [](int time_s, check::Second& second) { second.error_h_m = time_s / 10 == 7 ? 8 : 5; }));
}

TEST(NeverWorse, MayWidenItsBoundOnlyAmongWitnesses) {
  const auto widen = [](int, check::Second& second) { second.bound_h_m = 60; };
  EXPECT_TRUE(is_worse(kDeafPeers, widen));
  EXPECT_FALSE(is_worse(kWitnesses, widen));
}

TEST(NeverWorse, IsNotExcusedByASoloBoundThatAllowsForACrowd) {
  const auto widen = [](int, check::Second& second) { second.bound_h_m = 10'500; };
  EXPECT_TRUE(is_worse(kDeafPeers, widen, widen));
}

TEST(NeverWorse, OwesItsSoundBoundToo) {
  const auto widen = [](int, check::Second& second) { second.sound_bound_h_m = 30; };
  EXPECT_TRUE(is_worse(kDeafPeers, widen));
  EXPECT_FALSE(is_worse(kWitnesses, widen));
}

TEST(NeverWorse, MayRefuseOnlyWhileTheDisksOfWitnessesFail) {
  const std::string full = "[[event]]\nkind = 'disk'\nfull = true\nfor_s = 30";
  EXPECT_FALSE(is_worse(kWitnesses + full, refuses(60, 93)));
  EXPECT_TRUE(is_worse(kWitnesses + full, refuses(60, 110)));
  EXPECT_TRUE(is_worse(kDeafPeers + full, refuses(60, 93)));
}

TEST(NeverWorse, MayRefuseOnlyWhileWitnessesReallyContradictIt) {
  const auto is_worse_beside = [](const std::string& event) {
    const std::string others = "[[venue]]\nname = 'others'\ndevices = 40\nchurn_per_min = 0\n";
    return is_worse("radius_m = 20\n" + others + "[[event]]\nvenue = 'others'\nfor_s = 30\n" + event,
                    refuses(60, 93));
  };
  EXPECT_FALSE(is_worse_beside("kind = 'reflection'\nexcess_m = 100"));
  EXPECT_TRUE(is_worse_beside("kind = 'reflection'\nexcess_m = 100\nshare = 0.05"));
  EXPECT_TRUE(is_worse_beside("kind = 'disk'\nfull = true\nshare = 0.05"));
  EXPECT_TRUE(is_worse_beside("kind = 'liar'\noffset_m = 100\nshare = 0.1"));
  EXPECT_TRUE(is_worse_beside("kind = 'carry'\nspeed_m_s = 1"));
}

TEST(NeverWorse, MayAddATenthOfItsAssistanceAfterLosingTenWitnesses) {
  const auto widens_to = [](int others, double bound_m) {
    return is_worse(
        fmt::format("{}radius_m = 20\n[[venue]]\nname = 'others'\ndevices = {}\nchurn_per_min = 0\n"
                    "[[event]]\nvenue = 'others'\nkind = 'isolate'\nfor_s = 60",
                    kDeafPeers, others),
        [=](int, check::Second& second) { second.bound_h_m = bound_m; });
  };
  EXPECT_FALSE(widens_to(10, 70));
  EXPECT_TRUE(widens_to(10, 100));
  EXPECT_TRUE(widens_to(9, 70));
}

TEST(NeverWorse, OwesNothingOnceALiarHasDrawnIt) {
  EXPECT_FALSE(
      is_worse(std::string(kDeafPeers) + "[[event]]\nkind = 'liar'\noffset_m = 50", refuses(60, 120)));
}

TEST(NeverWorse, LosesNoSingleFixToItsPeers) {
  const auto refuses_once = [](const std::string& reason) {
    return [=](int time_s, check::Second& second) {
      second.fix = time_s != 70;
      second.reason = reason;
    };
  };
  EXPECT_TRUE(is_worse(kDeafPeers, refuses_once("own_signal_suspect")));
  EXPECT_FALSE(is_worse(kDeafPeers, refuses_once("weak_signal")));
}

TEST(NeverWorse, AddsUpSmallLossesOverAVenue) { EXPECT_TRUE(is_worse(kDeafPeers, refuses(60, 65))); }

TEST(NeverWorse, FixesGainedAtOneTimeMakeUpForNoneLostAtAnother) {
  EXPECT_TRUE(is_worse(kWitnesses, refuses(90, 110), refuses(30, 60)));
}

TEST(NeverWorse, AMarginalDeviceMayLoseOtherFixesThanAlone) {
  const auto every_fifth = [](int from_s) {
    return [=](int time_s, check::Second& second) { second.fix = time_s % 5 != from_s; };
  };
  EXPECT_FALSE(is_worse(kDeafPeers, every_fifth(1), every_fifth(3)));
}

TEST(NeverWorse, OwesBothItsBoundsInEverySecond) {
  const auto widens = [](double check::Second::*bound, int for_s, double to_m) {
    return is_worse(kDeafPeers, [=](int time_s, check::Second& second) {
      if (time_s >= 60 && time_s < 60 + for_s) second.*bound = to_m;
    });
  };
  for (const auto bound : {&check::Second::bound_h_m, &check::Second::bound_v_m}) {
    EXPECT_TRUE(widens(bound, 1, 130));
    EXPECT_TRUE(widens(bound, 15, 60));
    EXPECT_FALSE(widens(bound, 1, 60));
  }
}

TEST(NeverWorse, OwesItsBoundThoughItsSoloFixesHaveGaps) {
  const auto every_eighth = [](int time_s, check::Second& second) { second.fix = time_s % 8 != 0; };
  const auto widens_to = [](double to_m) {
    return [=](int time_s, check::Second& second) {
      if (time_s >= 60 && time_s < 78) second.bound_h_m = to_m;
    };
  };
  EXPECT_TRUE(is_worse(kDeafPeers, widens_to(10'000), every_eighth));
  EXPECT_FALSE(is_worse(kDeafPeers, widens_to(100), every_eighth));
}

TEST(NeverWorse, ABoundMayLeapAsSoloBoundsDo) {
  const auto leaps = [](int at_s, double to_m) {
    return [=](int time_s, check::Second& second) { second.bound_h_m = time_s == at_s ? to_m : 40; };
  };
  EXPECT_FALSE(is_worse(kDeafPeers, leaps(60, 300), leaps(100, 200)));
  EXPECT_TRUE(is_worse(kDeafPeers, leaps(60, 700), leaps(100, 200)));
}

TEST(NeverWorse, OwesTheSoloErrorInAShortRunToo) {
  EXPECT_TRUE(is_worse(kWitnesses, [](int time_s, check::Second& second) {
    if (time_s / 10 == 7) second.error_h_m = 16;
  }));
}

TEST(NeverWorse, AMildFaultAtItsWitnessesExcusesNoRefusal) {
  EXPECT_TRUE(is_worse(std::string(kWitnesses) + "[[event]]\nkind = 'disk'\nsync_ms = 50\nfor_s = 30",
                       refuses(60, 93)));
  EXPECT_TRUE(
      is_worse("radius_m = 20\n[[venue]]\nname = 'others'\ndevices = 40\nchurn_per_min = 0\n[[event]]\n"
               "venue = 'others'\nfor_s = 30\nkind = 'reflection'\nexcess_m = 1",
               refuses(60, 93)));
}

}  // namespace
}  // namespace canopy::sweep
