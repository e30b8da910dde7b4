// Correlates one epoch's samples against a reference, open loop, and reduces them to slices.
#pragma once

#include "correlation/cross_correlation.h"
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
  std::size_t part_from = 0;             // the first block of the part that is being taken
  std::vector<std::size_t> part_ends{};  // the blocks up to the end of each part that has been cut
  gnss::KnownBits bits{};                // as predicted, for GPS

  std::span<const Block> first_parts(std::size_t parts) const {
    return std::span(blocks).first(part_ends[parts - 1]);
  }
  std::span<const Block> part() const { return std::span(blocks).subspan(part_from); }
};

// The samples between two times of this reference's window.
hal::Interval samples_in(const Reference& reference, double from_s, double to_s);

// A block belongs to the part in which it ends.
class Window {
 public:
  // Takes the signal from `from_s` to `to_s`. The first part ends at `first_part_s`.
  Window(const Reference& reference, const Sky& sky, double from_s, double first_part_s, double to_s);

  // Correlates the blocks of the present part whose samples have arrived. If it `may_wait`, it leaves a few
  // for the next call.
  void advance(hal::Correlator& correlator, bool may_wait = false);
  // Moves the end of the present part on. Its blocks that have not arrived by now stay empty.
  void extend_part(double to_s);
  // Starts the next part, which is empty until it is extended.
  void begin_part();
  // Drops the blocks in which most satellites are far stronger than in the rest of the window. A repeater
  // that is on for a few blocks would move the peaks, and hardly raise the mean power.
  void blank_bursts();

  const Reference& reference() const { return reference_; }
  const std::vector<BlockSeries>& tracks() const { return tracks_; }

 private:
  struct Pending {
    std::size_t track;
    BitBlock block;
  };

  void schedule(std::span<const std::vector<BitBlock>> by_track);
  void look_elsewhere(hal::Correlator& correlator, std::int64_t last_start);

  std::int64_t last_start_at(double to_s) const;

  Reference reference_;
  std::int64_t last_start_;                          // of a block of the present part
  std::vector<std::vector<hal::Replica>> lookouts_;  // for each track, until they are scanned
  std::vector<Pending> pending_;                     // in order of time
  std::size_t done_ = 0;
  std::vector<BlockSeries> tracks_;
  LeakCanceller canceller_;
};

// At each tap, over the noise. It is zero where the blocks have no samples.
Taps mean_power(std::span<const Block> blocks);

// The mean power of each track's blocks in the present part. Levels, lock state and time are left for the
// caller.
Grid slice_tracks(const Reference& reference, std::span<const BlockSeries> tracks);

// The products of neighbouring quarters of the tracks' blocks, added up. The phase turns with the frequency
// offset.
struct QuarterTurn {
  std::complex<double> sum;
  double variance = 0;        // of each part of the sum, if there is no signal
  double noise_variance = 0;  // the same by noise alone, which is far less beside a strong signal
};
QuarterTurn quarter_turn(std::span<const BlockSeries> tracks);

// The frequency offset common to all tracks, up to 100 Hz either way, if the signal is strong enough to tell.
std::optional<double> common_offset_hz(std::span<const BlockSeries> tracks);

}  // namespace canopy::device
