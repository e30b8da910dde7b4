// The widest region of one own solution beside each of the peers' estimates of a storm. A fix has about
// 100,000 such pairs, so this uses vector instructions, chosen at run time.
#pragma once

#include "integrity/pooled_storm.h"

namespace canopy::integrity {

// The peers' fits that lack their wrong ranges. There is a column for each first of those, and a row for each
// second. If only one range may be wrong, it is the second, and the only column leaves no first one out.
struct StormSubsets {
  // The rows have zeros up to a multiple of this.
  static constexpr int kPadding = 16;

  explicit StormSubsets(const PooledStorm& storm);

  // Leaving a range out takes its fitted error out of it, and adds that error's variance.
  struct Column {
    Eigen::Index first = 0;
    Eigen::Index seconds = 0;  // how many rows it has
    float error_m = 0;
    float variance_m2 = 0;
  };
  std::vector<Column> columns;
  Eigen::ArrayXXf errors_m;
  Eigen::ArrayXXf variances_m2;
  Eigen::ArrayXXf links;   // the share of the first range's residual that the second one's holds
  Eigen::ArrayXXf shares;  // as in PooledStorm
  Quantiles quantiles;
};

// An own solution, corrected by the plane that all of the peers' ranges give. Covariances are stated as their
// east, north and mixed elements.
struct CorrectedSolution {
  std::array<float, 2> from_fix_m{};
  std::array<float, 3> own_m2{};    // by the own ranges' errors
  std::array<float, 3> plane_m2{};  // by the plane's error, at the peers' stated variances
  std::array<float, 3> cross_m2{};  // what it adds to their sum if both have the same excess paths
  // East and north, for each of the peers' ranges: how far a metre of it moves the correction, and the
  // covariance of the solution with its element of Residuals::right. They are padded as the subsets' rows
  // are.
  std::array<const float*, 2> gains{};
  std::array<const float*, 2> shared{};
};

// The farthest from the fix that the region reaches beside any of the subsets.
double widest_level_m(const CorrectedSolution& solution, const StormSubsets& subsets);

}  // namespace canopy::integrity
