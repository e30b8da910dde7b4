#include "snapshot/sample_grid.h"

namespace canopy::snapshot {
namespace {

// A real front end has a filter, which puts the edges' places into the samples' sizes.
constexpr double kUnfilteredOdds = 0.02;
// Echoes, and reading the peak, move a code phase by this much besides the noise.
constexpr double kReadingM = 2;
constexpr double kLeastStrayShare = 0.03;

}  // namespace

void allow_for_sample_grid(const Snapshot& snapshot, std::span<Measurement> measurements) {
  const double per_chip = snapshot.format().rate_hz / gnss::kChipRateHz;
  const double chips = snapshot.ms() * gnss::kChipsPerMs;
  if (std::abs(std::remainder(per_chip, 1.0)) * chips > 1) return;
  const double sample_m = gnss::kChipM / per_chip;
  double odds = kUnfilteredOdds;
  for (const Measurement& measurement : measurements) {
    const double slip_chips = chips * measurement.signal.doppler_hz / gnss::kCarrierHz;
    const double place =
        std::remainder((measurement.signal.code_phase_chips + slip_chips / 2) * per_chip - 0.5, 1.0);
    const double sigma = std::sqrt(measurement.code_m2 + square(kReadingM)) / sample_m;
    double density = 0;
    for (int wrap = -2; wrap <= 2; ++wrap)
      density += std::exp(-square((place + wrap) / sigma) / 2) / (std::sqrt(2 * kPi) * sigma);
    // An edge that slips over a sample during the snapshot may read as anything between.
    odds *= std::lerp(density, 1.0, std::min(std::abs(slip_chips) * per_chip + kLeastStrayShare, 1.0));
  }
  for (Measurement& measurement : measurements) measurement.grid_m2 = square(sample_m) / 12 / (1 + 1 / odds);
}

}  // namespace canopy::snapshot
