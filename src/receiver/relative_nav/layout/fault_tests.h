// What each device's own ranges say of a bias in them, and of motion that its sensors miss.
#pragma once

#include "relative_nav/layout/layout.h"

namespace canopy::relative_nav {

// With the other devices held still.
struct FaultTest {
  // How far the bias and the drift that would fit best lie from zero.
  double bias_chi2 = 0;
  double drift_chi2 = 0;
  double bias_variance_m2 = 0;
  Mat2 covariance_m2 = Mat2::Zero();  // of its position
  double shortest_m = 1;              // of its newest ranges
  double outlier_share = 0;           // of its ranges, those that fit badly
  double middle_s = 0;                // the mean time of its ranges

  // Its ranges point so much one way that a bias of more than a blocked path could pass for distance.
  bool is_outside() const { return bias_variance_m2 > 3 * 3; }
  // Too many of its ranges disagree for blocked paths to be the cause.
  bool lost() const { return outlier_share > 0.3; }
};

BySlot<FaultTest> test_for_faults(const RangeGraph& graph, const Layout& layout);

// A range that the loss has all but rejected.
inline bool is_outlier(const RangeResidual& misfit) {
  return square(misfit.residual_m) > 3.5 * 3.5 * misfit.variance_m2;
}

double median_residual_m(int slot, const RangeGraph& graph, const Layout& layout);

// Gives a device both freedoms, and the bias that most of its ranges suggest.
void suspect_of_all(int slot, const RangeGraph& graph, Layout& layout);

// For a device whose ranges have just stopped fitting: a step in its bias if that explains them and movement
// could not, and otherwise both freedoms.
void explain_change(int slot, const RangeGraph& graph, Layout& layout);

// Whether so many devices have a drift that too few are left to say what rest is.
bool most_drift(const RangeGraph& graph, const Layout& layout);

// Ranges cannot see a drift that all share, nor a spin of the whole. This takes out the one that leaves the
// most devices at rest.
void rest_the_majority(Layout& layout);

}  // namespace canopy::relative_nav
