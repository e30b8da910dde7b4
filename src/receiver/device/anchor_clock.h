// Turns the timestamps of exchanges with one anchor into ranges that no oscillator has shortened.
//
// The anchor times its turnaround on its own oscillator, so 100 ppm between the two shorten a range by up to
// 15 m. Earlier exchanges measure that rate, but this device's oscillator may have stepped since. They also
// predict the two clocks' offset, with which the outward leg alone gives a second range. A step that shortens
// the two-way range, before the exchange or within it, does not shorten that one. So the longer counts.
#pragma once

#include "hal/hardware.h"

namespace canopy::device {

class AnchorClock {
 public:
  // What to add to the result's two-way range. It is never negative. `own_ppm` is the oscillator's error by
  // the assistance.
  double lengthening_m(const hal::RangingResult& result, double own_ppm);

 private:
  std::vector<hal::RangingResult> earlier_;  // by `sent`
};

}  // namespace canopy::device
