// Whole devices at the daemon's default limits, which must find a signal far from where they were told.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "base/statistics.h"
#include "check/verdict.h"
#include "sweep/checked_run.h"

namespace canopy::device {
namespace {

// For each of `from_s` and each device, the seconds until the end of its next fix's window.
std::vector<double> waits_s(const std::vector<int>& from_s, const std::string& scenario) {
  const world::World world(world::parse_scenario(R"(
    assist = {follows = false, position_m = 3000, time_ms = 200, frequency_ppm = 2}
    clock = {carrier_offset_hz = [-1200, 1200]}
    )" + scenario));
  std::vector<double> waits;
  const auto add_waits = [&](DeviceId, const check::Seconds& seconds) {
    for (const int start_s : from_s) {
      const Epoch start = world.first_epoch() + start_s;
      const auto fix = std::ranges::find_if(
          seconds, [&](const auto& each) { return each.first >= start && each.second.fix; });
      waits.push_back(fix == seconds.end() ? INFINITY : static_cast<double>(fix->first + 1 - start));
    }
  };
  const check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator}, add_waits));
  EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
  return waits;
}

std::string tunnel(int at_s, int for_s, int speed_m_s) {
  return fmt::format(
      "{{kind = 'carry', at_s = {0}, for_s = {1}, speed_m_s = {2}}}, {{kind = 'fade', at_s = {0}, for_s = "
      "{1}, db = 99}},",
      at_s, for_s, speed_m_s);
}

constexpr const char* kStrongRider =
    "venue = [{devices = 1, cn0_dbhz = [35, 40], walking = 0, churn_per_min = 0}]\n";

TEST(WideSearch, ARiderHasAFixAtEveryStopOfALineOf18Km) {
  std::string events;
  std::vector<int> stops_s;
  for (int at_s = 12; at_s < 220; at_s += 36) {
    events += tunnel(at_s, 30, 100);
    stops_s.push_back(at_s + 30);
  }
  EXPECT_LE(std::ranges::max(
                waits_s(stops_s, fmt::format("duration_s = 228\n{}event = [{}]", kStrongRider, events))),
            3);
}

TEST(WideSearch, ARiderWhoRestartsFarFromItsAssistanceLooksAroundItsLastFix) {
  const std::string scenario = fmt::format(R"(duration_s = 206
    {}event = [{{kind = "carry", at_s = 12, for_s = 170, speed_m_s = 100}}, {} {{kind = "kill", at_s = 190, for_s = 3}}])",
                                           kStrongRider, tunnel(188, 10, 30));
  EXPECT_LE(waits_s({198}, scenario).front(), 5);
}

TEST(WideSearch, FaintRidersWithDistancesAloneHaveFixesWhileTheirTrainStillBrakes) {
  EXPECT_LE(median(waits_s({52}, R"(duration_s = 58
    ranging = {timestamps = false}
    venue = [{devices = 6, cn0_dbhz = [17, 22], radius_m = 25, churn_per_min = 0}]
    event = [{kind = "carry", at_s = 18, for_s = 25, speed_m_s = 20, accel_m_s2 = 1.2},
             {kind = "fade", at_s = 27, for_s = 25, db = 99}])")),
            3);
}

// The crowd has stopped taking windows by then, so only its glances can give a fix in the first second.
TEST(WideSearch, ACrowdThatWaitsInTurnsHasFixesAsSoonAsAShortFadeEnds) {
  EXPECT_EQ(median(waits_s({20}, R"(duration_s = 23
    venue = [{devices = 8, cn0_dbhz = [22, 26], radius_m = 25, churn_per_min = 0}]
    event = [{kind = "fade", at_s = 13, for_s = 7, db = 99}])")),
            1);
}

TEST(WideSearch, ACrowdFindsASignalThatNoSatelliteShowsAlone) {
  EXPECT_LE(median(waits_s({0},
                           "duration_s = 18\nvenue = [{devices = 16, cn0_dbhz = [13, 15], radius_m = 50, "
                           "churn_per_min = 0}]")),
            17);
}

TEST(WideSearch, ALoneDeviceAt20DbHzStartsIn20Seconds) {
  EXPECT_LE(std::ranges::max(waits_s({0}, R"(duration_s = 21
    venue = [{devices = 1, copies = 4, spacing_m = 5000, cn0_dbhz = [20, 20], churn_per_min = 0}])")),
            20);
}

}  // namespace
}  // namespace canopy::device
