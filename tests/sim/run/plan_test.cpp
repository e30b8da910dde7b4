#include "run/plan.h"

#include <gmock/gmock.h>

#include "run/options.h"

namespace canopy::run {
namespace {

using Kind = Action::Kind;
using Steps = std::vector<std::pair<double, Kind>>;

constexpr double kEndS = 100 + kOverrunS;

world::Scenario with_events(const std::string& events) {
  return world::parse_scenario("duration_s = 100\nvenue = [{devices = 1, churn_per_min = 0}]\nevent = [" +
                               events + "]");
}

Steps steps(const std::string& events, double from_s = 0) {
  Steps steps;
  for (const Action& action : plan_actions(world::World(with_events(events)), 1, from_s)) {
    steps.emplace_back(action.at_s, action.kind);
  }
  return steps;
}

TEST(Plan, AnOldDiskIsCopiedTwentySecondsBeforeItsKill) {
  EXPECT_EQ(steps(R"({kind = "kill", at_s = 50, for_s = 5, disk = "old"})"), (Steps{{0, Kind::kEnter},
                                                                                    {0, Kind::kStart},
                                                                                    {30, Kind::kSnapshot},
                                                                                    {50, Kind::kKill},
                                                                                    {50, Kind::kDamage},
                                                                                    {55, Kind::kStart},
                                                                                    {kEndS, Kind::kLeave}}));
}

TEST(Plan, OverlappingKillsRestartOnce) {
  EXPECT_EQ(steps(R"({kind = "kill", at_s = 10, for_s = 10}, {kind = "kill", at_s = 15, for_s = 10})"),
            (Steps{{0, Kind::kEnter},
                   {0, Kind::kStart},
                   {10, Kind::kKill},
                   {25, Kind::kStart},
                   {kEndS, Kind::kLeave}}));
}

TEST(Plan, ADeviceThatRestartsDuringItsPauseIsPausedAgain) {
  EXPECT_EQ(steps(R"({kind = "pause", at_s = 10, for_s = 20}, {kind = "kill", at_s = 15, for_s = 5})"),
            (Steps{{0, Kind::kEnter},
                   {0, Kind::kStart},
                   {10, Kind::kPause},
                   {15, Kind::kKill},
                   {20, Kind::kStart},
                   {20, Kind::kPause},
                   {30, Kind::kResume},
                   {kEndS, Kind::kLeave}}));
}

TEST(Plan, AMachineThatComesLateStartsInTheConditionsOfThatInstant) {
  EXPECT_EQ(
      steps(R"({kind = "kill", at_s = 10, for_s = 20}, {kind = "disk", at_s = 5, for_s = 40, full = true})",
            20),
      (Steps{{20, Kind::kEnter},
             {20, Kind::kSetDisk},
             {30, Kind::kStart},
             {45, Kind::kSetDisk},
             {kEndS, Kind::kLeave}}));
  EXPECT_THAT(steps("", 101), testing::IsEmpty());
}

}  // namespace
}  // namespace canopy::run
