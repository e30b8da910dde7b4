// What the world costs apart from the signal: building it, and serving one device for one second.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include "world/hardware/sensor_feed.h"
#include "world/truth.h"

namespace canopy::world {
namespace {

constexpr int kPollsPerSecond = 20;
constexpr int kDatagramsPerSecond = 60;  // each way
constexpr std::size_t kDatagramBytes = 250;

Scenario metro(std::int64_t devices, std::int64_t copies) {
  return parse_scenario(
      fmt::format("duration_s = 150\n[[venue]]\ndevices = {}\ncopies = {}\n", devices, copies));
}

// Every machine pays this once, whatever its share.
void build_world(benchmark::State& state) {
  const Scenario scenario = metro(40, state.range(0));
  while (state.KeepRunning()) benchmark::DoNotOptimize(World(scenario).device_count());
}
BENCHMARK(build_world)->ArgName("venues")->Arg(1)->Arg(1000)->Unit(benchmark::kMillisecond);

// A machine pays this once for each venue in which it has a device.
void build_sky(benchmark::State& state) {
  const World world(metro(40, 1));
  while (state.KeepRunning()) {
    const Sky sky(world.scenario(), world.flown_navigation(), world.gps_time(0), world.population().sites[0]);
    benchmark::DoNotOptimize(sky.satellites().size());
  }
}
BENCHMARK(build_sky)->Unit(benchmark::kMillisecond);

void serve_one_second(const World& world, LinkEnd& link, SensorFeed& feed, int second) {
  const auto peer = [&](int turn) { return 2 + turn % (world.population().sites[0].end_member - 1); };
  for (int poll = 0; poll < kPollsPerSecond; ++poll) {
    const double time_s = second + static_cast<double>(poll) / kPollsPerSecond;
    benchmark::DoNotOptimize(feed.poll(time_s));
    if (poll < 8) feed.request_ranging(peer(second + poll), time_s);
  }
  for (int turn = 0; turn < kDatagramsPerSecond; ++turn) {
    benchmark::DoNotOptimize(link.send(peer(turn), kDatagramBytes, second + 0.96));
    link.count_addressed(kDatagramBytes, second + 0.96);
    benchmark::DoNotOptimize(link.admit(kDatagramBytes, second + 0.99));
  }
  benchmark::DoNotOptimize(truth_at(world, 1, second, link.link_bytes(second)));
}

// Sensors, neighbour lists, ranging, links and the truth line.
void device_second(benchmark::State& state) {
  Scenario scenario = metro(state.range(0), state.range(1));
  scenario.venues[0].churn_per_min = 0;
  const World world(scenario);
  const auto seconds = static_cast<int>(scenario.duration_s);
  while (state.KeepRunningBatch(seconds)) {
    LinkEnd link(world, 1);
    SensorFeed feed(world, 1, link);
    for (int second = 0; second < seconds; ++second) serve_one_second(world, link, feed, second);
  }
}
BENCHMARK(device_second)
    ->ArgNames({"devices", "venues"})
    ->Args({40, 1})
    ->Args({40, 1000})
    ->Args({600, 1})
    ->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace canopy::world
