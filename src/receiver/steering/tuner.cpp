#include "steering/tuner.h"

#include "acquisition/doppler_search.h"
#include "acquisition/search_plan.h"

namespace canopy::device {
namespace {

constexpr double kLeastRunM = 100;

}  // namespace

Reference split_by_limit(Reference found, const hal::Assistance& assistance) {
  const double off_hz = (found.clock_rate - assistance.frequency_ppm * 1e-6) * gnss::kCarrierHz;
  const double limit_hz = assistance.frequency_limit_ppm * 1e-6 * gnss::kCarrierHz;
  if (std::abs(off_hz) > limit_hz + 2 * kGuessStepHz && limit_hz < kMostCarrierOffsetHz)
    separate_carrier(-off_hz, found);
  return found;
}

double run_hz(const Reference& found, const Reference& expected) {
  const double run_m = split_time(found.since_middle_s(expected.for_epoch(found.epoch).middle)).rest_m;
  const double hz = -run_m / gnss::kWavelengthM;
  return std::abs(run_m) > kLeastRunM && std::abs(hz) < 2 * kMostCarrierOffsetHz ? hz : 0;
}

Reference split_by_run(Reference found, const Tracker& tracker) {
  const Reference expected = tracker.clock(found.epoch);
  found.clock_rate = expected.clock_rate;  // which may have been retuned since
  separate_carrier(run_hz(found, expected), found);
  return found;
}

}  // namespace canopy::device
