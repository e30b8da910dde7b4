#include "device/sheet_policy.h"

#include <gtest/gtest.h>

namespace canopy::device {
namespace {

// The plan for each epoch from 1,200 on. The payoff is 1 in an epoch without sheets.
std::vector<SheetPlan> plans(const ClusterState& state, std::size_t peers, int epochs = 60,
                             std::size_t heard = 0) {
  SheetPolicy policy;
  std::vector<SheetPlan> all;
  for (Epoch epoch = 1200; epoch < 1200 + epochs; ++epoch) {
    all.push_back(policy.plan(epoch, peers - (all.empty() || peers < 50 ? 0 : 2 * all.back().turns), peers));
    policy.observe({state.power, state.standing, all.back().turns > 0 ? state.payoff : 1}, heard);
  }
  return all;
}

std::ptrdiff_t sharing(const std::vector<SheetPlan>& all) {
  return std::ranges::count_if(all, [](const SheetPlan& plan) { return plan.turns > 0; });
}

TEST(SheetPolicy, SpendsMoreTheWeakerTheSignal) {
  EXPECT_EQ(sharing(plans({1.1, 1, 2}, 57)), 0);
  EXPECT_EQ(plans({0.35, 0.4, 1.5}, 57).back().turns, 1);
  EXPECT_EQ(plans({0.1, 1, 2.3}, 50).back().turns, 4);
  EXPECT_EQ(plans({0.1, 1, 2.3}, 50).back().most_rangings, 3);
}

TEST(SheetPolicy, SpendsNothingWhereTheBitsCannotBeRead) {
  EXPECT_EQ(sharing(plans({0.1, 0.1, 2}, 57)), 0);
  EXPECT_EQ(sharing(plans({0.06, 1, 2}, 57)), 0);
  EXPECT_EQ(sharing(plans({0.3, 1, 2}, 5)), 0);
}

TEST(SheetPolicy, JoinsADoubtfulTrialOnlyIfOthersHave) {
  EXPECT_EQ(sharing(plans({0.1, 0.5, 2}, 57)), 0);
  EXPECT_EQ(sharing(plans({0.1, 0.5, 2}, 57, 60, 10)), 57);
}

TEST(SheetPolicy, SpendsNothingOfASlowLink) {
  SheetPolicy policy;
  for (int i = 0; i < 10; ++i) policy.observe({0.3, 1, 1}, 0);
  EXPECT_EQ(policy.plan(1200, 18, 59).turns, 0);
  EXPECT_EQ(policy.plan(1201, 18, 18).turns, 4);
}

TEST(SheetPolicy, UsesSpareBytesForAnyPayoff) {
  const SheetPlan plan = plans({0.1, 0.3, 1.2}, 20).back();
  EXPECT_EQ(plan.turns, 4);
  EXPECT_EQ(plan.most_rangings, hal::kRangingsPerSecond);
}

TEST(SheetPolicy, GivesUpATrialThatDoesNotPayAndTriesAgainWithTheOthers) {
  const std::vector<SheetPlan> all = plans({0.1, 1, 1.3}, 50, 200);
  EXPECT_EQ(sharing(all), 40);
  EXPECT_EQ(all[119].turns, 0);
  EXPECT_EQ(all[120].turns, 4);
}

}  // namespace
}  // namespace canopy::device
