// The inner loops of the search for the own signal's place, which sum the satellites' profiles at every
// clock. Each clock has a lane and is summed in the order of the profiles, so every processor gives the same
// digits.
#pragma once

#include <Eigen/Core>
#include <span>

namespace canopy::device {

inline constexpr int kProfileClocks = 32;

// Both read a column of `powers` for each profile, and a column of `steps` for each place. A place's steps,
// rounded, move each profile's clocks from the middle of its column, as far as its ends let them.

struct HighestSum {
  Eigen::Index place = 0;
  int clock = 0;
  float sum = 0;
};
// Of equal sums, the first.
HighestSum highest_sum(const Eigen::ArrayXXf& powers, const Eigen::MatrixXd& steps);
// The least that the profiles lack of `wanted` at any place and clock, without those that lack most there:
// none, one or two.
float least_shortfall(const Eigen::ArrayXXf& powers, const Eigen::MatrixXd& steps,
                      std::span<const float> wanted, int left_out);

}  // namespace canopy::device
