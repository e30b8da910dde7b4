#include "steering/carrier_monitor.h"

#include <bit>
#include <limits>
#include <numeric>

namespace canopy::device {
namespace {

// A carrier that is 35 Hz off loses this much.
constexpr double kFaintShare = 0.2;
constexpr double kPowerGain = 0.4;
// A device may simply be deaf, so it searches after 1, 2, 4 and so on epochs, and then once in this many.
constexpr unsigned kSearchEvery = 128;
// Half a witness's power. Noise does not lift the mean of the own power this far.
constexpr double kShownPower = 5 * gnss::kBitS;
// From 30 dB-Hz on, a Doppler sidelobe is enough for a solution. The first has a twentieth of the power.
constexpr double kStrongPower = 1000 * gnss::kBitS;
constexpr double kDroppedShare = 0.1;

// Echoes hold a walker's own Doppler off by a few hertz.
constexpr double kScatterHz = 3;
constexpr double kErrorSigmas = 4;
constexpr double kTrackingGain = 0.2;
// Pilots need the carrier within 4 Hz. A search leaves it this far off, and so does each epoch in which a
// crowd still differs on its rate. Even a vague measurement then helps.
constexpr double kNewOffsetHz = 7;
constexpr double kVagueSigmas = 2;

}  // namespace

double mean_power(const Grid& grid) {
  double sum = 0;
  double count = 0;
  for (const Slice& slice : grid.slices) {
    if (slice.id.system != grid.slices.front().id.system) break;
    sum += slice.taps[hal::kPromptTap];
    ++count;
  }
  return count > 0 ? sum / count : 0;
}

bool CarrierMonitor::shows_signal() const { return own_power_ > kShownPower; }

bool CarrierMonitor::compare(const Grid* own, std::span<const NamedGrid* const> grids) {
  std::vector<double> powers;
  for (const NamedGrid* named : grids) powers.push_back(mean_power(named->grid));
  // Most peers may be off their carriers too.
  const double power = powers.empty()
                           ? pooled_power_
                           : std::reduce(powers.begin(), powers.end()) / static_cast<double>(powers.size());
  has_dropped_ = pooled_power_ > kStrongPower && power < kDroppedShare * pooled_power_;
  pooled_power_ += kPowerGain * (power - pooled_power_);
  own_power_ += kPowerGain * ((own != nullptr ? mean_power(*own) : 0) - own_power_);
  const bool faint = own_power_ < kFaintShare * pooled_power_;
  // Noise lifts a weak signal over the line now and then, which must not start the count afresh.
  faint_epochs_ =
      faint ? faint_epochs_ + 1 : faint_epochs_ - (own_power_ > pooled_power_ ? faint_epochs_ / 8 : 0);
  wants_search_ = faint && (std::has_single_bit(faint_epochs_ % kSearchEvery == 0 ? 1 : faint_epochs_));
  is_tuned_ = is_tuned_ || shows_signal();
  is_faint_ = faint;
  return faint;
}

double CarrierMonitor::observe(const Grid* own, const Reference& steered,
                               std::span<const NamedGrid* const> grids, bool is_new) {
  const bool faint = compare(own, grids);
  return own != nullptr && !faint ? track(*own, steered, is_new && steered.carrier_offset_hz != 0) : 0;
}

double CarrierMonitor::track(const Grid& own, const Reference& steered, bool is_new) {
  std::complex<double> turn;
  double variance = 0;
  for (const Slice& slice : own.slices) {
    if (slice.id.system != own.slices.front().id.system) break;
    turn += std::complex<double>(slice.turn) * double{slice.level};
    variance += square(slice.level) * slice.turn_variance;
  }
  if (!(std::norm(turn) > square(is_new ? kVagueSigmas : kErrorSigmas) * variance)) return 0;
  const auto carrier_hz = [](const Reference& r) {
    return r.carrier_offset_hz - r.clock_rate * gnss::kCarrierHz;
  };
  const double hz_per_rad = 1 / (2 * kPi * kHalfBlockS);
  const double error_hz = carrier_hz(own.reference) + std::arg(turn) * hz_per_rad - carrier_hz(steered);
  const double variance_hz2 = square(hz_per_rad) * variance / std::norm(turn) + square(kScatterHz);
  if (is_new) return square(kNewOffsetHz) / (square(kNewOffsetHz) + variance_hz2) * error_hz;
  // Once is a step of the oscillator that ranging has yet to show.
  const bool stands_out = square(error_hz) > square(kErrorSigmas) * variance_hz2;
  const bool repeats = stands_out && error_hz * last_error_hz_ > 0;
  last_error_hz_ = stands_out && !repeats ? error_hz : 0;
  if (repeats) return error_hz;
  return !stands_out && steered.carrier_offset_hz != 0
             ? kTrackingGain * square(kScatterHz) / variance_hz2 * error_hz
             : 0;
}

}  // namespace canopy::device
