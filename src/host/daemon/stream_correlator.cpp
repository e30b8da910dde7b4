#include "daemon/stream_correlator.h"

#include "snapshot/if_check.h"

namespace canopy::daemon {

StreamCorrelator::StreamCorrelator(frontend::Receiver& source, const gnss::CodeBook& codes, bool checks_if)
    : source_(source),
      correlator_(checks_if ? std::make_unique<snapshot::IfCheckingCorrelator>(source, codes)
                            : std::make_unique<dsp::SampleCorrelator>(source, codes)) {}

void StreamCorrelator::correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) {
  correlator_->correlate(replicas, grids);
  if (source_.take_overrun()) std::ranges::fill(grids, hal::BlockGrid{});
}

void StreamCorrelator::correlate_shifts(std::span<const hal::Replica> pilots, int shifts,
                                        std::span<std::complex<float>> prompts, std::span<float> fills) {
  correlator_->correlate_shifts(pilots, shifts, prompts, fills);
  if (!source_.take_overrun()) return;
  std::ranges::fill(prompts, 0);
  std::ranges::fill(fills, 0);
}

// An overrun is so rare that it may take the earlier blocks along. A copy of them would cost 3% of each scan.
void StreamCorrelator::scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) {
  correlator_->scan(replicas, sum);
  if (source_.take_overrun()) sum = {};
}

void StreamCorrelator::scan_shifts(std::span<const hal::Replica> pilots, std::span<hal::LagProfile> sums) {
  const std::vector<hal::LagProfile> before(sums.begin(), sums.end());
  correlator_->scan_shifts(pilots, sums);
  if (source_.take_overrun()) std::ranges::copy(before, sums.begin());
}

}  // namespace canopy::daemon
