#include "steering/clock_model.h"

#include <numeric>

#include "base/statistics.h"
#include "gnss/signal.h"
#include "hal/hardware.h"

namespace canopy::device {
namespace {

// An alpha-beta filter on the rate. Flicker noise moves it by about 1 Hz a second, so a larger error is a
// change of the ramp, which is followed at once. A still larger one is a step of the frequency.
constexpr double kRampGain = 0.25;
constexpr double kQuickRampGain = 0.8;
constexpr double kRampChangeHz = 4;
constexpr double kFrequencyStepHz = 35;

// The code's clock is at best good to this in one epoch. A tuner's offset is taken as zero until the code has
// clearly drifted from the carrier, since any noise in it would misalign the Doppler of peers' grids.
constexpr double kDivergenceSigmaMS = 8;
constexpr double kDivergenceSigmas = 4;
constexpr std::size_t kLeastDivergences = 3;
constexpr std::size_t kMostDivergences = 20;

// A grid whose sender's rate differs by over 32 Hz cannot be summed. So a crowd moves its rate in steps that
// keep a device which lags by one in the pool. Only a drift that would take the code off the pilots' peaks
// goes at once.
constexpr double kSharedStepHz = 24;
constexpr double kBearableMS = 25;
constexpr int kYoungUpdates = 14;

double sigma_of_mean_m_s(std::span<const double> divergences_m_s, double mean_m_s) {
  const auto count = static_cast<double>(divergences_m_s.size());
  double squares = 0;
  for (const double m_s : divergences_m_s) squares += square(m_s - mean_m_s);
  return std::sqrt(std::max(squares / (count - 1), square(kDivergenceSigmaMS)) / count);
}

}  // namespace

void separate_carrier(double hz, Reference& reference) {
  reference.clock_rate += hz / gnss::kCarrierHz;
  reference.carrier_offset_hz += hz;
}

void ClockModel::restart() {
  updates_ = 0;
  divergences_m_s_.clear();
}

bool ClockModel::is_young() const { return updates_ < kYoungUpdates; }

void ClockModel::note_shift(double hz) {
  for (double& m_s : divergences_m_s_) m_s += hz * gnss::kWavelengthM;
}

void ClockModel::correct(const ClockError& error, bool has_tuner, Reference& reference) {
  const bool follows = updates_ > 0 && reference.epoch == last_epoch_ + 1;
  const double rate_gain = std::sqrt(error.gain);
  reference.advance_clock(error.gain * error.bias_m / kLightSpeed);
  reference.clock_rate += rate_gain * error.rate;
  if (follows) {
    const double surprise = error.rate - left_.rate;
    const double surprise_hz = std::abs(surprise) * gnss::kCarrierHz;
    if (surprise_hz < kFrequencyStepHz) {
      const double gain =
          !error.is_shared && (updates_ == 1 || surprise_hz > kRampChangeHz) ? kQuickRampGain : kRampGain;
      reference.clock_ramp =
          std::clamp(reference.clock_ramp + gain * error.gain * surprise, -kMostClockRamp, kMostClockRamp);
    }
    // An oscillator that is faster than assumed makes GPS time fall behind.
    divergences_m_s_.push_back(error.bias_m - left_.bias_m + kLightSpeed * (error.rate + left_.rate) / 2);
    if (error.is_shared) {
      follow_together(reference);
    } else {
      follow_divergence(std::max(error.sigma_m, left_.sigma_m), has_tuner, reference);
    }
  }
  ++updates_;
  last_epoch_ = reference.epoch;
  left_ = {(1 - error.gain) * error.bias_m, (1 - rate_gain) * error.rate, error.gain, error.sigma_m};
}

void ClockModel::follow_together(Reference& reference) {
  const std::size_t count = divergences_m_s_.size();
  if (count < 2) return;
  // Of two middle values the one nearer to zero counts, so that one step of the oscillator moves nothing.
  std::vector<double> m_s = divergences_m_s_;
  const double lower_m_s = ranked(m_s, (count - 1) / 2);
  const double middle_m_s = std::clamp(0.0, lower_m_s, ranked(m_s, count / 2));
  if (std::abs(middle_m_s) < kDivergenceSigmaMS / std::sqrt(static_cast<double>(count))) return;
  const double most_hz = std::abs(middle_m_s) > kBearableMS ? hal::kMostCarrierOffsetHz : kSharedStepHz;
  const double hz = std::clamp(-middle_m_s / gnss::kWavelengthM, -most_hz, most_hz);
  separate_carrier(hz, reference);
  note_shift(hz);
}

void ClockModel::follow_divergence(double bias_sigma_m, bool has_tuner, Reference& reference) {
  const std::size_t count = divergences_m_s_.size();
  if (count < kLeastDivergences) return;
  // The median passes over a step of the oscillator. The mean is sharper, as successive errors cancel in it.
  const double middle_m_s = median(std::vector(divergences_m_s_));
  const double mean_m_s =
      std::reduce(divergences_m_s_.begin(), divergences_m_s_.end()) / static_cast<double>(count);
  const double sigma_m_s = std::max(kDivergenceSigmaMS, bias_sigma_m) / std::sqrt(static_cast<double>(count));
  const bool is_full = count == kMostDivergences;
  // A reference that is being pulled in drifts too, but not steadily.
  const auto is_alike = [&](double m_s) { return std::abs(m_s - middle_m_s) < std::abs(middle_m_s) / 2; };
  const bool is_steady =
      std::ranges::count_if(divergences_m_s_, is_alike) >= std::ptrdiff_t{kLeastDivergences};
  const bool is_clear = is_steady && std::abs(middle_m_s) > kDivergenceSigmas * sigma_m_s;
  const bool is_smooth = std::abs(mean_m_s - middle_m_s) < 2 * sigma_m_s;
  // Most of a solution's error lasts, and cancels in a divergence. Under harsh echoes its deviation would
  // hide a tuner's offset for longer than the pilots can bear, so the divergences' own scatter counts too.
  const bool is_mean_clear =
      has_tuner && count > kLeastDivergences &&
      std::abs(mean_m_s) > kDivergenceSigmas * sigma_of_mean_m_s(divergences_m_s_, mean_m_s);
  if (is_smooth && (is_clear || is_mean_clear || (is_full && reference.carrier_offset_hz != 0))) {
    separate_carrier(-mean_m_s / gnss::kWavelengthM, reference);
  } else if (!is_full) {
    if (!is_clear) return;
    separate_carrier(-middle_m_s / gnss::kWavelengthM, reference);
  }
  divergences_m_s_.clear();
}

}  // namespace canopy::device
