// Each way of being worse than alone is planted in a copy of made-up seconds.
#include "sweep/alone.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace canopy::sweep {
namespace {

constexpr const char* kDeafPeers = "cn0_dbhz = 0\n";
constexpr const char* kWitnesses = "cn0_dbhz = 20\n";

// Four devices have a fix in every second alone. `spoil` changes a second of the pooled run.
template <typename Spoil>
bool is_worse(const std::string& rest, const Spoil& spoil) {
  const world::World world(world::parse_scenario("[[venue]]\ndevices = 4\nchurn_per_min = 0\n" + rest));
  SecondsByDevice solo;
  SecondsByDevice pooled;
  for (DeviceId id = 1; id <= 4; ++id) {
    for (int time_s = 0; time_s < 120; ++time_s) {
      check::Second& second = solo[id][world.first_epoch() + time_s];
      second.running = second.covered = second.fix = true;
      second.error_h_m = 5;
      second.bound_h_m = 40;
      spoil(time_s, pooled[id][world.first_epoch() + time_s] = second);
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

}  // namespace
}  // namespace canopy::sweep
