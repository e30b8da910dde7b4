#include "steering/tuner.h"

#include "acquisition/doppler_search.h"
#include "acquisition/search_plan.h"

namespace canopy::device {

Reference split_by_limit(Reference found, const hal::Assistance& assistance) {
  const double off_hz = (found.clock_rate - assistance.frequency_ppm * 1e-6) * gnss::kCarrierHz;
  const double limit_hz = assistance.frequency_limit_ppm * 1e-6 * gnss::kCarrierHz;
  if (std::abs(off_hz) > limit_hz + 2 * kGuessStepHz && limit_hz < kMostCarrierOffsetHz)
    separate_carrier(-off_hz, found);
  return found;
}

}  // namespace canopy::device
