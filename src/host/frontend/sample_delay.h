// The delay of samples that are dated by their arrival. Late samples under a slow wall clock look just like
// prompt ones under a right clock, so the delay cannot be measured: the driver or the user must state it.
#pragma once

#include "hal/hardware.h"

namespace canopy::frontend {

// Applies the user's limit on the delay, unless the driver has stated a greater one. If the driver has stated
// none, its time may be the host's present, with the newest sample taken up to `delay_s` before that.
inline hal::Assistance with_sample_delay(hal::Assistance assistance, double delay_s) {
  if (!assistance.sample_delay_s) {
    assistance.time = assistance.time - delay_s / 2;
    assistance.time_limit_s += delay_s / 2;
  }
  assistance.sample_delay_s = std::max(assistance.sample_delay_s.value_or(0), delay_s);
  return assistance;
}

}  // namespace canopy::frontend
