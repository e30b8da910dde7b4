// Checking and reporting an audited run's folder: 90 s of so many venues of 20 to 60 devices.

#include <benchmark/benchmark.h>

#include "check/folder.h"
#include "report/report.h"
#include "support/made_run.h"
#include "support/scratch.h"

namespace canopy {
namespace {

void write_venues(const std::filesystem::path& folder, int venues) {
  for (int k = 0; k < venues; ++k) {
    testing::MadeRun(90)
        .add_venue(fmt::format("block.{}", k), 1 + 100 * k, 20 + (20 + 17 * k) % 41)
        .write(folder);
  }
}

void check_folder(benchmark::State& state) {
  const testing::Scratch scratch;
  write_venues(scratch.path(), static_cast<int>(state.range(0)));
  for ([[maybe_unused]] auto pass : state) {
    if (check::check_folder(scratch.path()).tally.good.value() != 1) state.SkipWithError("wrong figures");
  }
}
BENCHMARK(check_folder)->Arg(1)->Arg(25)->Unit(benchmark::kMillisecond)->MeasureProcessCPUTime();

void make_page(benchmark::State& state) {
  const testing::Scratch scratch;
  write_venues(scratch.path(), static_cast<int>(state.range(0)));
  for ([[maybe_unused]] auto pass : state) {
    state.counters["bytes"] = static_cast<double>(report::make_page({&scratch.path(), 1}, {}).size());
  }
}
BENCHMARK(make_page)->Arg(1)->Arg(25)->Unit(benchmark::kMillisecond)->MeasureProcessCPUTime();

}  // namespace
}  // namespace canopy
