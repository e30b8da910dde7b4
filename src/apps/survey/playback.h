// Plays a recording into the device's own correlator, as fast as its blocks are asked for.
#pragma once

#include "dsp/sample_correlator.h"
#include "recording/reader.h"

namespace canopy::survey {

// The recording begins at this frame, so that no guess of the time puts a block before frame 0.
inline constexpr std::int64_t kFirstFrame = 5000;

// A recorder leaves zeros for a gap, and a reader gives them for a silent front end.
bool is_gap(std::span<const hal::Sample> frame);

// Fills in the recording's next millisecond. False at its end.
using NextFrame = std::function<bool(std::span<hal::Sample>)>;

class Playback final : hal::SampleSource {
 public:
  Playback(NextFrame next, hal::Band band, const gnss::CodeBook& codes);
  Playback(const recording::Description& samples, const gnss::CodeBook& codes);
  Playback(const Playback&) = delete;
  Playback& operator=(const Playback&) = delete;
  ~Playback() override = default;

  // A correlator that holds these blocks. They must span under 300 ms, and begin no earlier than that before
  // the end of the last ones. Samples outside the recording count as lost.
  hal::Correlator& holding(std::span<const hal::Replica> blocks);

 private:
  int samples_per_frame() const override { return samples_per_frame_; }
  std::int64_t end_frame() override { return end_; }
  std::span<const hal::Sample> frame(std::int64_t index) override;
  std::span<hal::Sample> slot(std::int64_t index);

  NextFrame next_;
  int samples_per_frame_;
  std::vector<hal::Sample> ring_;
  std::int64_t end_ = kFirstFrame;
  std::int64_t read_ = kFirstFrame;  // behind `end_` once the recording is over
  dsp::SampleCorrelator correlator_;
};

}  // namespace canopy::survey
