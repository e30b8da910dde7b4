#include "generator/sampled_code.h"

#include <bit>
#include <map>
#include <mutex>
#include <unsupported/Eigen/FFT>

#include "base/bytes.h"
#include "generator/phasor.h"

namespace canopy::generator {
namespace {

constexpr int kLeastStepsPerMs = 32768;
// With this many points to a sample, a cubic through them is good to 0.1% at the band's edge.
constexpr int kOversampling = 6;

// What a chip's shape does to the frequency at which a chip lasts `cycles`.
Complex chip_response(gnss::Modulation modulation, double cycles) {
  if (cycles == 0) return modulation == gnss::Modulation::kBpsk ? 1 : 0;
  const double angle = kPi * cycles;
  const std::complex<double> delay = std::polar(1.0, -angle);
  if (modulation == gnss::Modulation::kBpsk) return Complex(std::sin(angle) / angle * delay);
  return Complex(std::complex<double>(0, square(std::sin(angle / 2)) / (angle / 2)) * delay);
}

// One period of the band-limited code, at a number of points that suits the transform whatever the rate.
std::vector<float> band_limited(const gnss::Code& code, gnss::Modulation modulation, int period_samples) {
  using Fft = Eigen::FFT<float>;
  thread_local Fft fft(Fft::impl_type(), static_cast<Fft::Flag>(Fft::Unscaled | Fft::HalfSpectrum));
  std::vector<Complex> chips(code.size());
  for (int chip = 0; chip < code.size(); ++chip) chips[chip] = static_cast<float>(code[chip]) / code.size();
  std::vector<Complex> spectrum(chips.size());
  fft.fwd(spectrum.data(), chips.data(), code.size());

  std::vector<float> points(std::bit_ceil(static_cast<unsigned>(period_samples * kOversampling)));
  std::vector<Complex> lines(points.size() / 2 + 1);
  for (int line = 0; 2 * line < period_samples; ++line) {
    lines[line] =
        spectrum[line % code.size()] * chip_response(modulation, static_cast<double>(line) / code.size());
  }
  fft.inv(points.data(), lines.data(), std::ssize(points));
  return points;
}

float cubic_at(const std::vector<float>& points, double position) {
  const auto whole = static_cast<std::size_t>(position);
  const auto x = static_cast<float>(position - static_cast<double>(whole));
  const auto at = [&](int offset) { return points[(whole + offset) & (points.size() - 1)]; };
  const float second = (at(1) + at(-1)) / 2 - at(0);
  const float third = (at(2) - at(-1) + 3 * (at(0) - at(1))) / 6;
  return at(0) + x * (at(1) - at(0) - second - third + x * (second + x * third));
}

}  // namespace

CodeLayout::CodeLayout(int period_samples, int steps_per_sample, int stride, int run)
    : period_(period_samples),
      phases_(steps_per_sample),
      stride_(stride),
      row_size_(period_ + run),
      per_phase_((std::uint64_t{1} << kPerPhaseBits) / phases_ + 1) {
  std::uint64_t inverse = 1;
  while (inverse * stride % period_ != 1) ++inverse;
  // The quotient of inverse * 2^64 and the period, rounded up, by long division in two steps.
  const std::uint64_t high = inverse << 32;
  inverse_stride_ = (high / period_ << 32) + (high % period_ << 32) / period_ + 1;
}

const SampledCode& SampledCode::of(const gnss::Code& code, gnss::Modulation modulation, int samples_per_ms,
                                   int stride) {
  static std::mutex mutex;
  static std::map<std::tuple<std::vector<std::uint64_t>, gnss::Modulation, int, int>, SampledCode> tables;
  const std::scoped_lock lock(mutex);
  const std::vector words(code.words().begin(), code.words().end());
  return tables
      .try_emplace({words, modulation, samples_per_ms, stride}, code, modulation, samples_per_ms, stride)
      .first->second;
}

SampledCode::SampledCode(const gnss::Code& code, gnss::Modulation modulation, int samples_per_ms, int stride)
    : layout_(code.size() / gnss::kChipsPerMs * samples_per_ms,
              (kLeastStepsPerMs + samples_per_ms - 1) / samples_per_ms, stride,
              kMaxChunksInRun * kChunkSamples),
      values_(layout_.size()) {
  const std::vector<float> points =
      band_limited(code, modulation, code.size() / gnss::kChipsPerMs * samples_per_ms);
  for (const float point : points) power_ += square(point) / static_cast<double>(points.size());
  const double points_per_step =
      static_cast<double>(points.size()) / static_cast<double>(layout_.steps_per_period());
  layout_.for_each([&](std::size_t place, std::uint32_t step) {
    values_[place] = saturate<std::int8_t>(kUnit * cubic_at(points, step * points_per_step));
    peak_ = std::max(peak_, std::abs(values_[place]));
  });
}

}  // namespace canopy::generator
