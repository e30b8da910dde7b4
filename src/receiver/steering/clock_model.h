// Tracks the oscillator's rate and ramp, and any offset of the carrier apart from the sample clock.
#pragma once

#include <vector>

#include "correlation/reference.h"

namespace canopy::device {

// What one epoch's solution says is wrong with a reference's clock, and the share of that to believe.
struct ClockError {
  double bias_m = 0;  // by the code
  double rate = 0;    // by the carrier
  double gain = 1;
  double sigma_m = 0;  // of the bias
  bool is_shared =
      false;  // peers steer by the same error, and their grids add up only while their rates agree
};

class ClockModel {
 public:
  // The reference has been replaced, so its next error says nothing of the ramp or the carrier.
  void restart();
  bool has_update() const { return updates_ > 0; }
  // Whether the code has yet to show how much of the carrier's error is the tuner's.
  bool is_young() const;
  // The reference's rate has been moved by this much for another cause.
  void note_shift(double hz);
  // `has_tuner` if the assistance allows the tuner an offset.
  void correct(const ClockError& error, bool has_tuner, Reference& reference);

 private:
  void follow_divergence(double bias_sigma_m, bool has_tuner, Reference& reference);
  void follow_together(Reference& reference);

  int updates_ = 0;
  Epoch last_epoch_ = 0;
  ClockError left_;                      // uncorrected by the last update
  std::vector<double> divergences_m_s_;  // of the code from the carrier, in each epoch
};

// Moves a reference's code rate by `hz` times the wavelength, and leaves its carrier where it is.
void separate_carrier(double hz, Reference& reference);

}  // namespace canopy::device
