// A fault that has ended must stop costing good fixes.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "check/verdict.h"
#include "sweep/checked_run.h"

namespace canopy::simulation {
namespace {

double recovery_s(const std::string& event) {
  const world::World world(
      world::parse_scenario("duration_s = 58\nstart = 2024-10-19T02:17:46Z\nvenue = [{devices = 40}]\nevent "
                            "= [{at_s = 36, for_s = 8, " +
                            event + "}]"));
  const check::Verdict verdict =
      check::conclude(sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator}));
  EXPECT_TRUE(verdict.passed());
  return verdict.events.front().recovery_s;
}

TEST(Recovery, ASatelliteThatWasStrongIsNotTakenForALossOfPower) {
  EXPECT_LE(recovery_s(R"(kind = "strong_satellite", cn0_dbhz = 44)"), 3);
}

TEST(Recovery, RestartedDevicesAreBelievedOnceTheirPeersSurroundThem) {
  EXPECT_LE(recovery_s(R"(kind = "kill", share = 0.4)"), 3);
}

constexpr int kFaultsFromS = 12;
constexpr int kCalmFromS = 32;
constexpr int kJudgedFromS = kCalmFromS + 15;

std::string random_faults(int seed) {
  std::array kinds{"'kill'",
                   "'kill', disk = 'torn'",
                   "'kill', disk = 'empty'",
                   "'pause'",
                   "'partition'",
                   "'partition', one_way = true",
                   "'isolate'",
                   "'link', loss = 0.8",
                   "'link', kbit_s = 30",
                   "'disk', sync_ms = 1500",
                   "'disk', full = true",
                   "'fade', db = 99",
                   "'sample_gap', gap_ms = 200",
                   "'slow_cpu', factor = 60"};
  std::mt19937_64 random(seed);
  std::ranges::shuffle(kinds, random);
  const auto draw = [&](int least, int most) { return std::uniform_int_distribution(least, most)(random); };
  std::string events;
  for (const char* kind : std::span(kinds).first(5)) {
    const int at_s = draw(kFaultsFromS, kCalmFromS - 4);
    const int for_s = draw(1, kCalmFromS - at_s);
    events +=
        fmt::format("{{at_s = {}, for_s = {}, share = 0.{}, kind = {}}},\n", at_s, for_s, draw(2, 9), kind);
  }
  return events;
}

struct Served {
  int fixes = 0;
  int most_peers = 0;
};

std::map<DeviceId, Served> served_after(int seed, const std::string& events) {
  const world::World world(world::parse_scenario(fmt::format(
      "seed = {}\nduration_s = {}\nlink = {{multicast = {}}}\n"
      "venue = [{{devices = 12, radius_m = 60, cn0_dbhz = [22, 28], churn_per_min = 0}}]\nevent = [{}]",
      seed, kJudgedFromS + 10, seed % 2 == 0, events)));
  std::map<DeviceId, Served> served;
  const auto observe = [&](DeviceId id, const check::Seconds& seconds) {
    for (const auto& [epoch, second] : seconds) {
      if (second.age_s < kJudgedFromS) continue;
      served[id].fixes += second.fix ? 1 : 0;
      served[id].most_peers = std::max(served[id].most_peers, second.peers);
    }
  };
  sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator}, observe);
  return served;
}

// Expects the fixes of a run without the faults, and counts the devices that lack its peers.
int short_of_peers(int seed) {
  const std::string events = random_faults(seed);
  SCOPED_TRACE(events);
  std::map<DeviceId, Served> struck = served_after(seed, events);
  EXPECT_EQ(struck.size(), 12);
  int count = 0;
  for (const auto& [id, calm] : served_after(seed, "")) {
    EXPECT_GT(calm.fixes, 0) << id;
    EXPECT_GE(struck[id].fixes, calm.fixes) << id;
    count += struck[id].most_peers < calm.most_peers ? 1 : 0;
  }
  return count;
}

// --gtest_random_seed=N draws other faults.
TEST(RandomFaults, LeaveEachDeviceTheFixesAndPeersOfARunWithoutThem) {
  EXPECT_EQ(short_of_peers(2 + GTEST_FLAG_GET(random_seed)), 0);
}

// This seed draws a slow processor. A device that went on answering early would miss the latest grids.
TEST(RandomFaults, ALackOfCpuCostsNoPeerOnceItIsOver) { EXPECT_EQ(short_of_peers(1), 0); }

}  // namespace
}  // namespace canopy::simulation
