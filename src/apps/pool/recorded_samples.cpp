#include "pool/recorded_samples.h"

namespace canopy::pool {

RecordedSamples::RecordedSamples(const recording::Description& description, recording::Warn warn)
    : reader_(description, std::move(warn), description.format.band()),
      ring_(kHeldFrames * reader_.samples_per_frame()) {}

std::span<hal::Sample> RecordedSamples::slot(std::int64_t index) {
  return std::span(ring_).subspan(index % kHeldFrames * samples_per_frame(), samples_per_frame());
}

void RecordedSamples::advance(LocalNs now) {
  for (; end_frame_ < now / kNsPerMs; ++end_frame_) {
    if (!length_ns_ && !reader_.read_frame(slot(end_frame_))) length_ns_ = end_frame_ * kNsPerMs;
    delivered_[end_frame_ % kHeldFrames] = !length_ns_ && !reader_.is_silent();
  }
}

std::span<const hal::Sample> RecordedSamples::frame(std::int64_t index) {
  const bool held = index >= 0 && index < end_frame_ && index >= end_frame_ - kHeldFrames;
  return held && delivered_[index % kHeldFrames] ? slot(index) : std::span<hal::Sample>();
}

}  // namespace canopy::pool
