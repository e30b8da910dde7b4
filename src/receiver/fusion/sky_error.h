// How wrong the position of a single grid can be within the envelope. docs/geometry-bound.md derives it.
#pragma once

#include "integrity/threats.h"
#include "relative_nav/neighbourhood.h"

namespace canopy::device {

// One slice, read at the position that was fitted to its grid.
struct SkyRange {
  Vec3 direction = Vec3::Zero();  // to the satellite: east, north, up
  double residual_m = 0;
  double noise_m2 = 0;      // of the residual, if the slice holds its level
  double level_sigmas = 0;  // the power that its sender expects, in deviations of the noise
  double power_sigmas = 0;  // the power that it holds
};

class SkyFit {
 public:
  SkyFit(std::span<const SkyRange> ranges, const integrity::VenueLimits& limits);

  // The variance that the residuals show beside their noise, which comes from echoes and excess paths.
  double scatter_m2() const { return scatter_m2_; }
  // `usual_scatter_m2` is that of the median grid. Nothing if the grid is not placed without its worst
  // satellites.
  std::optional<relative_nav::SkyError> error(double usual_scatter_m2) const;

 private:
  using Vec4 = Eigen::Vector4d;
  using Mat4 = Eigen::Matrix4d;

  struct Row {
    Vec4 gradient;  // by east, north, up and clock
    double residual_m;
    double noise_m2;
    double presence;  // the share of its weight that its power bears out

    double weight(double scatter_m2) const { return presence / (noise_m2 + scatter_m2); }
  };

  // Its state is counted from the position that is being judged.
  struct Solution {
    Vec4 state;
    Mat4 covariance;

    double residual_m(const Row& row) const { return row.residual_m - row.gradient.dot(state); }
    double redundancy(const Row& row, double weight) const;
    double sigma_m() const;
    double separation_sigma_m() const;
    Solution without(const Row& row, double weight) const;
  };

  static Solution solve(std::span<const Row> rows, double scatter_m2);
  static Mat2 propagate(std::span<const Row> rows, const Solution& solution, double scatter_m2,
                        bool of_noise);
  void exclude_outliers();
  void measure_scatter();

  integrity::VenueLimits limits_;
  std::vector<Row> rows_;
  double scatter_m2_ = 0;
  double freedom_ = 0;  // of that measure
};

}  // namespace canopy::device
