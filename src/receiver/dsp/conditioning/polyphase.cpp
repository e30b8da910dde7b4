#include "dsp/conditioning/polyphase.h"

#include <fmt/format.h>

#include "dsp/kernels/rate_kernels.h"

namespace canopy::dsp {
namespace {

constexpr double kLeastRateHz = 1e6;
constexpr double kMostRateHz = 100e6;
// Zero crossings of the sinc on each side. The code has a null at the band's edge, so the edge may be soft.
constexpr int kZeroCrossings = 6;
// Positions are rounded to this share of an output sample: by at most 29 cm, and by nothing on average.
constexpr int kPositionsPerOutput = 256;

double checked_step(double input_rate_hz, hal::Band band) {
  if (!(input_rate_hz >= kLeastRateHz && input_rate_hz <= kMostRateHz)) {
    throw InputError(
        fmt::format("a sample rate of {} Hz is outside the range of 1 to 100 MHz", input_rate_hz));
  }
  return input_rate_hz / hal::width_hz(band);
}

// A sinc under the exponential of a semicircle, which is nearly Kaiser's window. It stops aliases by 54 dB.
double kernel(double crossings) {
  if (std::abs(crossings) >= kZeroCrossings) return 0;
  const double angle = kPi * crossings;
  constexpr double kBeta = 4.9;
  const double window = std::exp(kBeta * (std::sqrt(1 - square(crossings / kZeroCrossings)) - 1));
  return angle == 0 ? 1 : window * std::sin(angle) / angle;
}

}  // namespace

Polyphase::Polyphase(double input_rate_hz, hal::Band band)
    : step_(checked_step(input_rate_hz, band)),
      reach_(kTapsPerVector / 2 *
             static_cast<int>(std::ceil(2 * kZeroCrossings * std::max(step_, 1.0) / kTapsPerVector))),
      phases_(static_cast<int>(std::ceil(kPositionsPerOutput / step_))) {
  const double width = std::max(step_, 1.0);
  taps_ = hwy::AllocateAligned<std::int16_t>(2 * static_cast<std::size_t>(reach_) * (phases_ + 1));
  std::int16_t* next = taps_.get();
  for (int phase = 0; phase <= phases_; ++phase) {
    for (int tap = 1 - reach_; tap <= reach_; ++tap) {
      const double distance = tap - static_cast<double>(phase) / phases_;
      *next++ = static_cast<std::int16_t>(std::lround(kTapScale * kernel(distance / width) / width));
    }
  }
}

void Polyphase::resample(std::span<const std::complex<float>> in, double first,
                         std::span<std::complex<float>> out) const {
  if (out.empty()) return;
  const double last = first + static_cast<double>(out.size() - 1) * step_;
  if (!(first >= reach_ - 1 && std::floor(last) + reach_ < static_cast<double>(in.size()))) {
    throw std::out_of_range("the resampler's input does not cover its output");
  }
  for (std::size_t k = 0; k < out.size(); k += kFrame) {
    filter({taps_.get(), 2 * reach_, phases_}, in.data(),
           first + static_cast<double>(k) * step_ - (reach_ - 1), step_,
           out.subspan(k, std::min<std::size_t>(kFrame, out.size() - k)));
  }
}

}  // namespace canopy::dsp
