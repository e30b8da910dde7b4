#include "acquisition/pilot_scan.h"

namespace canopy::device {

Sky highest_satellites(Sky sky) {
  constexpr std::size_t kSatellites = 8;
  std::ranges::sort(sky, std::greater{}, [](const Satellite& satellite) { return satellite.direction.z(); });
  sky.resize(std::min(sky.size(), kSatellites));
  return sky;
}

void PilotScan::request(std::size_t index, const Satellite& satellite, const Reference& reference,
                        double from_s, int blocks) {
  waiting_[index].clear();
  for (const BitBlock& block :
       bit_blocks(satellite, reference, from_s, from_s + (blocks + 0.5) * gnss::kBitS))
    waiting_[index].push_back(block.replica);
}

bool PilotScan::advance(hal::Correlator& correlator) {
  const std::int64_t last_start = correlator.end_sample() - hal::kSamplesPerBlock;
  for (std::size_t s = 0; s < waiting_.size(); ++s) {
    if (waiting_[s].empty() || waiting_[s].back().first_sample > last_start) continue;
    correlator.scan_shifts(waiting_[s], profiles_[s]);
    waiting_[s].clear();
  }
  return std::ranges::all_of(waiting_, &std::vector<hal::Replica>::empty);
}

std::vector<hal::LagProfile> PilotScan::at(int shift) const {
  std::vector<hal::LagProfile> result;
  for (const std::vector<hal::LagProfile>& profiles : profiles_) result.push_back(profiles[shift]);
  return result;
}

std::vector<hal::LagProfile> PilotScan::highest() const {
  using Lags = Eigen::Array<float, hal::kSamplesPerMs, 1>;
  std::vector<hal::LagProfile> result = at(0);
  for (std::size_t s = 0; s < result.size(); ++s) {
    auto lags = Lags::Map(result[s].data());
    for (const hal::LagProfile& profile : profiles_[s]) lags = lags.max(Lags::Map(profile.data()));
    lags -= lags.mean();
  }
  return result;
}

}  // namespace canopy::device
