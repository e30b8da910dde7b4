// The tracking correlator's inner loops, with the vector width chosen at run time.
//
// A frame is cut into 64 lanes of 16 chips, and transposed: a row has one byte from each lane, and the next
// row is a fraction of a chip later. A filter is then an average of rows, and a code is a mask that picks the
// lanes to subtract, so a tap takes no product. The carrier comes off afterwards, once for each lane.
#pragma once

#include "dsp/kernels/fir_kernels.h"

namespace canopy::dsp {

inline constexpr int kLanes = 64;
inline constexpr int kLaneChips = 16;

// The rows that a signal is correlated on.
struct Lattice {
  int phases = 0;  // rows in a chip
  int taps = 0;    // successive rows, of which the first is from 0 to phases - 1

  // The rows that a tap can start at.
  constexpr int starts() const { return phases + taps - 1; }
  constexpr int rows() const { return starts() + (kLaneChips - 1) * phases; }
};
// Five quarter chips span a pilot's five taps at any code phase, and six half chips span the nine of GPS.
inline constexpr Lattice kPilotLattice{kChipPhases, hal::kPilotTaps};
inline constexpr Lattice kGpsLattice{2, 6};
inline constexpr int kMostLatticeTaps = kGpsLattice.taps;

struct alignas(kLanes) LaneBytes : std::array<std::int8_t, kLanes> {};
using LaneRow = std::array<LaneBytes, 2>;  // I and Q

// Carrier phases count in 256ths of a cycle for a frame, and in 32nds for its lanes.
inline constexpr int kFramePhases = 256;
inline constexpr int kLanePhases = 32;
inline constexpr int kLaneCarrierScale = 63;

// A frame after one chip's matched filter.
struct LaneRows {
  static constexpr int kLags = 5;

  std::array<LaneRow, kPilotLattice.rows()> values{};
  // Half the sum of the 16 rows, a chip apart, from each start.
  std::array<LaneRow, kPilotLattice.starts()> half_totals{};
  // Half of kLanePhases in the lanes whose values are negated, and zero in the others.
  LaneBytes half_turns{};
  // The mean of a value times the conjugate of that so many rows later, estimated from some of the rows.
  std::array<float, kLags> lags{};
};

// Where the middle of row 0 lies in a wide frame, in samples, for a chip that is a whole number of chips from
// the frame's start. Lanes start 4 samples early, and on average a sixteenth more before their chips.
inline constexpr double kPilotRowSamples = 1.5 - 4.0625;
inline constexpr double kGpsRowSamples = 2.5 - 4.0625;

// Filters a wide frame for the pilots and for GPS, either of which may be null. Lane l is negated if bit l of
// `negated` is set. A front end's samples come from far memory, so the `upcoming` ones are fetched meanwhile.
//
// The pilots' filter is (1, 1, -1, -1) / 4. That of GPS is (1, 1, 1, 1) / 4 and then (5, 6, 5) / 16, whose
// null keeps the code's first side lobe from aliasing.
void filter_lanes(std::span<const hal::Sample, kWideFrame> frame, std::uint64_t negated, LaneRows* pilots,
                  LaneRows* gps, std::span<const hal::Sample> upcoming = {});

// Row r is the frame's quarter chip r - kChipPhases.
void transpose_chips(const ChipFrame& frame, LaneRows& pilots);

// Running sums, in an order that depends on the instruction set.
struct LaneSums {
  alignas(kLanes) std::int32_t of[kMostLatticeTaps + 1][2][kLanes / sizeof(std::int32_t)]{};
};

// One replica in one frame.
struct LaneReplica {
  LaneBytes carrier{};  // each lane's phase against the frame's
  // Bit j of byte l is set if chip j of lane l is negative, in the first half of the lane and in the second.
  std::array<const std::uint8_t*, 2> code{};
  int first_row = 0;
  std::uint8_t phase = 0;
  // The lanes that count. They start with the first, or end with the last.
  int from = 0;
  int to = kLanes;
};

// Adds to each tap half the sum of its rows' values times the code and kLaneCarrierScale times the carrier's
// conjugate. Half of each lane's sum, and each total of 4 rows, must fit a byte.
void despread(Lattice lattice, const LaneRows& rows, const LaneReplica& replica, LaneSums& sums);

// Leaves the sums at zero. Taps beyond the lattice's mean nothing.
using LatticeTaps = std::array<std::complex<float>, kMostLatticeTaps>;
LatticeTaps take_taps(LaneSums& sums);

}  // namespace canopy::dsp
