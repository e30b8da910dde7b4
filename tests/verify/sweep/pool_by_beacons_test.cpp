// All whom beacons list may be liars. Device 1 takes their pool's word only as far as its own samples bear it
// out.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "support/expected_failure.h"
#include "support/seeds.h"
#include "twins.h"

namespace canopy::sweep {
namespace {

std::string event(std::string_view venue, std::string_view kind, int from_s, int to_s, std::string_view key) {
  return fmt::format("[[event]]\nvenue = '{}'\nkind = '{}'\nat_s = {}\nfor_s = {}\n{}\n", venue, kind, from_s,
                     to_s - from_s, key);
}

std::string liars(int offset_m, int from_s = 0) {
  return event("peers", "liar", from_s, 999, fmt::format("offset_m = {}", offset_m));
}

std::string no_signal(int from_s, int to_s = 999) { return event("one", "fade", from_s, to_s, "db = 99"); }

// The seconds of the run in which device 1 has each kind of fix.
struct Fixes {
  std::vector<int> all;
  std::vector<int> narrow;  // far more so than the assistance
  std::vector<int> wrong;
};

// Peers that stand so close together exclude a repeater only with the silence of their pips.
[[maybe_unused]] constexpr int kTightM = 15;

Fixes among_eleven(int own_dbhz, int duration_s, const std::string& more = "", int radius_m = 100,
                   int peers_dbhz = 22) {
  const world::World world(world::parse_scenario(fmt::format(
      "duration_s = {0}\nlink = {{multicast = true, listed = false}}\n"
      "venue = [{{name = 'one', devices = 1, radius_m = 10, churn_per_min = 0, cn0_dbhz = [{1}, {1}]}},"
      "{{name = 'peers', devices = 11, radius_m = {3}, churn_per_min = 0, cn0_dbhz = [{4}, {5}]}}]\n{2}",
      duration_s, own_dbhz, more, radius_m, peers_dbhz, peers_dbhz + 2)));
  const SecondsByDevice seconds = seconds_of(world, {.signal = run::Signal::kCorrelator});
  Fixes fixes;
  for (const auto& [epoch, second] : seconds.at(1)) {
    if (!second.fix) continue;
    const auto at_s = static_cast<int>(epoch - world.first_epoch());
    fixes.all.push_back(at_s);
    if (second.bound_h_m < 300) fixes.narrow.push_back(at_s);
    if (is_wrong(second)) fixes.wrong.push_back(at_s);
  }
  return fixes;
}

auto count_from(const std::vector<int>& seconds, int from_s) {
  return seconds.end() - std::ranges::lower_bound(seconds, from_s);
}

// In some seconds two satellites hold so much of its power that the rest exclude no ride.
TEST(PoolByBeacons, OpenIsConfirmedWithinSecondsByASignalTooFaintForALock) {
  const auto narrow = count_from(among_eleven(8, 25).narrow, 15);
  EXPECT_GE(narrow, 5);
  testing::expect_failure("narrow", [&] { EXPECT_GE(narrow, 8); });
}

TEST(PoolByBeacons, IsConfirmedByGridsThatCannotBeLogged) {
  EXPECT_GE(count_from(among_eleven(14, 25, event("one", "disk", 0, 999, "full = true")).narrow, 15), 8);
}

#ifndef __SANITIZE_ADDRESS__  // they would take too long
// A signal also goes from the pool's peaks when the device rides off with peers who are under a repeater.
TEST(PoolByBeacons, IsConfirmedOnlyWhileTheOwnSignalShows) {
  const Fixes fixes = among_eleven(14, 35, no_signal(12, 22));
  EXPECT_GE(count_from(fixes.all, 14) - count_from(fixes.all, 22), 7);
  EXPECT_EQ(count_from(fixes.narrow, 14) - count_from(fixes.narrow, 22), 0);
  EXPECT_GE(count_from(fixes.narrow, 25), 8);
}

void expect_true_fixes_among_liars(int radius_m) {
  for (const int offset_m : {150, 300, 600}) {
    const Fixes fixes = among_eleven(11, 20, liars(offset_m), radius_m);
    EXPECT_GE(fixes.all.size(), 10U) << offset_m;
    EXPECT_EQ(fixes.wrong.size(), 0U) << offset_m;
  }
}

TEST(PoolByBeacons, OfLiarsIsNotConfirmedWhateverTheirMove) { expect_true_fixes_among_liars(100); }

TEST(PoolByBeacons, LosesItsConfirmationByAStep) {
  const Fixes fixes = among_eleven(11, 35, no_signal(14) + liars(200, 18));
  EXPECT_GT(fixes.narrow.size(), 0U);
  EXPECT_GE(count_from(fixes.all, 18), 10);
  EXPECT_EQ(fixes.wrong.size(), 0U);
}

TEST(PoolByBeacons, CannotCreepAwayFromAFaintSignal) {
  std::string creep;
  for (int k = 1; k <= 12; ++k) creep += liars(10 * k, 30 + k) + "heading_deg = 90\n";
  // A signal this faint confirms the pool only in some seconds, and on some seeds in none before the creep.
  const testing::Figures confirmed_s = testing::over_seeds(1, [&](int seed) {
    const Fixes fixes = among_eleven(6, 43, fmt::format("seed = {}\n{}", seed, creep), 100, 32);
    EXPECT_GE(count_from(fixes.all, 31), 10);
    EXPECT_EQ(fixes.wrong.size(), 0U);
    return static_cast<double>(count_from(fixes.narrow, 25));
  });
  testing::expect_at_least(confirmed_s, {.mean = 2});
}

TEST(PoolByBeacons, OpenATightCrowdGivesNarrowBounds) {
  const Fixes fixes = among_eleven(8, 25, "", kTightM);
  EXPECT_GE(count_from(fixes.all, 15), 8);
  testing::expect_failure("fixes.narrow", [&] { EXPECT_GE(count_from(fixes.narrow, 15), 8); });
}

TEST(PoolByBeacons, IsConfirmedByAFaintSignalThatComesLateToACheapTuner) {
  const Fixes fixes = among_eleven(10, 75, "clock = {carrier_offset_hz = [500, 600]}\n" + no_signal(0, 40));
  EXPECT_GE(count_from(fixes.narrow, 70), 4);
}

// On this seed the device's last epoch without a solution comes before its first range.
check::Second after_a_first_solution_with_the_first_ranges(int radius_m) {
  const std::string strong = fmt::format(
      "{{name = 'strong', devices = 11, radius_m = {}, churn_per_min = 0, cn0_dbhz = [35, 37]}}", radius_m);
  const world::World world(world::parse_scenario(R"(
    seed = 453
    duration_s = 25
    start = 2024-03-06T03:00:00Z
    link = {multicast = true, listed = false}
    assist = {position_m = 3000, time_ms = 200, frequency_ppm = 2, follows = false}
    clock = {carrier_offset_hz = [-1200, 1200]}
    venue = [{name = "one", devices = 1, radius_m = 20, churn_per_min = 0, cn0_dbhz = [9, 9]},)" +
                                                 strong + "]"));
  return seconds_of(world, {.signal = run::Signal::kCorrelator}).at(1).at(world.first_epoch() + 22);
}

TEST(PoolByBeacons, IsConfirmedThoughItsFirstSolutionComesWithTheFirstRanges) {
  const check::Second last = after_a_first_solution_with_the_first_ranges(100);
  EXPECT_TRUE(last.fix);
  EXPECT_LT(last.bound_h_m, 300);
}

TEST(PoolByBeacons, OpenADeviceWithoutASignalHasANarrowBound) {
  const Fixes fixes = among_eleven(14, 20, no_signal(0));
  EXPECT_GE(fixes.all.size(), 10U);
  testing::expect_failure("fixes.narrow", [&] { EXPECT_GT(fixes.narrow.size(), 0U); });
}

TEST(PoolByBeacons, ATightCrowdIsConfirmedByGridsThatCannotBeLogged) {
  const Fixes fixes = among_eleven(14, 25, event("one", "disk", 0, 999, "full = true"), kTightM);
  EXPECT_GE(count_from(fixes.all, 15), 8);
  EXPECT_GE(count_from(fixes.narrow, 15), 8);
}

TEST(PoolByBeacons, OpenATightCrowdIsConfirmedOnlyWhileTheOwnSignalShows) {
  const Fixes fixes = among_eleven(14, 35, no_signal(12, 22), kTightM);
  EXPECT_GE(count_from(fixes.all, 14) - count_from(fixes.all, 22), 7);
  EXPECT_EQ(count_from(fixes.narrow, 14) - count_from(fixes.narrow, 22), 0);
  testing::expect_failure("fixes.narrow", [&] { EXPECT_GE(count_from(fixes.narrow, 25), 8); });
}

TEST(PoolByBeacons, OfATightCrowdOfLiarsIsNotConfirmedWhateverTheirMove) {
  expect_true_fixes_among_liars(kTightM);
}

TEST(PoolByBeacons, ATightCrowdLosesItsConfirmationByAStep) {
  const Fixes fixes = among_eleven(11, 35, no_signal(14) + liars(200, 18), kTightM);
  EXPECT_GE(count_from(fixes.all, 18), 10);
  EXPECT_EQ(fixes.wrong.size(), 0U);
  EXPECT_GT(fixes.narrow.size(), 0U);
}

TEST(PoolByBeacons, OpenATightCrowdIsConfirmedByAFaintSignalThatComesLateToACheapTuner) {
  const Fixes fixes =
      among_eleven(10, 75, "clock = {carrier_offset_hz = [500, 600]}\n" + no_signal(0, 40), kTightM);
  EXPECT_GE(count_from(fixes.all, 70), 4);
  testing::expect_failure("fixes.narrow", [&] { EXPECT_GE(count_from(fixes.narrow, 70), 4); });
}

TEST(PoolByBeacons, ATightCrowdIsConfirmedThoughItsFirstSolutionComesWithTheFirstRanges) {
  const check::Second last = after_a_first_solution_with_the_first_ranges(40);
  EXPECT_TRUE(last.fix);
  EXPECT_LT(last.bound_h_m, 300);
}

TEST(PoolByBeacons, OpenATightCrowdGivesADeviceWithoutASignalANarrowBound) {
  const Fixes fixes = among_eleven(14, 20, no_signal(0), kTightM);
  EXPECT_GE(fixes.all.size(), 10U);
  testing::expect_failure("fixes.narrow", [&] { EXPECT_GT(fixes.narrow.size(), 0U); });
}

// The ten witnesses stand too far away to be pooled. Thirty more are off, so the eleven are a fifth.
TEST(PoolByBeacons, OfLiarsCountsForNothingBesideWitnessesWhoseSignalsLieBeyondTheirRanges) {
  const world::World world(world::parse_scenario(R"(
      duration_s = 26
      assist = {follows = false, position_m = 3000}
      link = {multicast = true, listed = false}
      venue = [{name = "car", devices = 11, cn0_dbhz = [15, 20], radius_m = 100, churn_per_min = 0},
               {name = "hall", devices = 10, cn0_dbhz = [30, 35], radius_m = 20, east_m = 450, churn_per_min = 0},
               {name = "off", devices = 30, radius_m = 20, east_m = 450, churn_per_min = 0}]
      event = [{kind = "liar", venue = "car", at_s = 0, for_s = 99, offset_m = 950, heading_deg = 0},
               {kind = "kill", venue = "off", at_s = 0, for_s = 99},
               {kind = "link", venue = "hall", at_s = 14, for_s = 99, range_m = 700, loss = 0.3},
               {kind = "link", venue = "off", at_s = 14, for_s = 99, range_m = 700, loss = 0.3}])"));
  int moved = 0;
  for (const auto& [id, seconds] : seconds_of(world, {.signal = run::Signal::kCorrelator})) {
    for (const auto& [epoch, second] : seconds) {
      if (!second.covered || !second.fix) continue;
      moved += second.error_h_m > 900 ? 1 : 0;
      EXPECT_FALSE(is_wrong(second)) << id << " " << epoch - world.first_epoch();
    }
  }
  EXPECT_GE(moved, 60);
}
#endif

}  // namespace
}  // namespace canopy::sweep
