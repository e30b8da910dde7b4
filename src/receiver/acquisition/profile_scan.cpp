#include "acquisition/profile_scan.h"

#include <algorithm>

namespace canopy::device {

ProfileScan::ProfileScan(const Reference& reference, const Sky& sky, double from_s, double to_s) {
  for (const Satellite& satellite : sky) {
    ReplicaQueue& lane = lanes_.emplace_back();
    for (const BitBlock& block : bit_blocks(satellite, reference, from_s, to_s)) lane.add(block.replica);
  }
}

void ProfileScan::advance(hal::Correlator& correlator, std::vector<hal::LagProfile>& profiles) {
  const std::int64_t end_sample = correlator.end_sample();
  for (std::size_t s = 0; s < lanes_.size(); ++s) advance_satellite(s, end_sample, correlator, profiles);
}

void ProfileScan::advance_satellite(std::size_t satellite, std::int64_t end_sample,
                                    hal::Correlator& correlator, std::vector<hal::LagProfile>& profiles) {
  const std::span<const hal::Replica> ready = lanes_[satellite].take_ready(end_sample);
  if (ready.empty()) return;
  profiles.resize(lanes_.size());
  correlator.scan(ready, profiles[satellite]);
}

bool ProfileScan::is_done() const { return std::ranges::all_of(lanes_, &ReplicaQueue::is_done); }

}  // namespace canopy::device
