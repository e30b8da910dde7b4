// What this device's own signal says of its reference. The pooled solution cannot say it: peers' grids give
// one wherever the own carrier is, and without their clocks wherever the own clock is.
#pragma once

#include "correlation/window.h"
#include "positioning/fuse.h"

namespace canopy::device {

class OwnLock {
 public:
  // Whether a grid has more power at its reference than noise explains.
  static bool shows(const Grid& grid);

  // The reference has been replaced.
  void restart();

  // Takes in the own signal of one epoch.
  void observe(std::span<const BlockSeries> tracks, const Grid& grid);
  // How surely that showed on the main lobe of its Doppler shift.
  enum class Carrier : std::uint8_t { kUnseen, kLikely, kClear };
  Carrier carrier() const { return carrier_; }
  // Whether it was clear in this epoch or one of the two before. A fade or an echo can hide it for one.
  bool was_lately_clear() const { return clear_for_epochs_ > 0; }

  // Whether a solution may steer the reference. Unless ranging ties the clocks, the own signal must show at
  // it.
  bool holds_clock(const Solution& solution);
  // After such a solution. True if the own signal has given no time for so long that the reference must be
  // dropped.
  bool has_waited_in_vain(const Solution& solution, bool knows_time);

 private:
  // Six subframes. The faintest signal that holds a clock gives the time by its pilots sooner.
  static constexpr int kFirstPatienceEpochs = 40;

  double recent_sigmas_ = 0;  // the highest of the prompt power, fading
  Carrier carrier_ = Carrier::kUnseen;
  int clear_for_epochs_ = 0;
  double evidence_ = 0;  // a log-likelihood ratio, for the own signal being at the clock
  int timeless_epochs_ = 0;
  int patience_epochs_ = kFirstPatienceEpochs;
};

}  // namespace canopy::device
