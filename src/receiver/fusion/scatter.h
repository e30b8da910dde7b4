// Measures how far the devices' peaks stray from one another, beyond what noise explains.
#pragma once

#include "fusion/joint.h"

namespace canopy::device {

// For the slices of one satellite, or of several once meters are added up.
class ScatterMeter {
 public:
  // `leverage` is the slice's share of its image: the peak was fitted to that much of its own error.
  void add(const Probe& probe, const ShiftedSlice& slice, double leverage);
  void add(const ScatterMeter& other);

  // The venue's scatter. Where the devices are too few to measure it, its overbound is `worst_m2`.
  Variance result(double worst_m2) const;
  // Nothing if no two slices were compared.
  std::optional<double> measured_m2() const;
  // How far the scatter is surely above `usual_m2`.
  double beyond_m2(double usual_m2) const;

 private:
  double sigma_m2(double scatter_m2) const;

  double excess_ = 0;
  double noise_ = 0;
  double gain_ = 0;
  double excess_variance_ = 0;
};

// For each satellite, the variance that covers a path which only some of the devices have. Each venue may
// have its own reflections, so a pool of several has more than the hypotheses of wrong satellites leave out.
std::vector<double> split_variances_m2(std::span<const ScatterMeter> satellites);

}  // namespace canopy::device
