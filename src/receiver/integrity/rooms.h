// A pool is not one room. Devices that see different satellites cannot check each other's clocks or
// reflections, so a pool's ranges may have more than one clock, and more wrong satellites than one venue has.
#pragma once

#include "integrity/range.h"

namespace canopy::integrity {

// Each device's part in each joint peak, with a row for each range and a column for each device.
struct PeakShares {
  Eigen::ArrayXXd power;      // as measured, so noise can make one negative. Each row adds up to 1
  Eigen::ArrayXXd variance;   // of that, from noise
  Eigen::ArrayXXd pull_m;     // how far it draws the peak. Each row adds up to 0
  std::vector<bool> is_tied;  // whether ranging gives its clock
};

// Sets what the clocks of the devices that are not tied can add to each range.
void allow_for_clocks(std::span<Pseudorange> ranges, const PeakShares& shares);

// A view is a set of satellites that holds no more wrong ones than one venue may have, because those who see
// one of them have a share in each other. These are the ranges of the largest views.
struct Views {
  std::vector<Pseudorange> ranges;
  std::vector<int> further{};  // the sizes of the views after the first, in the order of the ranges
  // How many times further than the whole pool they can follow the misplacing of their devices.
  double lever_gain = 1;
};

Views views_of(std::span<const Pseudorange> ranges, const PeakShares& shares, int wrong_in_a_room);

}  // namespace canopy::integrity
