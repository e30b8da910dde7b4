// Peers give a device the time on the clock that stamps its ranging. That clock may be another crystal than
// the samples' oscillator, on which the deadline is counted. Only the device's own signal shows that the two
// agree, so until it does, this check holds the rate of the clock against the assistance's frequency.
#pragma once

#include "correlation/grid.h"
#include "hal/hardware.h"

namespace canopy::device {

// The power at the middle of all slices, in deviations of noise.
double prompt_sigmas(const Grid& grid);

// Whether the assistance allows the oscillator this rate.
bool is_oscillators_rate(double clock_rate, const hal::Assistance& assistance);
// The most by which a clock that runs at this rate can gain or lose on GPS time in a second.
double most_drift_s_per_s(double clock_rate, const hal::Assistance& assistance);

class TimestampCheck {
 public:
  // Takes in an epoch whose solution has steered the clock to `clock_rate`. `own` is the device's own grid,
  // or null unless that grid was centred on the clock.
  void observe(const Grid* own, double clock_rate, const hal::Assistance& assistance);
  // The reference has been replaced, so the own signal must show the new clock again.
  void restart();

  // Whether the clock runs at a rate that the oscillator cannot have, and the own signal has not shown it.
  bool is_suspect() const { return suspect_epochs_ > 0; }
  // Whether that has lasted. The timestamps are then used only as distances.
  bool is_refuted() const { return refuted_; }
  // How far the clock may have drifted from the oscillator since the own signal last showed it.
  double drift_s() const { return drift_s_; }

 private:
  double evidence_ = 0;  // for the own signal, as a log-likelihood ratio
  bool shown_ = false;
  int suspect_epochs_ = 0;
  bool refuted_ = false;
  double drift_s_ = 0;
};

}  // namespace canopy::device
