// The cost of the correlator's jobs. The argument picks the instruction set: 0 is the best that the CPU has.
#include <benchmark/benchmark.h>
#include <hwy/targets.h>

#include "dsp/sample_correlator.h"
#include "kernels/kernel_case.h"
#include "synthetic_pilot.h"

namespace canopy::synthetic {
namespace {

constexpr int kSatellites = 12;
constexpr int kWide = 2 * hal::kSamplesPerMs;
constexpr int kBlocks = 43;

// A second of signal that repeats for ever, so that each frame is new to the correlator. With many `copies`
// it comes from far memory, as a front end's does.
class Loop final : public hal::SampleSource {
 public:
  Loop(const Wave& wave, int frame_size, int copies = 1) : frame_size_(frame_size) {
    Recording recording(wave, frame_size);
    for (int index = 0; index < 1000 * copies; ++index) {
      const std::span<const hal::Sample> frame = recording.frame(index % 1000);
      samples_.insert(samples_.end(), frame.begin(), frame.end());
    }
  }
  int samples_per_frame() const override { return frame_size_; }
  std::int64_t end_frame() override { return std::int64_t{1} << 40; }
  std::span<const hal::Sample> frame(std::int64_t index) override {
    return std::span(samples_).subspan(index * frame_size_ % samples_.size(), frame_size_);
  }

 private:
  int frame_size_;
  std::vector<hal::Sample> samples_;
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

hal::Replica pilot_of(int k, std::int64_t ms) {
  return {1 + k, ms * hal::kSamplesPerMs,  1234.5 * k + 1023.0 * (ms % 50), 411.0 * (k - 9),
          0.1,   gnss::kSystems[1 + k % 2]};
}

struct Load {
  int frame_size = hal::kSamplesPerMs;
  int gps = kSatellites;
  int pilots = 0;
  bool jammed = false;
  int copies = 1;
  double offset_hz = 0;  // of the oscillator
};

// As the device calls it: about four blocks of each satellite in a step.
void epoch(benchmark::State& state, Load load) {
  choose_instructions(state);
  Wave wave = noise(1000 * load.frame_size, 1);
  if (load.jammed) add_tone(wave, 20, 123456);
  Loop source(wave, load.frame_size, load.copies);
  dsp::SampleCorrelator correlator(source, random_book());
  std::vector<hal::Replica> replicas;
  std::vector<hal::BlockGrid> grids(4 * (load.gps + load.pilots));
  std::int64_t second = 0;
  while (state.KeepRunning()) {
    for (int first = 0; first < kBlocks; first += 4) {
      replicas.clear();
      for (int block = first; block < std::min(first + 4, kBlocks); ++block) {
        for (int k = 0; k < load.pilots; ++k) replicas.push_back(pilot_of(k, 1000 * second + 20 * block));
        for (int prn = 1; prn <= load.gps; ++prn)
          replicas.push_back(replica_of(prn, 1000 * second + 20 * block));
      }
      for (hal::Replica& replica : replicas) replica.doppler_hz += load.offset_hz;
      correlator.end_sample();
      correlator.correlate(replicas, grids);
    }
    ++second;
  }
}
BENCHMARK_CAPTURE(epoch, gps, Load{})->DenseRange(0, 3)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(epoch, gps_jammed, Load{.jammed = true})->Arg(0)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(epoch, gps_from_2600_ksps, Load{2600})->Arg(0)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(epoch, pilots, Load{kWide, 0, 18})->DenseRange(0, 2)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(epoch, three, Load{kWide, 10, 18})->DenseRange(0, 2)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(epoch, three_cold, Load{kWide, 10, 18, false, 30})->Arg(0)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(epoch, three_mistuned, Load{kWide, 10, 18, false, 1, 40e3})
    ->Arg(0)
    ->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(epoch, few_cold, Load{kWide, 0, 9, false, 30})->Arg(0)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(epoch, three_narrow, Load{hal::kSamplesPerMs, 10, 18})
    ->DenseRange(0, 2)
    ->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(epoch, three_jammed, Load{kWide, 10, 18, true})->Arg(0)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(epoch, three_from_4000_ksps, Load{4000, 10, 18})->Arg(0)->Unit(benchmark::kMillisecond);

// Each kernel by itself, on data in the cache.
void kernel_alone(benchmark::State& state, const Kernel& kernel) {
  choose_instructions(state);
  const std::unique_ptr<KernelCase> one = kernel.make();
  while (state.KeepRunning()) one->run();
}
[[maybe_unused]] const bool kHasKernels = [] {
  for (const Kernel& kernel : all_kernels())
    benchmark::RegisterBenchmark(("kernel/" + kernel.name).c_str(), kernel_alone, kernel)->DenseRange(0, 2);
  return true;
}();

// One block of each of 18 pilots, at 256 whole milliseconds.
void shifts(benchmark::State& state) {
  constexpr int kPilots = 18;
  constexpr int kShifts = 256;
  choose_instructions(state);
  Loop source(noise(1000 * kWide, 1), kWide);
  dsp::SampleCorrelator correlator(source, random_book());
  correlator.end_sample();
  std::array<hal::Replica, kPilots> pilots;
  std::vector<std::complex<float>> prompts(kPilots * kShifts);
  std::array<float, kPilots> fills{};
  for (std::int64_t ms = 0; state.KeepRunning(); ms += 20) {
    for (int k = 0; k < kPilots; ++k) pilots[k] = pilot_of(k, ms);
    correlator.correlate_shifts(pilots, kShifts, prompts, fills);
  }
}
BENCHMARK(shifts)->DenseRange(0, 2)->Unit(benchmark::kMicrosecond);

// One block of a BeiDou pilot, at every code phase of 42 ms.
void scan_pilot(benchmark::State& state) {
  choose_instructions(state);
  Loop source(noise(1000 * kWide, 1), kWide);
  dsp::SampleCorrelator correlator(source);
  correlator.end_sample();
  std::vector<hal::LagProfile> sums(42);
  for (std::int64_t ms = 0; state.KeepRunning(); ms += 20) {
    const hal::Replica pilot = pilot_of(1, ms);
    correlator.scan_shifts({&pilot, 1}, sums);
  }
}
BENCHMARK(scan_pilot)->DenseRange(0, 2)->Unit(benchmark::kMillisecond);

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

// As a cold search calls it: six blocks at a time, at so many carriers whole kilohertz apart.
void scan_comb(benchmark::State& state) {
  choose_instructions(state);
  Loop source(noise(1000 * hal::kSamplesPerMs, 1), hal::kSamplesPerMs);
  dsp::SampleCorrelator correlator(source);
  correlator.end_sample();
  std::vector<hal::LagProfile> profiles(state.range(1));
  std::array<hal::Replica, 6> replicas;
  for (std::int64_t count = 0; state.KeepRunningBatch(std::ssize(replicas) * state.range(1)); ++count) {
    for (int block = 0; hal::Replica & replica : replicas)
      replica = replica_of(1 + count % kSatellites, (count / 120 * 6 + block++) * 20);
    for (hal::LagProfile& profile : profiles) {
      correlator.scan(replicas, profile);
      for (hal::Replica& replica : replicas) replica.doppler_hz += 1000;
    }
  }
}
BENCHMARK(scan_comb)->ArgsProduct({{0, 2, 3}, {1, 4, 9}})->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace canopy::synthetic
