// Integrates pilots coherently, for as long as this device's carrier holds its phase.
//
// A pilot's power is a weighted sum of the products of its blocks at each lag. The weights come from earlier
// epochs and from the device's other pilots, which share its oscillator and its motion, and never from the
// blocks that they weigh. So noise alone has a mean of zero and a known variance, and the fit of the
// frequency cannot make a peak or pull one towards the middle tap.
#pragma once

#include "correlation/window.h"

namespace canopy::device {

class PilotIntegrator {
 public:
  // Replaces the taps, looks and gain of each pilot's slice of the present part. The slices have their
  // levels.
  void integrate(std::span<const BlockSeries> tracks, Grid& grid);
  // How far the carriers were above the reference's frequency, by the window that was last integrated.
  double offset_hz() const { return offset_hz_; }

  // How the carrier's phase can fade: that of a stander, a walker, an unsteady oscillator, or at once.
  static constexpr int kFadingModels = 4;
  using ModelOdds = Eigen::Array<float, 1, kFadingModels>;

 private:
  ModelOdds remembered_ = ModelOdds::Constant(1.0F / kFadingModels);  // from earlier epochs
  ModelOdds latest_ = remembered_;                                    // with the open epoch's parts
  double offset_hz_ = 0;
};

}  // namespace canopy::device
