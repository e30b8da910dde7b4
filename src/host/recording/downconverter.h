// Turns a front end's values, at any rate and IF, into the core's frames.
#pragma once

#include "dsp/conditioning/polyphase.h"
#include "hal/correlator.h"
#include "hal/samples.h"
#include "recording/description.h"

namespace canopy::recording {

// One millisecond in the band that was asked for.
using FrameView = std::span<hal::Sample>;

// The first frame starts at the instant of the first sample: the filter has no delay.
class Downconverter {
 public:
  // With `lead_samples`, the first frame starts that much later.
  Downconverter(const Format& format, hal::Band band, double lead_samples = 0);

  int samples_per_frame() const { return static_cast<int>(out_.size()); }

  // The samples that must still be pushed before the next frame can be pulled.
  std::size_t wanted() const;
  // The same, without those past the frame's end that only the filter needs. Zeros may stand in for them.
  std::size_t needed() const;

  // Takes out the mean of what it is given, so give it about a millisecond at a time.
  void push(std::span<const float> values);
  // False if the samples are all alike. The frame is then all zeros, which the correlator takes as lost.
  bool pull(FrameView frame);

  // Whether the samples are bytes at the band's rate with L1 in the middle. Then each frame's own bytes may
  // go to this in place of push() and pull(), which takes a tenth of the time.
  bool is_direct() const { return is_direct_; }
  bool convert(ByteView bytes, FrameView frame);

 private:
  using Complex = std::complex<float>;

  std::size_t missing(double end) const;
  float gain_at(float power, bool alive);
  void mix(std::span<Complex> samples);

  Format format_;
  dsp::Polyphase filter_;
  double cycles_per_sample_;
  double cycles_ = 0;
  std::vector<Complex> turns_;  // the oscillator over one run of samples
  std::vector<Complex> in_;
  double position_;  // of the next frame in in_
  std::vector<Complex> out_;
  float power_ = 0;
  bool is_direct_;
};

}  // namespace canopy::recording
