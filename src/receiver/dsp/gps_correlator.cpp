#include "dsp/gps_correlator.h"

#include "dsp/chip_filter.h"
#include "dsp/kernels/fft.h"
#include "dsp/kernels/float_kernels.h"
#include "dsp/normalise.h"
#include "dsp/tap_interpolator.h"

namespace canopy::dsp {
namespace {

constexpr float kSamplesPerQuarter = hal::kSamplesPerMs * hal::kMsPerQuarter;
// Half a sample apart.
constexpr int kLatticeTaps = 2 * kTapsPerPass;

// How far the code is into its period at the block's first sample, in samples, if it then ran at the nominal
// rate to be in the right place at `centre`.
double code_advance(const hal::Replica& replica, double centre) {
  return std::fmod(replica.code_phase_chips, gnss::kCodeChips) / hal::kLagChips +
         centre * replica.doppler_hz / gnss::kCarrierHz;
}

}  // namespace

const CodeReplica& GpsCorrelator::begin_block(const hal::Replica& replica) {
  folder_.begin_block(replica);
  std::unique_ptr<CodeReplica>& code = codes_[replica.prn - 1];
  if (!code) code = std::make_unique<CodeReplica>(replica.prn);
  return *code;
}

std::array<std::complex<float>, hal::kTaps> GpsCorrelator::correlate_folded(const CodeReplica& code,
                                                                            double advance) const {
  static const TapInterpolator<kLatticeTaps, hal::kTaps> interpolate(
      {.spectrum = std::bind_front(chip_spectrum, gnss::Modulation::kBpsk),
       .band_edge = band_edge(hal::Band::kNarrow),
       .lattice_chips = hal::kTapChips,
       .tap_chips = hal::kTapChips,
       .rounding = 1e-7});
  const double whole = std::floor(2 * advance);
  const std::int64_t first = static_cast<std::int64_t>(whole) + 1 - kLatticeTaps / 2;
  std::array<std::complex<float>, kLatticeTaps> lattice;
  for (int half = 0; half < 2; ++half) {
    const auto taps = correlate_taps(folder_.signal(), code.from_half_sample(first + half));
    for (int k = 0; k < kTapsPerPass; ++k) lattice[2 * k + half] = taps[k];
  }
  return interpolate(lattice, 2 * advance - whole - 0.5);
}

hal::BlockGrid GpsCorrelator::correlate(const hal::Replica& replica) {
  const CodeReplica& code = begin_block(replica);
  hal::BlockGrid grid;
  for (int quarter = 0; quarter < hal::kQuarters; ++quarter) {
    const Folder::Coverage coverage = folder_.fold_quarter(quarter);
    if (coverage.samples == 0) continue;
    const float measured = code.noise_power(autocorrelate(folder_.signal()));
    if (measured <= 0) continue;
    fill_quarter(grid, quarter, correlate_folded(code, code_advance(replica, coverage.centre)),
                 static_cast<float>(coverage.samples) / kSamplesPerQuarter, measured,
                 code.peak_share_of_noise());
  }
  return grid;
}

void GpsCorrelator::scan(const hal::Replica& replica, hal::LagProfile& sum) {
  const CodeReplica& code = begin_block(replica);
  lags_.re.fill(0);
  lags_.im.fill(0);
  Folder::Coverage block;
  for (int quarter = 0; quarter < hal::kQuarters; ++quarter) {
    const Folder::Coverage coverage = folder_.fold_quarter(quarter);
    if (coverage.samples == 0) continue;
    accumulate(folder_.signal(), lags_);
    block.samples += coverage.samples;
    block.centre += coverage.samples * coverage.centre;
  }
  if (block.samples == 0) return;
  fft(lags_, spectrum_);
  fill_advance(code_advance(replica, block.centre / block.samples), lags_);
  multiply(spectrum_, lags_);
  multiply(spectrum_, code.conjugate_spectrum());
  fft(spectrum_, lags_);

  const PowerSummary power = summarise_power(lags_);
  if (power.mean <= 0) return;
  const float fill = static_cast<float>(block.samples) / hal::kSamplesPerBlock;
  add_power(lags_, fill / noise_without_peak(power.mean, power.peak, code.peak_share_of_lags()), -fill, sum);
}

}  // namespace canopy::dsp
