// One satellite's replicas in a search, which are correlated as their samples arrive.
#pragma once

#include <span>
#include <vector>

#include "hal/correlator.h"

namespace canopy::device {

class ReplicaQueue {
 public:
  // Replicas must be added in order of time. Returns the stored copy.
  hal::Replica& add(const hal::Replica& replica) { return replicas_.emplace_back(replica); }

  // The replicas that no earlier call has taken, and whose whole blocks lie before `end_sample`.
  std::span<const hal::Replica> take_ready(std::int64_t end_sample) {
    const std::size_t from = taken_;
    while (!is_done() && replicas_[taken_].first_sample + hal::kSamplesPerBlock <= end_sample) ++taken_;
    return std::span(replicas_).subspan(from, taken_ - from);
  }

  std::size_t taken() const { return taken_; }
  bool is_done() const { return taken_ == replicas_.size(); }

 private:
  std::vector<hal::Replica> replicas_;
  std::size_t taken_ = 0;
};

// For each queue, the grids of its replicas that are ready. All go in one call and in order of time, so that
// the correlator filters each millisecond once.
std::vector<std::vector<hal::BlockGrid>> correlate_ready(std::span<ReplicaQueue* const> queues,
                                                         hal::Correlator& correlator);

}  // namespace canopy::device
