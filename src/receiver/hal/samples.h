// The stream from a radio front end.
#pragma once

#include "base/types.h"
#include "hal/sleep.h"

namespace canopy::hal {

// Complex baseband, I + jQ. Gain control holds the total power steady; see kSampleRms.
struct Sample {
  std::int8_t i = 0;
  std::int8_t q = 0;
};

// The RMS of each of I and Q that gain control aims at.
inline constexpr double kSampleRms = 16;

// A source that makes its frames on demand need keep only this many.
inline constexpr int kViewedFrames = 128;

// Samples come in frames of one local millisecond: frame m starts at m ms on the device's oscillator.
class SampleSource {
 public:
  virtual ~SampleSource() = default;
  virtual int samples_per_frame() const = 0;
  // Frames before this one have been delivered or lost.
  virtual std::int64_t end_frame() = 0;
  // Empty if the frame was dropped or is no longer held. At least the last 400 are held. The view lasts until
  // the next call of end_frame(), or until a frame kViewedFrames or more from it is asked for.
  virtual std::span<const Sample> frame(std::int64_t index) = 0;
  // No one needs these frames, and they may be left out. Each call replaces the last.
  virtual void allow_sleep(const SleepPlan& /*frames*/) {}
};

}  // namespace canopy::hal
