#include "snapshot/oscillator.h"

#include "device/statistics.h"
#include "snapshot/search.h"

namespace canopy::snapshot {
namespace {

constexpr double kFalseAlarm = 1e-2;

// The most offsets that lie close together.
std::vector<double> densest(const std::vector<double>& offsets_hz) {
  std::vector<double> best;
  for (const double lowest : offsets_hz) {
    std::vector<double> near;
    std::ranges::copy_if(offsets_hz, std::back_inserter(near), [&](double offset) {
      return offset >= lowest && offset <= lowest + kDopplerDoubtHz;
    });
    if (near.size() > best.size()) best = std::move(near);
  }
  return best;
}

}  // namespace

std::optional<double> find_clock_rate(Snapshot& snapshot, const View& view, double limit_ppm, bool mirrored) {
  constexpr std::size_t kLeastAgreeing = 2;
  const double reach_hz = kOrbitDopplerHz + limit_ppm * 1e-6 * gnss::kCarrierHz;
  std::vector<double> offsets_hz;
  std::vector<double> reversed_hz;
  for (const device::Satellite& satellite : view.sky()) {
    const std::optional<Measurement> found = search(snapshot, satellite.id.prn, 0, reach_hz, kFalseAlarm);
    if (!found) continue;
    const double expected_hz = view.expected(satellite).doppler_hz;
    offsets_hz.push_back(found->signal.doppler_hz - expected_hz);
    (mirrored ? offsets_hz : reversed_hz).push_back(-found->signal.doppler_hz - expected_hz);
  }
  std::vector<double> agreeing = densest(offsets_hz);
  if (densest(reversed_hz).size() >= agreeing.size() + kLeastAgreeing + 1) {
    throw InputError(
        "the satellites' Doppler has the wrong sign, so the sense of Q is wrong: add or drop --invert-q");
  }
  if (agreeing.size() < kLeastAgreeing) return std::nullopt;
  return -device::median(agreeing) / gnss::kCarrierHz;
}

}  // namespace canopy::snapshot
