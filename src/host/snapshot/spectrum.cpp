#include "snapshot/spectrum.h"

#include <algorithm>
#include <bit>

#include "dsp/kernels/float_kernels.h"
#include "snapshot/long_fft.h"

namespace canopy::snapshot {
namespace {

using Values = std::vector<std::complex<float>>;

// In powers of the noise in a bin. Noise alone passes the first in under one snapshot in a thousand.
constexpr float kSureLine = 22;
// Where there is one line there are weaker ones, and cutting out a bin in 20,000 by mistake costs nothing.
constexpr float kLikelyLine = 10;
// A line's skirts are cut as far as they stand out.
constexpr float kSkirt = 3;

NoiseShape noise_shape(const Values& spectrum) {
  // The median of these many is good to 5%, and lines do not move it.
  constexpr std::size_t kMostBins = 1024;
  NoiseShape shape{};
  const std::size_t width = spectrum.size() / shape.size();
  std::vector<float> powers(std::min(width, kMostBins));
  for (std::size_t part = 0; part < shape.size(); ++part) {
    for (std::size_t k = 0; k < powers.size(); ++k) {
      powers[k] = std::norm(spectrum[part * width + k * (width / powers.size())]);
    }
    const auto middle = powers.begin() + std::ssize(powers) / 2;
    std::ranges::nth_element(powers, middle);
    shape[part] = *middle / std::numbers::ln2_v<float>;
  }
  return shape;
}

}  // namespace

Excision excise_lines(std::span<hal::Sample> samples) {
  const LongFft fft(std::bit_ceil(samples.size() / dsp::kFrame));
  Values values(fft.size());
  std::ranges::transform(samples, values.begin(),
                         [](hal::Sample sample) { return std::complex<float>(sample.i, sample.q); });
  fft.transform(values);
  const NoiseShape shape = noise_shape(values);

  // On the slope of a front end's filter, a part's bins reach the level of the higher part beside it.
  std::vector<float> heights(values.size());
  const std::size_t width = values.size() / shape.size();
  for (std::size_t part = 0; part < shape.size(); ++part) {
    const float noise = std::max({shape[(part + shape.size() - 1) % shape.size()], shape[part],
                                  shape[(part + 1) % shape.size()], 1.0F});
    for (std::size_t k = part * width; k < (part + 1) * width; ++k) heights[k] = std::norm(values[k]) / noise;
  }
  if (std::ranges::max(heights) < kSureLine) return {shape, false};

  const std::size_t last = values.size() - 1;
  for (std::size_t line = 0; line <= last; ++line) {
    if (heights[line] < kLikelyLine) continue;
    for (const std::size_t step : {std::size_t{1}, last}) {
      std::size_t k = line;
      do {
        values[k] = heights[k] = 0;
        k = (k + step) & last;
      } while (heights[k] > kSkirt);
    }
  }
  // A second transform reverses time.
  fft.transform(values);
  std::reverse(values.begin() + 1, values.end());
  const auto cleaned = std::span(values).first(samples.size());
  const float power = dsp::mean_power(cleaned);
  dsp::to_samples(cleaned, power > 0 ? dsp::gain_for(power) : 0, samples);
  return {shape, true};
}

}  // namespace canopy::snapshot
