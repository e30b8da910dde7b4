// A recording as a front end, read only as far as the device has got.
#pragma once

#include "hal/samples.h"
#include "recording/reader.h"

namespace canopy::pool {

class RecordedSamples final : public hal::SampleSource {
 public:
  // Throws InputError.
  RecordedSamples(const recording::Description& description, recording::Warn warn);

  // Reads the frames that have ended by then. Throws InputError.
  void advance(LocalNs now);
  // Known once the end has been reached.
  std::optional<LocalNs> length_ns() const { return length_ns_; }

  int samples_per_frame() const override { return reader_.samples_per_frame(); }
  std::int64_t end_frame() override { return end_frame_; }
  std::span<const hal::Sample> frame(std::int64_t index) override;

 private:
  static constexpr std::int64_t kHeldFrames = 400;

  std::span<hal::Sample> slot(std::int64_t index);

  recording::Reader reader_;
  std::vector<hal::Sample> ring_;
  std::array<bool, kHeldFrames> delivered_{};
  std::int64_t end_frame_ = 0;
  std::optional<LocalNs> length_ns_;
};

}  // namespace canopy::pool
