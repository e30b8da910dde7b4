#include "acquisition/hit.h"

namespace canopy::device {

Reference corrected(const Reference& centre, const Guess& guess, const Detection& detection) {
  Correction correction = Correction::Zero();
  correction.head<term::kRunMS>() << detection.position_m, detection.up_m, detection.clock_m,
      detection.time_s, -guess.oscillator_hz;
  if (guess.is_tuners) correction[term::kRunMS] = guess.oscillator_hz * gnss::kWavelengthM;
  Reference result = with_correction(centre, correction, 0);
  result.advance_clock(guess.edge_ms * 1e-3);
  return result;
}

Hit::Hit(const Reference& centre, const Guess& guess, const CollectiveDetector& detector,
         const Detection& detection, double cells)
    : base(corrected(centre, guess, detection)),
      seen_at(centre.middle),
      sigmas(detection.sigmas),
      margin(margin_of(detection, cells)),
      power(detector.power(detection)),
      unknowns(detection.unknowns()),
      has_witness(detector.has_witness(detection)) {
  base = base.for_epoch(base.epoch + std::llround(detection.time_s));
  constexpr double kCellSigmaM = 100;
  constexpr double kMotionSigmaS = 0.3;
  belief.sigma.head<term::kRunMS>() << kCellSigmaM, kCellSigmaM, detection.up_m != 0 ? 2 * kCellSigmaM : 0,
      kCellSigmaM, detection.time_s != 0 ? kMotionSigmaS : 0, kGuessStepHz;
}

double Hit::margin_of(const Detection& detection, double cells) {
  return detection.sigmas - (std::sqrt(2 * std::log(cells)) - 0.45);
}

Reference Hit::reference() const {
  Correction correction = belief.mean;
  correction[term::kRunMS] = 0;
  return with_correction(base, correction, 0);
}

bool is_better(const Hit& a, const Hit& b) {
  // A hit from a bank has been refined, so it wins against the same peak in one of the bank's scans.
  constexpr double kRefinedLead = 1.25;
  const auto rank = [](const Hit& hit) {
    return std::pair(hit.is_clear(),
                     hit.is_clear() ? hit.power * (hit.is_refined ? kRefinedLead : 1) : hit.margin);
  };
  return rank(a) > rank(b);
}

void copy_lags(const hal::LagProfile& profile, long middle_lag, int column, Patch& patch) {
  for (int row = 0; row < hal::kTaps; ++row)
    patch.power(row, column) = profile[(middle_lag + row - hal::kPromptTap) & (hal::kSamplesPerMs - 1)];
}

}  // namespace canopy::device
