#include "snapshot/search.h"

#include <algorithm>

namespace canopy::snapshot {
namespace {

// For all satellites together.
constexpr double kAcquireFalseAlarm = 1e-4;
// Bins this many to the inverse of a block's length lose 0.6 dB on average.
constexpr double kBinsPerLobe = 1.5;
// Codes leak into each other at least 21 dB down, in lines 1 kHz apart. Two such leaks may add up.
constexpr double kMostLeakDb = -17;
constexpr double kLeakReachHz = 80;

}  // namespace

std::optional<Measurement> search(Snapshot& snapshot, int prn, double centre_hz, double reach_hz,
                                  double false_alarm) {
  const int blocks = std::max(static_cast<int>(snapshot.samples() / hal::kSamplesPerBlock), 1);
  const double fill = std::min(static_cast<double>(snapshot.samples()) / hal::kSamplesPerBlock, 1.0);
  const double bin_hz = 1 / (kBinsPerLobe * fill * gnss::kBitS);
  const int reach = static_cast<int>(std::ceil(reach_hz / bin_hz));

  Signal best;
  float best_power = 0;
  std::vector<hal::Replica> replicas(blocks);
  for (int bin = -reach; bin <= reach; ++bin) {
    const Signal signal{prn, 0, centre_hz + bin * bin_hz};
    for (int block = 0; block < blocks; ++block)
      replicas[block] = signal.replica(block * hal::kSamplesPerBlock);
    hal::LagProfile profile{};
    snapshot.correlator().scan(replicas, profile);
    const auto* peak = std::ranges::max_element(profile);
    if (*peak <= best_power) continue;
    best_power = *peak;
    best = {prn, static_cast<double>(peak - profile.data()) * hal::kLagChips, signal.doppler_hz};
  }
  const double cells = (2.0 * reach + 1) * hal::kSamplesPerMs;
  if (!(cells * noise_tail(best_power / fill, blocks) < false_alarm)) return std::nullopt;
  return measure(snapshot, best, kAfterSearch);
}

void drop_cross_correlations(std::vector<Measurement>& measurements) {
  const std::vector<Measurement> all = measurements;
  std::erase_if(measurements, [&](const Measurement& weak) {
    return std::ranges::any_of(all, [&](const Measurement& strong) {
      const double apart_hz =
          std::remainder(weak.signal.doppler_hz - strong.signal.doppler_hz, 1 / gnss::kCodePeriodS);
      return weak.cn0_dbhz < strong.cn0_dbhz + kMostLeakDb && std::abs(apart_hz) < kLeakReachHz;
    });
  });
}

std::vector<Measurement> acquire(Snapshot& snapshot, double limit_ppm) {
  const double reach_hz = kOrbitDopplerHz + limit_ppm * 1e-6 * gnss::kCarrierHz;
  std::vector<Measurement> found;
  for (int prn = 1; prn <= gnss::kMaxPrn; ++prn) {
    if (const auto measurement = search(snapshot, prn, 0, reach_hz, kAcquireFalseAlarm / gnss::kMaxPrn)) {
      found.push_back(*measurement);
    }
  }
  drop_cross_correlations(found);
  return found;
}

}  // namespace canopy::snapshot
