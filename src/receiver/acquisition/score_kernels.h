// The inner loops of collective detection, with the vector width chosen at run time. Scores are bytes, so
// that one instruction adds a satellite at up to 64 clocks.
#pragma once

#include <cstdint>
#include <span>

#include "hal/correlator.h"

namespace canopy::device {

// Profiles are read at every half lag, which is one tap.
inline constexpr int kClockCells = 2 * hal::kSamplesPerMs;
// The kernels work on whole multiples of so many cells.
inline constexpr int kCellsPerVector = 64;
constexpr int whole_vectors(int cells) {
  return (cells + kCellsPerVector - 1) / kCellsPerVector * kCellsPerVector;
}
inline constexpr int kCellsPerStretch = 32;
inline constexpr int kStretches = kClockCells / kCellsPerStretch;
inline constexpr int kCellsPerGroup = 4;

struct ByteScores {
  float mean = 0;  // of the profile
  float per_sigma = 0;
  // Twice round the code, so that shifts need no wrap.
  std::array<std::uint8_t, std::size_t{2} * kClockCells> cells;
  std::array<float, kStretches> highest_sigmas;  // in each stretch
  // For cell c, the highest of a group from there on is at [c % kCellsPerGroup][c / kCellsPerGroup].
  std::array<std::array<std::uint8_t, std::size_t{2} * kClockCells / kCellsPerGroup>, kCellsPerGroup> groups;
};

// Fills in the rest from the first round of the cells.
void complete_cells(ByteScores& scores);

// A cell between two lags gets their sum times `between`. No score exceeds `most`.
void score_profile(const hal::LagProfile& profile, float between, int most, ByteScores& scores);

// highest[c] becomes the greatest, over the places, of the sum over s of rows[s][offset + c]. `offsets` holds
// one for each row at each place. No sum may exceed 255. The rows are ByteScores::cells.
void highest_sums(std::span<const std::uint8_t* const> rows, std::span<const std::uint16_t> offsets,
                  std::span<std::uint8_t> highest);

struct BestSum {
  int sum = -1;
  int clock = 0;
  int place = 0;
};

// The greatest of those sums at the first so many `clocks`, if it reaches `least`. Of equal ones it is that
// of the first clock, and then of the first place. The groups' sums limit their cells', so few of those are
// added up.
BestSum best_sum(std::span<const ByteScores* const> scores, std::span<const std::uint16_t> offsets,
                 int clocks, int least);

// Wherever `power` exceeds `highest`, replaces that and sets `labels` to `label`.
void keep_highest(const hal::LagProfile& power, float label, hal::LagProfile& highest,
                  hal::LagProfile& labels);

}  // namespace canopy::device
