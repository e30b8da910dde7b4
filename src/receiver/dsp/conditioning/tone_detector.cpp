#include "dsp/conditioning/tone_detector.h"

#include <algorithm>
#include <numeric>

#include "dsp/kernels/fft.h"
#include "dsp/kernels/float_kernels.h"

namespace canopy::dsp {
namespace {

// Against the noise in a bin, which is 33 dB below that of the band. Noise alone passes either threshold
// about once an hour, and a false tone costs a thousandth of the signal for a moment.
constexpr float kSingleThreshold = 22;
constexpr int kFramesPerSum = 32;
constexpr float kSumThreshold = 2.5F;
// The floor is taken over this many bins, because a real front end's noise is not white.
constexpr int kBand = 128;

// The strongest bin among those that stand out of their band, and of the whole spectrum.
std::optional<double> strongest_line(const std::array<float, kFrame>& power, float threshold) {
  const float mean = std::accumulate(power.begin(), power.end(), 0.0F) / kFrame;
  const float* best = nullptr;
  for (const float* band = power.data(); band < power.data() + kFrame; band += kBand) {
    const float* peak = std::max_element(band, band + kBand);
    if (*peak <= threshold * mean || (best != nullptr && *peak <= *best)) continue;
    std::array<float, kBand> sorted{};
    std::copy_n(band, kBand, sorted.begin());
    std::nth_element(sorted.begin(), sorted.begin() + kBand / 2, sorted.end());
    if (*peak > threshold * sorted[kBand / 2]) best = peak;
  }
  if (best == nullptr) return std::nullopt;
  return std::remainder(static_cast<double>(best - power.data()), kFrame);
}

}  // namespace

std::optional<double> ToneDetector::probe(const FloatFrame& frame) {
  FloatFrame work = frame;
  FloatFrame spectrum;
  fft(work, spectrum);
  const PowerSummary summary = summarise_power(spectrum);
  if (summary.mean <= 0) return std::nullopt;
  if (summary.peak > kSingleThreshold * summary.mean) {
    Spectrum power{};
    add_power(spectrum, 1, 0, power);
    if (const auto found = strongest_line(power, kSingleThreshold)) return found;
  }
  add_power(spectrum, 1 / summary.mean, 0, sum_);
  if (++summed_ < kFramesPerSum) return std::nullopt;
  const auto found = strongest_line(sum_, kSumThreshold);
  sum_.fill(0);
  summed_ = 0;
  return found;
}

}  // namespace canopy::dsp
