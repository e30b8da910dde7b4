// Whole runs with a surveyed receiver, with every claim checked.
#include <gtest/gtest.h>

#include "base/statistics.h"
#include "support/seeds.h"
#include "sweep/alone.h"
#include "sweep/checked_run.h"
#include "world/envelope.h"

namespace canopy::surveyed {
namespace {

struct Checked {
  explicit Checked(const std::string& scenario)
      : world(world::parse_scenario(scenario)),
        tally(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .audit = true},
                                        sweep::keep_in(devices))
                  .tally) {}

  double median_of(double check::Second::*figure, int from_s, int to_s) const {
    std::vector<double> values;
    for (const auto& [id, seconds] : devices) {
      for (int second = from_s; second < to_s; ++second)
        values.push_back(seconds.at(world.first_epoch() + second).*figure);
    }
    return median(values);
  }

  world::World world;
  sweep::SecondsByDevice devices;
  check::Tally tally;
};

const std::string kGroup = R"(link = {fixed_list = true}
  venue = [{devices = 4, radius_m = 20, cn0_dbhz = [30, 35], churn_per_min = 0}]
)";

TEST(AllClear, NarrowsTheBoundsWhichAllowForAnyStormHalfAMinuteAfterItsReceiverDies) {
  Checked with(kGroup + "duration_s = 58\nbulletin = {reach = 1, all_clear = true, until_s = 16}");
  const Checked plain(kGroup + "duration_s = 58");
  const Checked unwarned(kGroup + "duration_s = 58\nbulletin.all_clear = true");
  Checked until_its_end(kGroup + "duration_s = 47\nbulletin = {reach = 1, all_clear = true, until_s = 16}");
  // No later fix rests on a statement.
  EXPECT_EQ(with.tally.claims["ionosphere"].checked, until_its_end.tally.claims["ionosphere"].checked);
  EXPECT_EQ(with.tally.breaches(), 0U);
  EXPECT_GT(with.tally.claims["ionosphere"].checked, 100U);
  EXPECT_LT(with.median_of(&check::Second::bound_v_m, 10, 16),
            0.85 * plain.median_of(&check::Second::bound_v_m, 10, 16));
  for (const auto figure : {&check::Second::bound_h_m, &check::Second::bound_v_m}) {
    for (const Checked* without : {&unwarned, &plain}) {
      EXPECT_NEAR(with.median_of(figure, 46, 58) / without->median_of(figure, 46, 58), 1, 0.05);
      // The first seconds after the last statement's end have more noise.
      EXPECT_NEAR(with.median_of(figure, 46, 50) / without->median_of(figure, 46, 50), 1, 0.07);
    }
  }
}

// The noise of one run moves the bounds of four seconds by over 5%.
TEST(AllClear, LeavesNoNarrowerBoundInTheFirstSecondsAfterItsLastStatementEnds) {
  const testing::Figures apart = testing::over_seeds(1, [](int seed) {
    const std::string scenario = kGroup + fmt::format("seed = {}\nduration_s = 50\n", seed);
    const Checked with(scenario + "bulletin = {reach = 1, all_clear = true, until_s = 16}");
    const Checked unwarned(scenario + "bulletin.all_clear = true");
    EXPECT_EQ(with.tally.breaches() + unwarned.tally.breaches(), 0U);
    double most = 0;
    for (const auto figure : {&check::Second::bound_h_m, &check::Second::bound_v_m})
      most =
          std::max(most, std::abs(with.median_of(figure, 46, 50) / unwarned.median_of(figure, 46, 50) - 1));
    return most;
  });
  testing::expect_at_most(apart, {.mean = 0.05, .each = 0.15});
}

TEST(AllClear, AMeasuredStormIsTakenOutOfTheFixesAndNamesTheirBounds) {
  const std::string stormy = kGroup + R"(duration_s = 14
    ionosphere = {extra_m = 30, east_m_deg = 2}
    event = [{kind = "storm", at_s = 0, for_s = 600, extra_m = 50, east_m_deg = 5}]
  )";
  const Checked run(stormy + "bulletin = {reach = 1, all_clear = true}");
  EXPECT_EQ(run.tally.breaches(), 0U);
  EXPECT_GT(Checked(stormy).median_of(&check::Second::error_h_m, 10, 14), 20);
  EXPECT_LT(run.median_of(&check::Second::error_h_m, 10, 14), 7);
  for (const auto& [id, seconds] : run.devices)
    EXPECT_EQ(seconds.at(run.world.first_epoch() + 12).hypothesis, "ionosphere");
}

TEST(AllClear, TheEnvelopeCoversAFastStormOnlyWithoutIt) {
  const auto covered = [](const std::string& bulletin, int rise_s, int second) {
    const std::string storm = "\nevent = [{kind = 'storm', at_s = 10, for_s = 999, extra_m = 9, rise_s = " +
                              std::to_string(rise_s) + "}]";
    return world::covered(world::World(world::parse_scenario(kGroup + bulletin + storm)), 1, second);
  };
  const std::string equipped = "bulletin = {reach = 1, all_clear = true}";
  EXPECT_TRUE(covered("", 20, 15));
  EXPECT_TRUE(covered(equipped, 600, 15));
  EXPECT_TRUE(covered(equipped, 20, 8));
  EXPECT_FALSE(covered(equipped, 20, 15));
  EXPECT_FALSE(covered(equipped, 20, 55));
  EXPECT_TRUE(covered(equipped, 20, 62));
}

}  // namespace
}  // namespace canopy::surveyed
