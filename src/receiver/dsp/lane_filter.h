// Makes a frame's rows for the lanes, at a level that their bytes can hold and around a chosen carrier.
#pragma once

#include <memory>
#include <optional>

#include "dsp/lane_shape.h"

namespace canopy::dsp {

class LaneFilter {
 public:
  // What a pass over the frames needs of them.
  struct Tuning {
    int shift_khz = 0;      // this frequency is moved to zero. Its phase is zero as each frame starts
    bool is_quiet = false;  // the level leaves room for a signal that holds all of the power
  };

  struct Output {
    LaneRows rows;
    LaneShape::Noise noise;  // zero if the frame was lost or silent
  };

  // The source's frames are those of the band.
  LaneFilter(hal::SampleSource& source, hal::Band band) : source_(source), band_(band) {}

  // The frames of a pass share their gain for as long as it suits them. Frames of unequal gain would have
  // unequal weights in a sum, which loses signal.
  void begin_pass(Tuning tuning);
  // `reads_on` says that the next frame is wanted next.
  void filter(std::int64_t index, bool for_pilots, bool for_gps, bool reads_on);

  const Output& output(gnss::Modulation modulation) const {
    return modulation == gnss::Modulation::kBpsk ? gps_ : pilots_;
  }

 private:
  // Only a front end that is off its level or its frequency needs this.
  struct Mixer {
    std::optional<int> shift_khz;
    std::array<Planes<std::int16_t>, kWideFrame / kFrame> unturn;
    std::array<hal::Sample, kWideFrame> samples;
  };

  std::span<const hal::Sample> mixed(std::span<const hal::Sample> samples);
  // Returns the RMS of I or Q in the louder kind of rows.
  float make_rows(std::int64_t index, std::span<const hal::Sample> samples, LaneRows* pilots, LaneRows* gps,
                  std::span<const hal::Sample> upcoming);

  Output pilots_;
  Output gps_;
  hal::SampleSource& source_;
  hal::Band band_;
  Tuning tuning_;
  float gain_ = 1;
  std::unique_ptr<Mixer> mixer_;
  std::unique_ptr<ChipFrame> chips_;  // in the narrow band
};

}  // namespace canopy::dsp
