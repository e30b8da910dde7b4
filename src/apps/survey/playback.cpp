#include "survey/playback.h"

namespace canopy::survey {
namespace {

constexpr std::int64_t kHeldFrames = 512;

NextFrame frames_of(const recording::Description& samples) {
  const auto reader = std::make_shared<recording::Reader>(
      samples, [](const std::string& /*given on the first reading*/) {}, samples.format.band());
  return [reader](std::span<hal::Sample> frame) { return reader->read_frame(frame); };
}

}  // namespace

bool is_gap(std::span<const hal::Sample> frame) {
  return std::ranges::all_of(frame, [](hal::Sample sample) { return sample.i == 0 && sample.q == 0; });
}

Playback::Playback(NextFrame next, hal::Band band, const gnss::CodeBook& codes)
    : next_(std::move(next)),
      samples_per_frame_(hal::samples_per_ms(band)),
      ring_(kHeldFrames * samples_per_frame_),
      correlator_(*this, codes) {}

Playback::Playback(const recording::Description& samples, const gnss::CodeBook& codes)
    : Playback(frames_of(samples), samples.format.band(), codes) {}

hal::Correlator& Playback::holding(std::span<const hal::Replica> blocks) {
  // The correlator's filters look a few frames ahead.
  constexpr int kAheadFrames = hal::kMsPerBlock + 4;
  std::int64_t wanted = end_;
  for (const hal::Replica& block : blocks)
    wanted = std::max(wanted, block.first_sample / hal::kSamplesPerMs + kAheadFrames);
  if (wanted == end_) return correlator_;
  for (; end_ < wanted; ++end_) {
    if (read_ == end_ && next_(slot(read_))) ++read_;
  }
  correlator_.end_sample();
  return correlator_;
}

std::span<const hal::Sample> Playback::frame(std::int64_t index) {
  if (index < std::max(kFirstFrame, read_ - kHeldFrames + 1) || index >= read_) return {};
  return slot(index);
}

std::span<hal::Sample> Playback::slot(std::int64_t index) {
  return std::span(ring_).subspan(index % kHeldFrames * samples_per_frame_, samples_per_frame_);
}

}  // namespace canopy::survey
