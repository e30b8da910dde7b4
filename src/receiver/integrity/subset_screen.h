// Passes over the subsets whose regions surely lie within the levels so far, with vector instructions chosen
// at run time. Nearly all of the several hundred subsets of a fit end here.
#pragma once

#include <functional>

#include "integrity/separation.h"
#include "integrity/subsets.h"

namespace canopy::integrity {

// Upper limits on a subset's region that need no eigenvalue: leaving ranges out adds no more to the major
// variance than to the trace.
struct SubsetScreen {
  // A squared radius is at most `base_m2`, plus these factors times the subset's variances and times the
  // squares of its shifts by the ionosphere.
  struct Radius {
    double base_m2;
    double by_variance;
    double by_ionosphere;
  };
  Radius horizontal;
  Radius vertical;
  const Allowance& allowance;  // gives the biases
  const Vec3& fix_m;
};

// Visits each subset that lacks `wrong` satellites, which is 1 or 2, unless both of the separation's levels
// surely hold its region. A visit may widen those levels.
void for_each_uncovered(const Downdates& fit, int wrong, const SubsetScreen& screen,
                        const Separation& separation, const std::function<void(const Subset&)>& visit);

}  // namespace canopy::integrity
