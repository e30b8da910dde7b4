// One epoch of coherent fusion at one device, by the number of sheets that it heard.
#include <benchmark/benchmark.h>

#include "coherent/crowd.h"

namespace canopy::coherent {
namespace {

void epoch(benchmark::State& state) {
  constexpr std::size_t kEpochs = 32;
  Crowd crowd(1);
  std::vector<std::pair<std::vector<Sheet>, std::vector<Series>>> epochs(kEpochs);
  for (auto& [sheets, own] : epochs) {
    crowd.next_epoch();
    sheets = crowd.sheets(static_cast<int>(state.range(0)));
    own = crowd.device();
  }
  std::size_t count = 0;
  while (state.KeepRunning()) {
    const auto& [sheets, own] = epochs[count++ % kEpochs];
    benchmark::DoNotOptimize(integrate(own, 1.2, pool_bits(sheets, kPrns)));
  }
}
BENCHMARK(epoch)->Arg(10)->Arg(36)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace canopy::coherent
