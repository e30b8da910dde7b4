// What one device's own ranges say of a bias in them, and of motion that its sensors miss.
#pragma once

#include "neighbourhood/layout.h"

namespace canopy::neighbourhood {

// With the other devices held still.
struct Suspicion {
  // How far the bias and the drift that would fit best lie from zero.
  double bias_chi2 = 0;
  double drift_chi2 = 0;
  double bias_variance_m2 = 0;
  // The share of its ranges that fit badly, and their mean squared residual in standard deviations.
  double outlier_share = 0;
  double misfit = 0;
};

BySlot<Suspicion> examine(const RangeGraph& graph, const Layout& layout);

// A range that the loss has all but rejected.
inline bool is_outlier(const Misfit& misfit) { return misfit.sigmas2() > 3.5 * 3.5; }

}  // namespace canopy::neighbourhood
