// Predicts the frequency of a device's oscillator from earlier epochs. Bits can be read only from sheets
// whose frequency is known to about a hertz, which is better than the device's reference knows it.
#pragma once

#include <optional>

#include "base/types.h"

namespace canopy::coherent {

// The frequency at which all a device's signals turn against their replicas.
struct Offset {
  double hz = 0;
  double sigma_hz = 0;
};

class Tuner {
 public:
  // `reference_hz` is the Doppler shift that the epoch's replicas allow for the oscillator.
  Offset begin(Epoch epoch, double reference_hz);
  // What the epoch's signal and the prediction say together, from that prediction.
  void correct(const Offset& rest);

 private:
  void restart(double reference_hz);
  void narrow(double change_hz, double variance_hz2);

  std::optional<Epoch> epoch_;
  Vec2 state_ = Vec2::Zero();  // hertz, and hertz a second
  Mat2 covariance_ = Mat2::Zero();
};

}  // namespace canopy::coherent
