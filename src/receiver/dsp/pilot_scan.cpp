// Each millisecond of filtered chips is correlated with two of the code by a transform. A shift's result is
// the sum of those products over the block, which takes one transform back for each phase of the filter.
#include "dsp/pilot_scan.h"

#include "dsp/chip_filter.h"
#include "dsp/kernels/fft.h"
#include "dsp/kernels/float_kernels.h"

namespace canopy::dsp {
namespace {

// The conjugate spectra of the code from this chip on, a millisecond apart.
std::vector<FloatFrame> code_spectra(const ChipCode& code, int first_chip, std::size_t count) {
  std::vector<float> chips(count * gnss::kChipsPerMs + kFrame);
  for (std::size_t n = 0; n < chips.size();) {
    const ChipPlace place = ChipPlace::at(first_chip + static_cast<double>(n), code);
    const std::size_t run = std::min<std::size_t>(code.primary_chips() - place.chip, chips.size() - n);
    const float sign = code.sign(place.period);
    for (const std::int8_t chip : std::span(code.from(place.chip, false), run))
      chips[n++] = chip == 0 ? sign : -sign;
  }
  std::vector<FloatFrame> spectra(count);
  FloatFrame work;
  for (std::size_t ms = 0; ms < count; ++ms) {
    std::copy_n(&chips[ms * gnss::kChipsPerMs], kFrame, work.re.begin());
    work.im.fill(0);
    fft(work, spectra[ms]);
    for (float& value : spectra[ms].im) value = -value;
  }
  return spectra;
}

void transform_chips(const ChipFrame::Phase& phase, const FloatFrame& unturn, FloatFrame& spectrum) {
  FloatFrame work;
  std::copy_n(&phase.re[ChipFrame::kMargin], kFirLength, work.re.begin());
  std::copy_n(&phase.im[ChipFrame::kMargin], kFirLength, work.im.begin());
  multiply(work, unturn);
  fft(work, spectrum);
}

}  // namespace

void scan_pilot(hal::SampleSource& source, hal::Band band, const ChipCode& code, const hal::Replica& replica,
                std::span<hal::LagProfile> sums) {
  const std::int64_t into_frame = replica.first_sample & (kFrame - 1);
  std::vector<ChipFrame> frames(hal::kMsPerBlock);
  float noise = 0;
  float fill = 0;
  for (int ms = 0; ms < hal::kMsPerBlock; ++ms) {
    const std::span<const hal::Sample> samples =
        source.frame((replica.first_sample - into_frame) / kFrame + ms);
    if (std::ssize(samples) != hal::samples_per_ms(band)) continue;
    filter_chips(samples, chip_taps(gnss::Modulation::kBoc11, band), frames[ms]);
    noise += frames[ms].energy;
    fill += 1.0F / hal::kMsPerBlock;
  }
  if (noise <= 0) return;

  // At the nominal rate from the first frame's start, the code is right at the block's middle.
  const double period_chips = gnss::signal_of(replica.system).tiered_period_ms() * gnss::kChipsPerMs;
  const double chips = std::fmod(replica.code_phase_chips, period_chips) + 2 * period_chips -
                       static_cast<double>(into_frame) * hal::kLagChips +
                       hal::kMsPerBlock * gnss::kChipsPerMs / 2.0 * replica.doppler_hz / gnss::kCarrierHz;
  const auto first_chip = static_cast<int>(chips);
  const std::vector<FloatFrame> codes = code_spectra(code, first_chip, sums.size() + hal::kMsPerBlock - 1);

  // A lag takes the power of the two quarter chips around it. Together the lags have them all, so no peak
  // falls into a null of the subcarrier.
  std::array<int, hal::kSamplesPerMs> before{};
  for (int lag = 0; lag < hal::kSamplesPerMs; ++lag) {
    before[lag] =
        static_cast<int>(kChipPhases * (lag * hal::kLagChips + chips - first_chip) + (kChipPhases - 1) / 2.0);
  }
  const float scale = fill / (2 * noise * kFrame * kFrame);
  std::vector<FloatFrame> spectra(hal::kMsPerBlock);
  FloatFrame work;
  FloatFrame lags;
  for (int phase = 0; phase < kChipPhases; ++phase) {
    for (int ms = 0; ms < hal::kMsPerBlock; ++ms) {
      fill_phasors(-replica.doppler_hz * ms * 1e-3, -replica.doppler_hz / gnss::kChipRateHz, work);
      transform_chips(frames[ms].phases[phase], work, spectra[ms]);
    }
    for (std::size_t shift = 0; shift < sums.size(); ++shift) {
      sum_products(spectra, std::span(codes).subspan(shift, hal::kMsPerBlock), work);
      fft(work, lags);
      for (int lag = 0; lag < hal::kSamplesPerMs; ++lag) {
        // A later phase of the filter is an earlier quarter chip of the code.
        const int own = before[lag] + ((kChipPhases - 1 - phase - before[lag]) & (kChipPhases - 1));
        const int chip = own / kChipPhases;
        if (own > before[lag] + 1) continue;
        sums[shift][lag] +=
            scale * (lags.re[chip] * lags.re[chip] + lags.im[chip] * lags.im[chip]) - fill / 2;
      }
    }
  }
}

}  // namespace canopy::dsp
