#include "timing/timestamp_check.h"

#include "acquisition/doppler_search.h"
#include "timing/time_belief.h"

namespace canopy::device {
namespace {

// Page's test for the own signal is tuned to this many deviations in each epoch.
constexpr double kSoughtSigmas = 2;
// The assistance shows a step of the oscillator's frequency within two epochs, so a wrong rate that lasts
// longer is not such a step.
constexpr int kRefutingEpochs = 3;

}  // namespace

double prompt_sigmas(const Grid& grid) {
  double sum = 0;
  for (const Slice& slice : grid.slices) sum += slice.taps[hal::kPromptTap] * std::sqrt(slice.looks);
  return sum / std::sqrt(static_cast<double>(std::max<std::size_t>(grid.slices.size(), 1)));
}

// The rate is read from the carrier, so a tuner's offset that has yet to be found counts in it.
bool is_oscillators_rate(double clock_rate, const hal::Assistance& assistance) {
  return std::abs(clock_rate - assistance.frequency_ppm * 1e-6) <=
         assistance.frequency_limit_ppm * 1e-6 + kMostCarrierOffsetHz / gnss::kCarrierHz;
}

double most_drift_s_per_s(double clock_rate, const hal::Assistance& assistance) {
  return std::abs(clock_rate - assistance.frequency_ppm * 1e-6) + assistance.frequency_limit_ppm * 1e-6;
}

void TimestampCheck::observe(const Grid* own, double clock_rate, const hal::Assistance& assistance) {
  const bool rate_fits = is_oscillators_rate(clock_rate, assistance);
  drift_s_ += most_drift_s_per_s(clock_rate, assistance);
  if (own != nullptr)
    evidence_ = std::max(evidence_ + kSoughtSigmas * (prompt_sigmas(*own) - kSoughtSigmas / 2), 0.0);
  if (evidence_ > kCertainEvidence) {
    evidence_ = drift_s_ = 0;
    shown_ = true;
    // The oscillator itself has a rate that the assistance rules out, so the fault was the assistance's.
    if (!rate_fits) refuted_ = false;
  }
  suspect_epochs_ = rate_fits || shown_ ? 0 : suspect_epochs_ + 1;
  if (suspect_epochs_ >= kRefutingEpochs) refuted_ = true;
}

void TimestampCheck::restart() {
  evidence_ = 0;
  shown_ = false;
}

}  // namespace canopy::device
