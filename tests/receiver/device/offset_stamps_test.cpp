// Whole devices at the daemon's default limits, of which the first has timestamps that lie off its samples.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "check/verdict.h"
#include "support/expected_failure.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

// The seconds of the run in which device 1 has a fix, of the kind that `counts`.
std::set<Epoch> fixes_of_first(const std::string& scenario, run::Options options,
                               const std::function<bool(const check::Second&)>& counts = nullptr) {
  const world::World world(world::parse_scenario(
      "assist = {position_m = 3000, time_ms = 200, frequency_ppm = 2, follows = false}\n" + scenario));
  options.signal = run::Signal::kCorrelator;
  std::set<Epoch> fixes;
  const check::Verdict verdict = check::conclude(
      sweep::simulate_and_check(world, options, [&](DeviceId id, const check::Seconds& seconds) {
        for (const auto& [epoch, second] : seconds) {
          if (id == 1 && second.fix && (!counts || counts(second))) fixes.insert(epoch - world.first_epoch());
        }
      }));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  return fixes;
}

std::string venues(int first_dbhz) {
  return fmt::format(R"(
    venue = [{{name = "a", devices = 1, radius_m = 50, churn_per_min = 0, cn0_dbhz = [{0}, {0}]}},
             {{name = "hall", devices = 3, radius_m = 50, churn_per_min = 0, cn0_dbhz = [28, 33]}}]
    )",
                     first_dbhz);
}

TEST(OffsetStamps, AWeakNewcomerHasFixesWithinHalfAMinute) {
  for (const int seed : {1, 2, 3}) {
    const std::string scenario = fmt::format("seed = {}\nduration_s = 40", seed) + venues(16) +
                                 "event = [{kind = 'kill', venue = 'a', at_s = 0.5, for_s = 9.5}]";
    EXPECT_FALSE(fixes_of_first(scenario, {.stamps_ahead_ns = -1500 * kNsPerMs}).empty()) << seed;
  }
}

TEST(OffsetStamps, DevicesPoolThoughTheirCountsWrapWithinSeconds) {
  for (const LocalNs wrap_ns : {LocalNs{67'216'410}, LocalNs{1} << 31, LocalNs{1} << 32}) {
    const std::set<Epoch> pooled =
        fixes_of_first("duration_s = 50" + venues(30), {.stamps_wrap_ns = wrap_ns},
                       [](const check::Second& second) { return second.peers > 0; });
    EXPECT_GE(std::distance(pooled.lower_bound(35), pooled.end()), 13) << wrap_ns;
  }
}

// The fixes of a strong device from the second in which it loses a quarter of a millisecond of samples. Their
// count steps back, and the ranging radio's does not.
std::ptrdiff_t fixes_after_a_loss(const std::string& keys, bool solo = false) {
  const std::set<Epoch> fixes = fixes_of_first(
      "duration_s = 30\n" + keys + venues(30) +
          "event = [{kind = 'clock_jump', venue = 'a', at_s = 15.95, for_s = 1, jump_us = -250}]",
      {.solo = solo, .sample_delay_s = 0.05, .stamps_ahead_from_s = 15.96, .stamps_ahead_ns = 250'000});
  return std::distance(fixes.lower_bound(16), fixes.end());
}

TEST(OffsetStamps, AFewLostSamplesCostNoFixWhileGridsComeInTime) {
  EXPECT_EQ(fixes_after_a_loss("link = {delay_ms = [100, 100]}"), 14);
}

// Finding out may cost 3 s.
TEST(OffsetStamps, AFewLostSamplesCostLittleMoreThanAloneWhileGridsAreLate) {
  EXPECT_GE(fixes_after_a_loss("link = {delay_ms = [1200, 1200]}"), fixes_after_a_loss("", true) - 3);
}

// Each loss sets the count of the samples back by 16 ms, while the peers' pilots go on showing the time
// through the timestamps. The checker holds every fix against its true deadline.
TEST(OffsetStamps, SmallLossesThatAddUpMakeNoFixLate) {
  std::string scenario = R"(duration_s = 45
    venue = [{name = "a", devices = 1, radius_m = 50, churn_per_min = 0, cn0_dbhz = [22, 22]},
             {name = "hall", devices = 7, radius_m = 50, churn_per_min = 0, cn0_dbhz = [20, 25]}]
    )";
  for (int at_s = 12; at_s < 45; at_s += 4)
    scenario += fmt::format(
        "[[event]]\nkind = 'clock_jump'\nvenue = 'a'\nat_s = {}\nfor_s = 1\njump_us = -16000\n", at_s);
  const std::set<Epoch> pooled = fixes_of_first(scenario,
                                                {.sample_delay_s = 0.005,
                                                 .stamps_ahead_from_s = 12.001,
                                                 .stamps_ahead_ns = 16 * kNsPerMs,
                                                 .stamps_ahead_every_ns = (4000 - 16) * kNsPerMs},
                                                [](const check::Second& second) { return second.peers > 0; });
  EXPECT_GE(std::distance(pooled.lower_bound(12), pooled.end()), 25);
}

// Its bound was about 55 m. It does not find its own signal again, so it rests on its peers'.
TEST(OffsetStamps, OpenAWeakDeviceWithoutADelayGetsItsBoundBackAfterAFewLostSamples) {
  const std::set<Epoch> narrow = fixes_of_first(
      "duration_s = 45" + venues(18) +
          "event = [{kind = 'clock_jump', venue = 'a', at_s = 25.95, for_s = 1, jump_us = -250}]",
      {.stamps_ahead_from_s = 25.96, .stamps_ahead_ns = 250'000},
      [](const check::Second& second) { return second.bound_h_m <= 75; });
  testing::expect_failure("narrow",
                          [&] { EXPECT_GE(std::distance(narrow.lower_bound(35), narrow.end()), 8); });
}

// The count of the samples ends off the radio's, which the own signal shows while it lasts.
TEST(OffsetStamps, ADeviceThatLostSamplesLivesOnItsPeersOnceItsSignalHasGone) {
  for (const LocalNs lost_us : {3000, 250}) {
    const std::set<Epoch> fixes = fixes_of_first(
        "duration_s = 45" + venues(28) +
            fmt::format(
                "event = [{{kind = 'clock_jump', venue = 'a', at_s = 12.95, for_s = 1, jump_us = -{}}},"
                "{{kind = 'fade', db = 99, venue = 'a', at_s = 30, for_s = 15}}]",
                lost_us),
        {.sample_delay_s = 0.05, .stamps_ahead_from_s = 12.96, .stamps_ahead_ns = 1000 * lost_us});
    EXPECT_EQ(std::distance(fixes.lower_bound(38), fixes.lower_bound(44)), 6) << lost_us;
  }
}

TEST(OffsetStamps, AFewLostSamplesCostLittleMoreThanAloneWithDistancesOnly) {
  EXPECT_GE(fixes_after_a_loss("ranging = {timestamps = false}"), fixes_after_a_loss("", true) - 3);
}

}  // namespace
}  // namespace canopy::device
