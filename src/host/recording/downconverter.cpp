#include "recording/downconverter.h"

#include <algorithm>

#include "dsp/kernels/float_kernels.h"
#include "dsp/kernels/rate_kernels.h"

namespace canopy::recording {
namespace {

constexpr std::size_t kRun = 512;
// The gain drops at once, against pulses, and rises by this much power a frame, so a gap's edge stays quiet.
constexpr float kRelease = 0.9F;

}  // namespace

Downconverter::Downconverter(const Format& format, hal::Band band, double lead_samples)
    : format_(format),
      filter_(format.rate_hz, band),
      cycles_per_sample_(std::remainder(format.if_hz / format.rate_hz, 1.0) *
                         (format.invert_q && !format.type.complex ? 1 : -1)),
      in_(filter_.reach()),
      position_(filter_.reach() + lead_samples),
      out_(hal::samples_per_ms(band)),
      is_direct_(format.type.complex && format.type.bits == 8 && filter_.step() == 1 && format.if_hz == 0 &&
                 lead_samples == 0) {
  for (std::size_t n = 0; n < kRun; ++n) {
    turns_.emplace_back(dsp::phasor(static_cast<double>(n) * cycles_per_sample_));
  }
}

std::size_t Downconverter::missing(double end) const {
  return std::max(static_cast<std::size_t>(end), in_.size()) - in_.size();
}

std::size_t Downconverter::needed() const {
  return missing(position_ + (samples_per_frame() - 1) * filter_.step() + 1);
}

std::size_t Downconverter::wanted() const {
  return missing(position_ + samples_per_frame() * filter_.step() + 1 + filter_.reach());
}

void Downconverter::push(std::span<const float> values) {
  const std::size_t count = format_.type.complex ? values.size() / 2 : values.size();
  in_.resize(in_.size() + count);
  const std::span<Complex> samples = std::span(in_).last(count);
  const float q_sense = format_.invert_q ? -1 : 1;
  dsp::centre(values, format_.type.complex ? q_sense : 0, samples.data());
  if (cycles_per_sample_ != 0) mix(samples);
}

void Downconverter::mix(std::span<Complex> samples) {
  while (!samples.empty()) {
    const std::size_t count = std::min(samples.size(), kRun);
    dsp::mix(samples.first(count), Complex(dsp::phasor(cycles_)), turns_.data());
    cycles_ = std::remainder(cycles_ + static_cast<double>(count) * cycles_per_sample_, 1.0);
    samples = samples.subspan(count);
  }
}

bool Downconverter::pull(FrameView frame) {
  if (frame.size() != out_.size()) throw std::invalid_argument("the frame is not of the band's size");
  in_.resize(in_.size() + wanted());
  // The end of the last push belongs to the next frame, and its start to this one.
  const auto own = std::span(in_).subspan(2 * filter_.reach() + 16).first(kRun);
  const bool alive = std::ranges::any_of(own, [](Complex sample) { return sample != Complex(); });
  if (filter_.step() == 1) {
    std::copy_n(&in_[static_cast<std::size_t>(position_)], out_.size(), out_.begin());
  } else {
    filter_.resample(in_, position_, out_);
  }
  position_ += samples_per_frame() * filter_.step();
  const auto used = static_cast<std::ptrdiff_t>(position_) - filter_.reach();
  in_.erase(in_.begin(), in_.begin() + used);
  position_ -= static_cast<double>(used);

  dsp::to_samples(out_, gain_at(dsp::mean_power(out_), alive), frame);
  return alive;
}

bool Downconverter::convert(ByteView bytes, FrameView frame) {
  constexpr float kMostGain = 127;
  if (frame.size() != out_.size() || bytes.size() != 2 * frame.size()) {
    throw std::invalid_argument("the frame is not of the band's size");
  }
  const dsp::BytePairs pairs{bytes, format_.type.coding == SampleType::Coding::kUnsigned};
  const dsp::Moments moments = dsp::moments_of(pairs);
  const bool alive = moments.variance > 0;
  const float gain = std::min(gain_at(moments.variance, alive), kMostGain);
  dsp::rescale(pairs, moments.mean, gain, format_.invert_q ? -gain : gain, frame);
  return alive;
}

float Downconverter::gain_at(float power, bool alive) {
  if (alive) power_ = std::max(power, kRelease * power_);
  return alive && std::isnormal(power_) ? dsp::gain_for(power_) : 0;
}

}  // namespace canopy::recording
