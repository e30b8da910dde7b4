// Promises that whole devices still break, and that the checker does not count as breaches.
#include <gtest/gtest.h>

#include "check/verdict.h"
#include "support/expected_failure.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

check::Tally run(const std::string& scenario, bool solo = false) {
  const world::World world(world::parse_scenario(scenario));
  const check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .solo = solo}));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  return verdict.tally;
}

double available_after_a_tunnel(const std::string& link) {
  return run(link + R"(duration_s = 34
      venue = [{devices = 8, cn0_dbhz = [24, 28], churn_per_min = 0}]
      event = [{kind = "fade", at_s = 20, for_s = 10, db = 99},
               {kind = "carry", at_s = 23.5, for_s = 20, speed_m_s = 60}])")
      .available.value();
}

TEST(Open, RidersHaveFixesAsSoonAsTheyLeaveATunnel) {
  const double available = available_after_a_tunnel("link = {fixed_list = true}\n");
  EXPECT_GT(available, 0.4);
  testing::expect_failure("available", [&] { EXPECT_GT(available, 0.95); });
}

// A group that is wholly under a liar, and about to meet a crowd, has the same inputs.
TEST(Open, RidersWhoseListsMayLagNarrowTheirBoundsAfterATunnel) {
  const double available = available_after_a_tunnel("");
  testing::expect_failure("available", [&] { EXPECT_GT(available, 0.4); });
}

// The scenario places/five-riders, in which version 0.2.0 gave 88% over four skies.
TEST(Open, FiveRidersWhoseListsMayLagHaveMostlyGoodFixes) {
  const check::Tally tally =
      run("duration_s = 90\nvenue = [{name = 'five-riders', devices = 5, radius_m = 50}]");
  EXPECT_GT(tally.good.value(), 0.5);
  testing::expect_failure("tally.good", [&] { EXPECT_GT(tally.good.value(), 0.85); });
}

// The shares of the eligible seconds with a fix whose bound, or sound bound, is at most 250 m.
struct Available {
  double by_bound = 0;
  double by_sound_bound = 0;
};

Available available_under_a_blocked_sky(const std::string& events) {
  const world::World world(world::parse_scenario(R"(duration_s = 36
      systems = ["G"]
      venue = [{devices = 15, sky_blocked_deg = [0, 120], churn_per_min = 0}]
      )" + events));
  double eligible = 0;
  double available = 0;
  const auto count = [&](DeviceId, const check::Seconds& seconds) {
    for (const auto& [epoch, second] : seconds) {
      if (epoch < world.first_epoch() + 30) continue;
      ++eligible;
      available += second.fix && second.sound_bound_h_m <= 250 ? 1 : 0;
    }
  };
  const check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator}, count));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  return {verdict.tally.available.value(), available / eligible};
}

// Their places are too vague to follow their ranges beyond doubt, and any five of them may be seeking a wide
// repeater's strong signal at the wrong velocity.
TEST(Open, FifteenFaintDevicesWithGpsAloneExcludeAWideRepeater) {
  const double available = available_under_a_blocked_sky("").by_bound;
  testing::expect_failure("available", [&] { EXPECT_GT(available, 0.5); });
}

// Their cross-correlation reaches the weak satellites whose Doppler shifts differ by nearly a whole
// kilohertz.
TEST(BlockedSky, StrongSatellitesCostAPoolWithGpsAloneNoFixes) {
  const double without = available_under_a_blocked_sky("").by_sound_bound;
  EXPECT_GT(without, 0.5);
  const double with =
      available_under_a_blocked_sky(
          R"(event = [{kind = "strong_satellite", at_s = 0, for_s = 36, satellites = 3, cn0_dbhz = 50}])")
          .by_sound_bound;
  EXPECT_GT(with, without - 0.1);
}

double available_alone_with(const std::string& system) {
  return run("duration_s = 45\nsystems = ['" + system +
                 "']\nvenue = [{devices = 6, cn0_dbhz = [40, 45], churn_per_min = 0}]",
             true)
      .available.value();
}

TEST(Open, StrongDevicesFixWithGalileoAlone) {
  const double available = available_alone_with("E");
  testing::expect_failure("available", [&] { EXPECT_GT(available, 0.95); });
}

TEST(Open, StrongDevicesFixWithBeidouAlone) {
  const double available = available_alone_with("C");
  testing::expect_failure("available", [&] { EXPECT_GT(available, 0.95); });
}

}  // namespace
}  // namespace canopy::device
