// Position, clock and motion from all satellites' peaks at once, with fault exclusion and bounds.
#pragma once

#include "device/joint.h"

namespace canopy::device {

// What is known besides the peaks, relative to the reference.
struct Priors {
  std::optional<double> up_m;  // from the barometer
  double time_limit_s = 0;     // on the whole milliseconds of the reference's time
};

// Corrections to the reference.
struct Solution {
  Vec3 position_m = Vec3::Zero();  // east, north, up
  double clock_m = 0;              // GPS time past the reference's, within a code period
  double time_s = 0;               // the same in whole periods, as far as the satellites' motion shows it
  double free_time_s = 0;          // the same with no prior, and its overbound
  double free_time_sigma_s = 1;
  Mat3 expected_m2 = Mat3::Zero();

  // The solution without one satellite. Whichever satellite is wrong, one of these is free of it.
  struct Subset {
    Vec3 separation_m;  // from the full solution
    Mat3 overbound_m2;  // of its error
    Vec3 ionosphere_m;  // the most that the model's error can add, either way
  };
  std::vector<Subset> subsets;

  std::vector<std::size_t> used;    // indices into the sky
  std::vector<double> residuals_m;  // of the advance, for each used satellite
  int excluded_prn = 0;

  Vec2 velocity_m_s = Vec2::Zero();  // of all devices alike, if it stands out from the noise
  double velocity_doubt_m_s = 0;     // what may remain, at the integrity risk
  double clock_rate = 0;
  std::vector<double> residuals_hz;
};

inline constexpr std::size_t kLeastSatellites = 5;

// Nothing if too few peaks are readable, or if they contradict each other.
std::optional<Solution> solve_position(const Sky& sky, std::span<const JointImage> images,
                                       const Priors& priors);

struct Bounds {
  double horizontal_m = 0;
  double vertical_m = 0;
  double confidence = 0;
  Vec3 sigma_m = Vec3::Zero();
};

Bounds bound_error(const Solution& solution, const neighbourhood::GeometryError& geometry);

// The probability that a zero-mean Gaussian error is within `radius_m`.
double probability_within(const Mat2& covariance_m2, double radius_m);

}  // namespace canopy::device
