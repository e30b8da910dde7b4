// What the residuals of a device's peers leave open of a storm. Each peer has a free place and clock in that
// fit, so it needs no layout, and no ride can mislead it. docs/derivations.md has the model.
#pragma once

#include "integrity/peers.h"

namespace canopy::integrity {

// A weighted fit that has taken some errors of the ranges out. With further errors `e` taken out of the
// advances, its chi-square is `chi2 - 2 e' right + e' normal e`.
struct Residuals {
  Eigen::MatrixXd normal;  // which is also the covariance of `right`
  Eigen::VectorXd right;
  double chi2 = 0;

  // Lets the ranges have these further errors, a column for one deviation of each. Returns the covariance
  // that the fit leaves them.
  Eigen::MatrixXd allow_for(const Eigen::MatrixXd& errors_m);
};

struct PooledStorm {
  // The peers' ranges in their largest view. Their shared variances hold the storm's bend.
  std::vector<Pseudorange> ranges;
  double bend_m_deg = 0;
  double risk = 1;  // that the storm's chance leaves for a region beside it

  // The fit to all of them. The storm advances a range by gnss::plane_gradient() times the plane.
  Vec3 plane = Vec3::Zero();
  Mat3 covariance = Mat3::Zero();  // if the ranges have their stated variances
  Eigen::Matrix3Xd gains;          // of the plane, for a metre of each range
  Residuals residuals;

  // The share of those variances that a region must rest on. Element (j, i) is for the fit without ranges i
  // and j, where j < i. If only one may be wrong, the diagonal has it.
  Eigen::MatrixXd shares;
  int wrong_satellites = 1;
};

// By the devices that have a weight of 1 in `kept`, all of which must be sound. `question` is the pool's.
// Nothing if they show too few satellites.
std::optional<PooledStorm> pooled_storm(std::span<const Pseudorange> ranges, const Influence& influence,
                                        const Eigen::VectorXd& kept, const SeparationInput& question);

// What one deviation of each error that all devices' clocks share adds to each range: the whole milliseconds,
// and each further system's offset.
Eigen::MatrixXd time_errors_m(std::span<const Pseudorange> ranges, double time_limit_s);

// A row of gnss::plane_gradient() for each range.
Eigen::MatrixX3d plane_gradients(std::span<const Pseudorange> ranges);

}  // namespace canopy::integrity
