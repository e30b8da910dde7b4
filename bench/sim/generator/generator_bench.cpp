// The cost of one second of one device's signal.
#include <benchmark/benchmark.h>
#include <hwy/targets.h>

#include "generator/correlator/simulated_correlator.h"
#include "support.h"

namespace canopy::generator {
namespace {

constexpr int kSlotsPerSecond = 1000 / kMsPerSlot;
constexpr int kSeconds = 100;
constexpr int kSharedBlocks = 43;
const std::string kStrong = always("strong_satellite", "satellites = 3\ncn0_dbhz = 45");
const std::string kJammed = always("jammer", "jn_db = 10\noffset_hz = 3000");
const std::string kOpenSky = "cn0_dbhz = [40, 45]";

// With twelve satellites in view of GPS alone, or 28 of all systems.
world::Scenario full_sky(const std::string& keys, bool all_systems = false) {
  world::Scenario scenario = all_systems ? venue(1, keys, kAllSystems) : venue(1, keys);
  while (world::World(scenario).sky(0).satellites().size() != (all_systems ? 28 : 12))
    scenario.start_unix_s += 600;
  return scenario;
}

// The argument picks the instruction set: 0 is the best that the CPU has.
void samples(benchmark::State& state, const std::string& keys, bool all_systems = false,
             double alias_share = kAliasShare) {
  const std::vector<std::int64_t> targets = hwy::SupportedAndGeneratedTargets();
  const std::int64_t target = targets[std::min<std::size_t>(state.range(0), targets.size() - 1)];
  hwy::SetSupportedTargetsForTest(target);
  state.SetLabel(hwy::TargetName(target));
  const world::World world(full_sky(keys, all_systems));
  IqGenerator generator(world, 1, alias_share);
  std::vector<hal::Sample> frame(generator.samples_per_frame());
  int second = 0;
  for ([[maybe_unused]] auto _ : state) {
    const std::int64_t first = slot_at(world.device(1), second++ % kSeconds) * kMsPerSlot;
    for (int ms = 0; ms < 1000; ++ms) benchmark::DoNotOptimize(generator.fill(first + ms, frame));
  }
  state.counters["satellites"] = static_cast<double>(world.sky(0).satellites().size());
  hwy::SetSupportedTargetsForTest(0);
}

// For each slot of the run, a replica of each satellite.
std::vector<std::vector<hal::Replica>> matched_replicas(const world::World& world) {
  WorldChannel channel(world, 1);
  std::vector<std::vector<hal::Replica>> replicas(kSeconds * kSlotsPerSecond);
  std::int64_t index = slot_at(world.device(1), 0);
  Slot slot;
  for (std::vector<hal::Replica>& each : replicas) {
    channel.describe(index, slot);
    for (const Arrival& arrival : slot.arrivals) each.push_back(matched_replica(arrival, index));
    ++index;
  }
  return replicas;
}

LocalNs after(const hal::Replica& replica) {
  return hal::time_of_sample(replica.first_sample) + 50 * kNsPerMs;
}

void correlations(benchmark::State& state, const std::string& keys, bool all_systems = false) {
  const world::World world(full_sky(keys, all_systems));
  const auto replicas = matched_replicas(world);
  SimulatedCorrelator correlator(world, 1);
  std::vector<hal::BlockGrid> grids(gnss::kSatelliteIndices);
  int second = 0;
  for ([[maybe_unused]] auto _ : state) {
    for (const auto& each :
         std::span(replicas).subspan(second++ % kSeconds * kSlotsPerSecond, kSharedBlocks)) {
      correlator.set_now(after(each.front()));
      correlator.correlate(each, grids);
    }
  }
}

// One satellite at one Doppler shift, over as many blocks as the argument says.
void scan(benchmark::State& state, const std::string& keys) {
  const world::World world(full_sky(keys));
  const auto all = matched_replicas(world);
  std::vector<hal::Replica> replicas(state.range(0));
  for (std::size_t block = 0; block < replicas.size(); ++block) replicas[block] = all[block].front();
  SimulatedCorrelator correlator(world, 1);
  correlator.set_now(after(replicas.back()));
  hal::LagProfile sum{};
  for ([[maybe_unused]] auto _ : state) correlator.scan(replicas, sum);
}

BENCHMARK_CAPTURE(samples, indoors, "")->DenseRange(0, 2)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(samples, jammed, kJammed)->Arg(0)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(samples, open_sky, kOpenSky)->Arg(0)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(samples, three_systems, "", true)->DenseRange(0, 2)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(samples, three_systems_every_sample, "", true, 0)->Arg(0)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(samples, three_systems_open_sky, kOpenSky, true)->Arg(0)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(correlations, three_systems, "", true)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(correlations, indoors, "")->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(correlations, strong, kStrong)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(correlations, jammed, kJammed)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(correlations, open_sky, kOpenSky)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(scan, indoors, "")->Arg(1)->Arg(10)->Unit(benchmark::kMicrosecond);
BENCHMARK_CAPTURE(scan, strong, kStrong)->Arg(10)->Unit(benchmark::kMicrosecond);
BENCHMARK_CAPTURE(scan, jammed, kJammed)->Arg(10)->Unit(benchmark::kMicrosecond);
BENCHMARK_CAPTURE(scan, open_sky, kOpenSky)->Arg(10)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace canopy::generator
