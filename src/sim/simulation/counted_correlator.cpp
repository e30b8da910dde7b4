#include "simulation/counted_correlator.h"

#include <algorithm>

#include "base/work.h"
#include "hal/shared_spectrum.h"

namespace canopy::simulation {
namespace {

// For one block of one satellite, with its share of the samples' conditioning and of the reading of its
// result. They are about twice what dsp_bench measures, because a daemon's caches are cold.
constexpr double kBlockUs = 5.5;
constexpr double kWideBlockUs = 3.0;  // all satellites share one pass
constexpr double kScanUs = 7;
constexpr double kSharedScanUs = 3;  // of a block whose spectrum the last scan has made
// The same for each shift of a pilot's code.
constexpr double kShiftUs = 0.08;
constexpr double kScanShiftUs = 70;

}  // namespace

void CountedCorrelator::begin(double each_us, std::size_t items) {
  catch_up_();
  work::count_us(weight_ * each_us, items);
}

std::int64_t CountedCorrelator::end_sample() {
  catch_up_();
  spectra_.clear();
  return inner_.end_sample();
}

void CountedCorrelator::correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) {
  begin(capabilities().band == hal::Band::kWide ? kWideBlockUs : kBlockUs, replicas.size());
  inner_.correlate(replicas, grids);
}

void CountedCorrelator::correlate_shifts(std::span<const hal::Replica> pilots, int shifts,
                                         std::span<std::complex<float>> prompts, std::span<float> fills) {
  begin(kBlockUs + kShiftUs * shifts, pilots.size());
  inner_.correlate_shifts(pilots, shifts, prompts, fills);
}

void CountedCorrelator::scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) {
  const bool shares = !replicas.empty() && std::ranges::any_of(spectra_, [&](const hal::Replica& made) {
    return hal::bins_apart(made, replicas.front()).has_value();
  });
  if (!shares) spectra_.assign(replicas.begin(), replicas.end());
  begin(shares ? kSharedScanUs : kScanUs, replicas.size());
  inner_.scan(replicas, sum);
}

void CountedCorrelator::scan_shifts(std::span<const hal::Replica> pilots, std::span<hal::LagProfile> sums) {
  begin(kScanShiftUs, pilots.size() * sums.size());
  inner_.scan_shifts(pilots, sums);
}

}  // namespace canopy::simulation
