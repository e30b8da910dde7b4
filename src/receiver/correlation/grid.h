// A grid: one device's correlation slices for a part of an epoch, or for the sum of its first parts, as it is
// logged and shared.
#pragma once

#include <optional>

#include "correlation/reference.h"
#include "correlation/shape.h"
#include "correlation/time_vote.h"
#include "hal/output.h"

namespace canopy::device {

// The time between the halves of a block, whose phase difference measures Doppler.
inline constexpr double kHalfBlockS = gnss::kBitS / 2;

// The product of a pilot's neighbouring blocks has twice the size and twice the phase of a GPS turn, so this
// many times its imaginary part.
inline constexpr float kPilotTurnGain = 4;

// Noise that is integrated coherently is a sum of few squares, and at the extreme exponential. This widens
// its deviation until it passes five of them no more often than a sum of plain blocks does. `skew` is half
// the skewness that the integration adds: one over the root of the number of squares.
inline double tail_factor(double skew) { return std::max(0.8 + 1.3 * std::min(skew, 1.0), 1.0); }

// One satellite's power around the expected peak.
struct Slice {
  gnss::SatelliteId id;
  Taps taps = Taps::Zero();  // a pilot has only the middle hal::kPilotTaps
  // The Doppler axis at the middle tap: twice the mean of conj(first half) * second half. Its real and
  // imaginary parts are the contrasts between cells 50 Hz apart, and its phase turns with the frequency
  // offset. A pilot has the same, measured between neighbouring blocks.
  std::complex<float> turn;
  float level = 0;  // the power expected from earlier epochs, so a weight that this epoch's noise cannot bias
  float step = 0;   // of the quantiser; set by decoding
  // Noise alone has a variance of 1 / looks at each tap. Beside a peak of power p, the variance of the slope
  // is 1 + gain * p times what it is without. Both rise when blocks are integrated together.
  float looks = 0;
  float gain = 1;
  float turn_variance = 0;  // of each part of `turn`, rounding included; set by decoding
  // The sender has looked beyond this pilot's slice, and its highest tap is on no side peak.
  bool holds_main_peak = false;
  std::uint32_t prediction =
      0;  // the low bits of the range that the sender predicted, if its grid states them

  // The deviation of a tap without signal, widened for its tail. One slice is tested against this.
  double noise_sigma() const {
    const double sigma = 1 / std::sqrt(looks);
    return sigma * tail_factor((gain - 1) * sigma);
  }
};

// What a device that is short of CPU leaves out at the start of its window. Earlier formats have no other
// gap.
inline constexpr double kGapS = 0.46;

// How far the sender trusts its reference.
enum class LockState : std::uint8_t {
  kFollowing,  // coasted, or taken from a peer and not yet confirmed
  kFound,      // its own search or signal says so
  kConfirmed,  // the last epoch's signal was there, from enough devices
};

// A slice lies about the range that its sender's navigation records predict, and a peer may have other
// records.
struct Basis {
  static constexpr unsigned kDigestBits = 15;
  static constexpr unsigned kPredictionBits = 18;
  static constexpr double kPredictionStepM = 0.5;

  std::uint16_t digest = 0;  // of the records of the grid's satellites, and of the ionosphere's terms
  bool has_predictions = false;
};

using Trend = std::array<double, 2>;

// The vote on the time and the head start are not in its payload. They travel beside it, and are not
// logged.
struct Grid {
  Reference reference;
  LockState lock_state = LockState::kFollowing;
  TimeVote time;
  double looks = 0;                     // the number of 20 ms blocks in each cell
  std::vector<Slice> slices;            // in order of id
  hal::Band band = hal::Band::kNarrow;  // of the pilots
  double gap_s = 0;                     // what it leaves out at the start of the window, in whole blocks
  double to_s = 2 * kMiddleS;           // the end of its signal within the window, in whole blocks
  // Its sender's links are slow, and it asks for its peers' grids this much earlier than usual, in whole
  // blocks.
  double head_start_s = 0;
  // How far the power in each third of the window so far stands from the third before it, in deviations.
  Trend trend{};
  Basis basis{};
  // Not sent. For each slice, how much longer its sender predicted the range than the reader's records do, or
  // infinity if that is unknown. Empty if they predict the same.
  std::vector<float> record_offsets_m{};
  // As in link::Message. It travels beside the payload too.
  std::optional<std::uint8_t> ride_reach_m{};

  // Of one of `slices`.
  double record_offset_m(const Slice& slice) const {
    return record_offsets_m.empty() ? 0 : record_offsets_m[static_cast<std::size_t>(&slice - slices.data())];
  }
  // The start of the signal of an epoch's first part, and so of every sum.
  double from_s() const { return gap_s; }
};

// The sum of a device's parts from hal::kFirstPart to the one in `id`.
struct NamedGrid {
  hal::GridId id;
  Grid grid;
  double peak_power = 0;
  // Its sender could not name the epoch, so it is in no log. It may show where to look, but enters no fix.
  bool provisional = false;
};

// A grid of 28 satellites takes about 112 bytes. One that would take more than this, its predictions aside,
// is rounded more coarsely.
inline constexpr std::size_t kMostGridBytes = 180;
// The cells of an absurdly loud grid stay large however it is rounded. It loses its last satellites until it
// is no longer than this, so that it fits a message's field.
inline constexpr std::size_t kLongestGridBytes = 250;

Bytes encode_grid(const Grid& grid);
std::optional<Grid> decode_grid(ByteView payload, Epoch epoch);

gnss::SatelliteSet satellites_in(const Grid& grid);

// A grid this many times stronger than a sound one is taken to be under a repeater. That adds 20 dB, and
// sound devices differ by a few dB.
inline constexpr double kRepeaterPowerRatio = 8;

}  // namespace canopy::device
