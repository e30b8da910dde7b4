#include "acquisition/profile_scan.h"

#include <algorithm>

namespace canopy::device {

ProfileScan::ProfileScan(const Reference& reference, const Sky& sky, double from_s, double to_s) {
  for (const Satellite& satellite : sky) {
    Lane& lane = lanes_.emplace_back();
    for (const BitBlock& block : bit_blocks(satellite, reference, from_s, to_s))
      lane.replicas.push_back(block.replica);
  }
}

void ProfileScan::advance(hal::Correlator& correlator, std::vector<hal::LagProfile>& profiles) {
  const std::int64_t last_start = correlator.end_sample() - hal::kSamplesPerBlock;
  for (std::size_t s = 0; s < lanes_.size(); ++s) {
    Lane& lane = lanes_[s];
    const std::size_t from = lane.done;
    while (lane.done < lane.replicas.size() && lane.replicas[lane.done].first_sample <= last_start)
      ++lane.done;
    if (lane.done == from) continue;
    profiles.resize(lanes_.size());
    correlator.scan(std::span(lane.replicas).subspan(from, lane.done - from), profiles[s]);
  }
}

bool ProfileScan::is_done() const {
  return std::ranges::all_of(lanes_, [](const Lane& lane) { return lane.done == lane.replicas.size(); });
}

}  // namespace canopy::device
