// The CPU time that one second of a recording costs, from its bytes to the core's frames.
#include <benchmark/benchmark.h>

#include <algorithm>
#include <random>

#include "recording/reader.h"

namespace canopy::recording {
namespace {

void read_second(benchmark::State& state, const char* type, double rate_hz, double if_hz) {
  Description description;
  description.format = {parse_sample_type(type), rate_hz, if_hz, false};
  Bytes bytes(static_cast<std::size_t>(rate_hz) * description.format.type.bits_per_sample() / 8);
  std::minstd_rand random(1);
  // Bytes in this range are also ordinary floats.
  std::ranges::generate(bytes, [&] { return 0x3c + random() % 8; });
  std::vector<hal::Sample> frame(hal::samples_per_ms(description.format.band()));
  while (state.KeepRunning()) {
    Reader reader(
        description, bytes, [](const std::string&) {}, description.format.band());
    while (reader.read_frame(frame)) benchmark::DoNotOptimize(frame.data());
  }
}

BENCHMARK_CAPTURE(read_second, cu8_2048k, "cu8", 2.048e6, 0)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(read_second, ci8_4096k, "ci8", 4.096e6, 0)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(read_second, ci8_4000k, "ci8", 4e6, 0)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(read_second, ci8_2600k, "ci8", 2.6e6, 0)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(read_second, cf32_4000k, "cf32", 4e6, 0)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(read_second, rs2_16368k, "rs2", 16.368e6, 4.092e6)->Unit(benchmark::kMillisecond);
BENCHMARK_CAPTURE(read_second, ci16_25000k, "ci16", 25e6, 420e3)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace canopy::recording
