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
// A fast carrier comes off once for each run of a lane.
inline constexpr int kRuns = 2;
inline constexpr int kRunChips = kLaneChips / kRuns;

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

// Carrier phases count in 256ths of a cycle for a frame, and in 64ths for its lanes.
inline constexpr int kFramePhases = 256;
inline constexpr int kLanePhases = 64;
inline constexpr int kLaneCarrierScale = 63;

// A frame after one chip's matched filter.
struct LaneRows {
  static constexpr int kLags = 5;

  std::array<LaneRow, kPilotLattice.rows()> values{};
  // For each run and then the whole lane, and for each start: 128 plus half the sum of its rows, a chip
  // apart.
  std::array<std::array<LaneRow, kPilotLattice.starts()>, kRuns + 1> half_totals{};
  // Half of kLanePhases in the lanes whose values are negated, and zero in the others.
  LaneBytes half_turns{};
  // The mean of a value times the conjugate of that so many rows later, estimated from some of the rows.
  std::array<float, kLags> lags{};
};

// Where the middle of row 0 lies in a wide frame, in samples, for a chip that is a whole number of chips from
// the frame's start. Lanes start 4 samples early, and on average a sixteenth more before their chips.
inline constexpr double kPilotRowSamples = 1.5 - 4.0625;
inline constexpr double kGpsRowSamples = 2.5 - 4.0625;

// 1023 chips last 4096 samples, so each pair of lanes starts an eighth of a sample later than the last. These
// weights of three samples, in sixteenths, slide a pair by its eighths. They also smooth all pairs about as
// much as half a chip does. Linear interpolation smooths them unequally, which loses 0.04 dB.
inline constexpr std::array<std::array<int, 3>, 8> kSlideWeights = {
    {{8, 8, 0}, {7, 8, 1}, {5, 10, 1}, {4, 10, 2}, {2, 12, 2}, {2, 10, 4}, {1, 10, 5}, {1, 8, 7}}};

// Filters a wide frame for the pilots and for GPS, either of which may be null. Pair p of lanes is negated if
// bit p of `negated` is set. A front end's samples come from far memory, so the `upcoming` ones are fetched
// meanwhile.
//
// After the slide, the pilots' filter is (1, 0, -1) / 2. That of GPS is (1, 0, 1) / 2 and then (9, 14, 9) /
// 32, whose null keeps the code's first side lobe from aliasing.
void filter_lanes(std::span<const hal::Sample, kWideFrame> frame, std::uint32_t negated, LaneRows* pilots,
                  LaneRows* gps, std::span<const hal::Sample> upcoming = {});

// Row r is the frame's quarter chip r - kChipPhases. Lanes are negated as above.
void transpose_chips(const ChipFrame& frame, std::uint32_t negated, LaneRows& pilots);

// Running sums, in an order that depends on the instruction set.
struct LaneSums {
  alignas(kLanes) std::int32_t of[kMostLatticeTaps + 1][2][kLanes / sizeof(std::int32_t)]{};
};

// One replica in one frame.
struct LaneReplica {
  LaneBytes carrier{};  // each lane's phase against the frame's
  // For each run, bit j of byte l is set if its chip j in lane l is negative.
  std::array<const std::uint8_t*, kRuns> code{};
  int first_row = 0;
  std::array<std::uint8_t, kRuns> phases{};  // of the frame, for each run
  // The lanes that count. They start with the first, or end with the last.
  int from = 0;
  int to = kLanes;
};

// Adds to each tap half the sum of its rows' values times the code and kLaneCarrierScale times the carrier's
// conjugate. Half of each lane's sum, and each total of 4 rows, must fit a byte.
using Despread = void (*)(const LaneRows& rows, const LaneReplica& replica, LaneSums& sums);
// A block chooses its kernel once. That for a slow carrier is quicker, and takes the first phase for both
// runs.
Despread despread_for(Lattice lattice, bool is_fast);

// For each of the lattice's taps, its weight in each of a quarter's cells. The rest is padding.
struct alignas(64) CellWeights {
  std::array<std::array<float, 16>, kMostLatticeTaps> of{};
};

// How a quarter's sums become its cells.
struct LaneQuarter {
  // The weights lie this share of the way from those pointed to, to the next.
  const CellWeights* weights = nullptr;
  float towards_next = 0;
  float row_rad = 0;  // the carrier's turn from one tap to the next, which is undone about the middle one
  // As fill_quarter() takes them.
  float fill = 0;
  float noise = 0;
  float peak_share = 0;
};

// Leaves the sums at zero. Returns the highest power of the cells, or zero if noise could give it.
float take_cells(Lattice lattice, LaneSums& sums, const LaneQuarter& quarter,
                 std::span<std::complex<float>, hal::kTaps> cells);

}  // namespace canopy::dsp
