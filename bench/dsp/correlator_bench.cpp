// The cost of the correlator's jobs. The argument picks the instruction set: 0 is the best that the CPU has.
#include <benchmark/benchmark.h>
#include <hwy/targets.h>

#include "dsp/sample_correlator.h"
#include "synthetic.h"

namespace canopy::synthetic {
namespace {

constexpr int kSatellites = 12;
constexpr int kBlocks = 43;

// A second of signal that repeats for ever, so that each frame is new to the correlator.
class Loop final : public hal::SampleSource {
 public:
  Loop(const Wave& wave, int frame_size) : recording_(wave, frame_size) {}
  int samples_per_frame() const override { return recording_.samples_per_frame(); }
  std::int64_t end_frame() override { return std::int64_t{1} << 40; }
  std::span<const hal::Sample> frame(std::int64_t index) override { return recording_.frame(index % 1000); }

 private:
  Recording recording_;
};

void choose_instructions(benchmark::State& state) {
  hwy::SetSupportedTargetsForTest(0);
  const std::vector<std::int64_t> targets = hwy::SupportedAndGeneratedTargets();
  const std::int64_t target = targets[std::min<std::size_t>(state.range(0), targets.size() - 1)];
  hwy::SetSupportedTargetsForTest(target);
  state.SetLabel(hwy::TargetName(target));
}

hal::Replica replica_of(int prn, std::int64_t ms) {
  return {prn, ms * hal::kSamplesPerMs + 3001 * prn, 71.3 * prn, 811.0 * (prn - 6), 0.1};
}

// As the device calls it: about four blocks of each satellite in a step.
void epoch(benchmark::State& state, int frame_size, bool jammed) {
  choose_instructions(state);
  Wave wave = noise(1000 * frame_size, 1);
  if (jammed) add_tone(wave, 20, 123456);
  Loop source(wave, frame_size);
  dsp::SampleCorrelator correlator(source);
  std::vector<hal::Replica> replicas;
  std::vector<hal::BlockGrid> grids(4 * kSatellites);
  std::int64_t second = 0;
  while (state.KeepRunning()) {
    for (int first = 0; first < kBlocks; first += 4) {
      replicas.clear();
      for (int prn = 1; prn <= kSatellites; ++prn) {
        for (int block = first; block < std::min(first + 4, kBlocks); ++block) {
          replicas.push_back(replica_of(prn, 1000 * second + 20 * block));
        }
      }
      correlator.end_sample();
      correlator.correlate(replicas, grids);
    }
    ++second;
  }
}
BENCHMARK_CAPTURE(epoch, clear, 2048, false)->DenseRange(0, 3)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(epoch, jammed, 2048, true)->Arg(0)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(epoch, from_2600_ksps, 2600, false)->Arg(0)->Unit(benchmark::kMillisecond);

void scan_block(benchmark::State& state) {
  choose_instructions(state);
  Loop source(noise(1000 * hal::kSamplesPerMs, 1), hal::kSamplesPerMs);
  dsp::SampleCorrelator correlator(source);
  correlator.end_sample();
  hal::LagProfile profile{};
  std::int64_t count = 0;
  while (state.KeepRunning()) {
    const hal::Replica replica = replica_of(1 + count % kSatellites, count / 24 * 20);
    correlator.scan({&replica, 1}, profile);
    ++count;
  }
}
BENCHMARK(scan_block)->DenseRange(0, 3)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace canopy::synthetic
