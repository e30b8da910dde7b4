#include "dsp/conditioning/jammer_filter.h"

#include <algorithm>

namespace canopy::dsp {
namespace {

constexpr int kFramesPerProbe = 16;
// A new tone's frequency is up to half a bin off, and each round squares that error.
constexpr int kTuningRounds = 4;
// Tones leak into each other's fits, so each is fitted again once the others are out.
// Only the last sweep shapes the envelopes: between close tones, shaped fits converge too slowly.
constexpr int kSweeps = 2;
constexpr int kCrowdedSweeps = 12;
constexpr double kCrowdedBins = 10;
// The fit of a tone this near takes up nearly all of the other.
constexpr double kSameToneBins = 0.4;
constexpr double kMostRetuneBins = 0.4;
// A tone this strong has its frequency error halved in each frame. Weaker ones are averaged for longer.
constexpr double kHalfGainStrength = 50;
// Noise alone has a strength of 1.
constexpr double kFirstStrength = 4;
constexpr double kMostStrength = 10;
constexpr double kLeastStrength = 1.7;
constexpr double kStrengthGain = 1.0 / 64;
// Far below the noise of rounding: what is left of a constant input.
constexpr float kSilentPower = 1e-3F;

bool is_silent(std::span<const hal::Sample> samples) {
  return std::ranges::all_of(samples, [](hal::Sample sample) { return sample.i == 0 && sample.q == 0; });
}

}  // namespace

std::int64_t JammerFilter::end_frame() {
  end_ = source_.end_frame();
  return end_;
}

std::span<const hal::Sample> JammerFilter::frame(std::int64_t index) {
  if (index < 0 || index >= end_) return {};
  // A recording can be read again from an earlier place.
  if (index < next_ - kHeldFrames && !source_.frame(index).empty()) next_ = next_probe_ = index;
  for (next_ = std::max(next_, index + 1 - kHeldFrames); next_ <= index; ++next_) process(next_);
  std::span<const hal::Sample> samples = cleaned_.find(index);
  if (samples.empty()) samples = source_.frame(index);
  return is_silent(samples) ? std::span<const hal::Sample>() : samples;
}

void JammerFilter::process(std::int64_t index) {
  const bool probing = index >= next_probe_;
  if (tones_.empty() && !probing) return;
  const std::span<const hal::Sample> frame = source_.frame(index);
  if (std::ssize(frame) != samples_per_frame() || is_silent(frame)) return;
  for (std::size_t at = 0; at < frame.size(); at += kFrame) {
    const auto samples = frame.subspan(at).first<kFrame>();
    cancel(samples);
    if (probing && at == 0) {
      next_probe_ = index + kFramesPerProbe;
      find_tones(samples);
    }
    if (tones_.empty()) return;
    to_samples(residual_, residual_power_ > kSilentPower ? gain_for(residual_power_) : 0,
               cleaned_.claim(index).subspan(at).first<kFrame>());
    retune();
  }
  drop_faded();
}

void JammerFilter::find_tones(std::span<const hal::Sample, kFrame> samples) {
  while (tones_.size() < kMaxTones && residual_power_ > kSilentPower) {
    const std::optional<double> found = detector_.probe(residual_);
    if (!found || !adopt(*found, samples)) break;
  }
}

int JammerFilter::sweeps_needed() const {
  for (std::size_t a = 0; a < tones_.size(); ++a) {
    for (std::size_t b = 0; b < a; ++b) {
      if (std::abs(tones_[a].bin - tones_[b].bin) < kCrowdedBins) return kCrowdedSweeps;
    }
  }
  return tones_.size() > 1 ? kSweeps : 1;
}

void JammerFilter::cancel(std::span<const hal::Sample, kFrame> samples) {
  to_floats(samples, residual_);
  for (Tone& tone : tones_) {
    fill_phasors(0, tone.bin / kFrame, *tone.carrier);
    tone.fit = {};
  }
  for (int sweep = sweeps_needed(); sweep > 0; --sweep) {
    for (Tone& tone : tones_) {
      const ToneEnvelope more = remove_envelope(*tone.carrier, residual_, sweep > 1);
      tone.fit.level += more.level;
      tone.fit.slope += more.slope;
    }
  }
  residual_power_ = summarise_power(residual_).mean;
}

// A frequency error turns the phase through the frame, which shows as a slope at right angles to the level.
void JammerFilter::retune() {
  const double noise = std::max(residual_power_, kSilentPower) / kFrame;
  for (Tone& tone : tones_) {
    const double half_frame_rad = std::imag(tone.fit.slope * std::conj(tone.fit.level)) /
                                  (std::norm(tone.fit.level) + kHalfGainStrength * noise);
    tone.bin += std::clamp(half_frame_rad / kPi, -kMostRetuneBins, kMostRetuneBins);
  }
}

bool JammerFilter::adopt(double bin, std::span<const hal::Sample, kFrame> samples) {
  const auto is_near = [&](const Tone& tone) { return std::abs(tone.bin - bin) < kSameToneBins; };
  if (std::ranges::any_of(tones_, is_near)) return false;
  tones_.push_back({bin, kFirstStrength, {}, std::make_unique<FloatFrame>()});
  cancel(samples);
  for (int round = 0; round < kTuningRounds; ++round) {
    retune();
    cancel(samples);
  }
  return true;
}

void JammerFilter::drop_faded() {
  const double noise = std::max(residual_power_, kSilentPower) / kFrame;
  for (Tone& tone : tones_) {
    tone.strength += kStrengthGain * (std::norm(tone.fit.level) / noise - tone.strength);
    tone.strength = std::min(tone.strength, kMostStrength);
  }
  std::erase_if(tones_, [](const Tone& tone) { return tone.strength < kLeastStrength; });
}

}  // namespace canopy::dsp
