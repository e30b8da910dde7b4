#include "dsp/conditioning/resampler.h"

#include <algorithm>

#include "dsp/kernels/float_kernels.h"

namespace canopy::dsp {

Resampler::Resampler(hal::SampleSource& source, hal::Band band)
    : source_(source),
      filter_(source.samples_per_frame() * 1000.0, band),
      ring_(kHeldFrames, hal::samples_per_ms(band)),
      in_(source.samples_per_frame() + 2 * filter_.reach()),
      out_(hal::samples_per_ms(band)) {}

std::int64_t Resampler::end_frame() {
  end_ = std::max<std::int64_t>(source_.end_frame() - 1, 0);
  return end_;
}

// The frame with the filter's reach of each neighbour, or zeros where one is lost.
void Resampler::read_input(std::int64_t index) {
  const int size = source_.samples_per_frame();
  const int reach = filter_.reach();
  const auto copy = [&](std::int64_t frame_index, int from, int count, int to) {
    const std::span<const hal::Sample> samples = source_.frame(frame_index);
    if (std::ssize(samples) != size) {
      std::fill_n(&in_[to], count, 0.0F);
      return;
    }
    for (int n = 0; n < count; ++n)
      in_[to + n] = std::complex<float>(samples[from + n].i, samples[from + n].q);
  };
  copy(index - 1, size - reach, reach, 0);
  copy(index, 0, size, reach);
  copy(index + 1, 0, reach, reach + size);
}

std::span<const hal::Sample> Resampler::frame(std::int64_t index) {
  if (index < 0 || index >= end_) return {};
  if (const auto held = ring_.find(index); !held.empty()) return held;
  if (source_.frame(index).empty()) return {};
  read_input(index);
  filter_.resample(in_, filter_.reach(), out_);
  const float power = mean_power(out_);
  const std::span<hal::Sample> samples = ring_.claim(index);
  to_samples(out_, power > 0 ? gain_for(power) : 0, samples);
  return samples;
}

}  // namespace canopy::dsp
