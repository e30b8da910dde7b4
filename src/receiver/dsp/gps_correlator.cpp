#include "dsp/gps_correlator.h"

#include "dsp/chip_filter.h"
#include "dsp/code_replica.h"
#include "dsp/normalise.h"
#include "dsp/tap_interpolator.h"

namespace canopy::dsp {
namespace {

constexpr float kSamplesPerQuarter = hal::kSamplesPerMs * hal::kMsPerQuarter;
// Six taps three quarters of a sample apart give all nine to 0.2% of the peak.
constexpr int kLatticeStep = 3;
constexpr double kPhaseChips = hal::kLagChips / CodeReplica::kPhases;

// How far the code is into its period at the block's first sample, in samples, if it then ran at the nominal
// rate to be in the right place at `centre`.
double code_advance(const hal::Replica& replica, double centre) {
  return std::fmod(replica.code_phase_chips, gnss::kCodeChips) / hal::kLagChips +
         centre * replica.doppler_hz / gnss::kCarrierHz;
}

}  // namespace

hal::BlockGrid GpsCorrelator::correlate(const hal::Replica& replica) {
  static const TapInterpolator<kLatticeTaps, hal::kTaps> interpolate(
      {.spectrum = std::bind_front(chip_spectrum, gnss::Modulation::kBpsk),
       .band_edge = band_edge(hal::Band::kNarrow),
       .lattice_chips = kLatticeStep * kPhaseChips,
       .tap_chips = hal::kTapChips,
       .rounding = 1e-6});
  const CodeReplica& code = CodeReplica::of(replica.prn);
  folder_.begin_block(replica);
  hal::BlockGrid grid;
  // The noise's level is measured in each quarter. Its colour changes slowly, so the fullest so far gives
  // that.
  float noise_per_energy = 0;
  int coloured_samples = 0;
  for (int quarter = 0; quarter < hal::kQuarters; ++quarter) {
    const CodeFolder::Coverage coverage = folder_.fold_quarter(quarter);
    if (coverage.samples == 0) continue;
    const double first = CodeReplica::kPhases * code_advance(replica, coverage.centre) -
                         kLatticeStep * (kLatticeTaps - 1) / 2.0;
    const std::int64_t nearest = std::llrint(first);
    std::array<const std::int16_t*, kLatticeTaps> replicas{};
    for (int k = 0; k < kLatticeTaps; ++k) replicas[k] = code.from(nearest + k * kLatticeStep);
    const FoldedSums sums = correlate_taps(folder_.signal(), replicas);
    if (sums.energy <= 0) continue;
    if (coverage.samples > coloured_samples) {
      noise_per_energy = code.noise_power(autocorrelate(folder_.signal())) / sums.energy;
      coloured_samples = coverage.samples;
    }
    if (noise_per_energy <= 0) continue;
    fill_quarter(grid, quarter, interpolate(sums.taps, (first - static_cast<double>(nearest)) / kLatticeStep),
                 static_cast<float>(coverage.samples) / kSamplesPerQuarter, noise_per_energy * sums.energy,
                 code.peak_share_of_noise());
  }
  return grid;
}

}  // namespace canopy::dsp
