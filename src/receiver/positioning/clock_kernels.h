// The inner loops of the search for the own signal's place, which sum the satellites' profiles at every
// clock. Each clock has a lane and is summed in the order of the rows, so every processor gives the same
// digits.
#pragma once

#include <array>
#include <span>

namespace canopy::device {

inline constexpr int kProfileClocks = 32;
using ClockSums = std::array<float, kProfileClocks>;

// Each row points at one satellite's power at the first clock.
ClockSums sum_by_clock(std::span<const float* const> rows);
// The same for what each row lacks of `wanted`, without the rows that lack most at that clock: none, one or
// two.
ClockSums shortfall_by_clock(std::span<const float* const> rows, std::span<const float> wanted, int left_out);

}  // namespace canopy::device
