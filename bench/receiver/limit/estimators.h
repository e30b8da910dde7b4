// Ways to get a position from the same shifted grids.
#pragma once

#include "cluster.h"

namespace canopy::limit {

struct Estimate {
  double error_m = std::numeric_limits<double>::infinity();  // horizontal; infinite without a fix
  double bound_m = std::numeric_limits<double>::infinity();  // where the estimator gives one
  double followed = 0;  // the share of the reference's horizontal miss that it made up
};

using Estimator = Estimate (*)(const View&);

// The position and clock at which all slices together are likeliest. It tests nothing and never refuses.
Estimate likeliest(const View& view);

// The device's own gate, joint images and solution.
Estimate as_device(const View& view);

// The rival: each device reads its own code phases, and only those are shared.
Estimate from_solo_measurements(const View& view);

std::vector<const device::Contribution*> pointers_to(const std::vector<device::Contribution>& contributions);

// What the device makes of these joint images.
Estimate solve(const View& view, const device::Joint& joint);

}  // namespace canopy::limit
