// Cancels carriers in the samples: jammers, spurs and a front end's DC offset.
#pragma once

#include <memory>

#include "dsp/conditioning/tone_detector.h"
#include "dsp/frame_ring.h"
#include "dsp/kernels/float_kernels.h"

namespace canopy::dsp {

// While there is no carrier it hands on the source's own frames, and looks at one in sixteen.
// A frame of nothing but zeros, before or after cancelling, counts as lost.
class JammerFilter final : public hal::SampleSource {
 public:
  static constexpr std::size_t kMaxTones = 8;

  // The source's frames have kFrame or kWideFrame samples. Tones are fitted to kFrame samples at a time.
  explicit JammerFilter(hal::SampleSource& source)
      : source_(source), cleaned_(kHeldFrames, source.samples_per_frame()) {}

  int samples_per_frame() const override { return source_.samples_per_frame(); }
  std::int64_t end_frame() override;
  std::span<const hal::Sample> frame(std::int64_t index) override;

  std::size_t tones() const { return tones_.size(); }

 private:
  struct Tone {
    double bin = 0;       // its frequency, in cycles over kFrame samples
    double strength = 0;  // smoothed power over that of the noise in a bin
    ToneEnvelope fit;     // in the present samples
    std::unique_ptr<FloatFrame> carrier;
  };

  void process(std::int64_t index);
  void find_tones(std::span<const hal::Sample, kFrame> samples);
  int sweeps_needed() const;
  void cancel(std::span<const hal::Sample, kFrame> samples);
  void retune();
  bool adopt(double bin, std::span<const hal::Sample, kFrame> samples);
  void drop_faded();

  FloatFrame residual_;
  hal::SampleSource& source_;
  ToneDetector detector_;
  FrameRing cleaned_;
  std::vector<Tone> tones_;
  float residual_power_ = 0;
  std::int64_t end_ = 0;
  std::int64_t next_ = 0;  // the first frame not yet looked at
  std::int64_t next_probe_ = 0;
};

}  // namespace canopy::dsp
