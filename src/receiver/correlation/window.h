// Correlates one epoch's samples against a reference, open loop, and reduces them to slices.
#pragma once

#include "correlation/grid.h"
#include "correlation/sky.h"

namespace canopy::device {

// One data bit, integrated coherently. Noise in a full block has variance 1 at each tap.
struct Block {
  int bit = 0;
  float fill = 0;
  std::array<std::complex<float>, hal::kTaps> taps{};
  std::array<std::complex<float>, hal::kQuarters> quarters{};  // of the middle tap, which is their sum
};

// One satellite's blocks, in order and without holes.
struct BlockSeries {
  gnss::SatelliteId id;
  std::vector<Block> blocks;
  // The highest power at any code phase outside the taps, if it stands out from the noise.
  float elsewhere = 0;
  hal::Band band = hal::Band::kNarrow;
};

// Seconds of a window in which no signal is taken.
struct Gap {
  double from_s = 0;
  double to_s = 0;
};

// The samples of a gap in this reference's window.
hal::Interval samples_in(const Gap& gap, const Reference& reference);

class Window {
 public:
  // Blocks that reach into the gap stay empty, as if their samples had been lost.
  Window(const Reference& reference, const Sky& sky, double to_s, const Gap& gap = {});

  // Correlates the blocks whose samples have arrived.
  void advance(hal::Correlator& correlator);
  // Drops the blocks in which most satellites are far stronger than in the rest of the window. A repeater
  // that is on for a few blocks would move the peaks, and hardly raise the mean power.
  void blank_bursts();
  bool complete() const { return done_ == pending_.size(); }

  const Reference& reference() const { return reference_; }
  const std::vector<BlockSeries>& tracks() const { return tracks_; }

 private:
  struct Pending {
    std::size_t track;
    BitBlock block;
    bool is_taken;
  };

  void look_elsewhere(hal::Correlator& correlator, std::int64_t last_start);

  Reference reference_;
  std::vector<std::vector<hal::Replica>> lookouts_;  // for each track, until they are scanned
  std::vector<Pending> pending_;                     // in order of time
  std::size_t done_ = 0;
  std::vector<BlockSeries> tracks_;
};

// The mean power of each track's blocks. Levels, lock state and time are left for the caller.
Grid slice_tracks(const Reference& reference, std::span<const BlockSeries> tracks);

// The frequency offset common to all tracks, up to 100 Hz either way, if the signal is strong enough to tell.
std::optional<double> common_offset_hz(std::span<const BlockSeries> tracks);

}  // namespace canopy::device
