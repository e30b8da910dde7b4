// Lets the receiver sleep through the start of its window while its whole neighbourhood has signal to spare.
// What is left runs unbroken from the geometry's instant to the fix's, so no ride can hide in a gap.
#pragma once

#include "positioning/fuse.h"

namespace canopy::device {

// journal/signal/duty-cycle.md has the races behind these.
struct DutyCycleParameters {
  // A window that a slow log or link has cut shorter than this has too little left beside a gap.
  double least_window_s = 0.81;
  // The median satellite's pooled peak over its noise, for a full window. Forty devices at 15 to 20 dB-Hz
  // reach 48, and sleep would take their median bound from 29 to 32 m. Sixty reach 59.
  double sleep_above_sigmas = 53;
  double wake_below_sigmas = 50;
  // With GPS alone a bound is about 50 m, and sleep takes some past the 75 m of a good fix.
  double widest_bound_m = 46;
  // The levels, the time and the layout have this long to settle after any change.
  int settling_epochs = 3;
  // A newcomer needs this long to range to its peers, and more of their signal would not hasten that.
  int joining_epochs = 4;
};

class DutyCycle {
 public:
  // Judges an epoch by its fusion, whether that gave a fix, and the grids at hand.
  void observe(const Fusion& fusion, bool has_fix, std::span<const NamedGrid* const> grids);

  // For the own grid to say. No peer who hears it sleeps.
  bool needs_signal() const { return !has_margin_ && epochs_ > kParameters.joining_epochs; }
  bool had_fix() const { return had_fix_; }
  // Whether to leave out the first kGapS of a window whose first part ends at `to_s`.
  bool sleeps(double to_s) const;

 private:
  static constexpr DutyCycleParameters kParameters{};

  std::int64_t epochs_ = 0;
  std::int64_t calm_epochs_ = 0;
  bool had_fix_ = false;
  bool has_margin_ = false;
};

}  // namespace canopy::device
