#include "steering/glance.h"

#include <algorithm>

namespace canopy::device {
namespace {

// Noise passes this at some tap in one glance of twenty, which costs a window. A signal of 17 dB-Hz has 8.
constexpr float kLeastSigmas = 2.5;

}  // namespace

Glance::Glance(const Reference& reference, const Sky& sky, double from_s) : from_s_(from_s) {
  for (const Satellite& satellite : sky) {
    if (satellite.id.system != gnss::System::kGps) continue;
    for (const BitBlock& block : bit_blocks(satellite, reference, from_s, from_s + kLengthS))
      replicas_.push_back(block.replica);
  }
  std::ranges::stable_sort(replicas_, {}, &hal::Replica::first_sample);
}

// A clock that has drifted moves all the peaks alike, so the best tap counts.
std::optional<bool> Glance::look(hal::Correlator& correlator) const {
  if (replicas_.empty()) return true;
  if (correlator.end_sample() < replicas_.back().first_sample + hal::kSamplesPerBlock) return std::nullopt;
  std::vector<hal::BlockGrid> grids(replicas_.size());
  correlator.correlate(replicas_, grids);
  std::array<float, hal::kTaps> powers{};
  float blocks = 0;
  for (const hal::BlockGrid& grid : grids) {
    for (const float fill : grid.fill) blocks += fill / hal::kQuarters;
    for (int tap = 0; tap < hal::kTaps; ++tap) {
      std::complex<float> sum;
      for (const auto& quarter : grid.cells) sum += quarter[tap];
      powers[tap] += std::norm(sum) / hal::kQuarters;
    }
  }
  return std::ranges::max(powers) - blocks > kLeastSigmas * std::sqrt(blocks);
}

}  // namespace canopy::device
