#include "daemon/stream_correlator.h"

namespace canopy::daemon {

void StreamCorrelator::correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids) {
  correlator_.correlate(replicas, grids);
  if (source_.take_overrun()) std::ranges::fill(grids, hal::BlockGrid{});
}

void StreamCorrelator::scan(std::span<const hal::Replica> replicas, hal::LagProfile& sum) {
  const hal::LagProfile before = sum;
  correlator_.scan(replicas, sum);
  if (source_.take_overrun()) sum = before;
}

}  // namespace canopy::daemon
