#include "snapshot/time_error.h"

#include <algorithm>

#include "base/statistics.h"
#include "snapshot/view.h"

namespace canopy::snapshot {
namespace {

constexpr int kStepS = 30;
constexpr int kReachS = 6 * 3600;
// The oscillator and the time are fitted, so two more satellites must bear them out.
constexpr std::size_t kLeastFitting = 4;
// A shift changes by under 1 Hz a second. This covers half a step, a rough place and a walk.
constexpr double kFitHz = 60;

struct Match {
  std::size_t fitting = 0;
  double misfit_hz2 = 0;
};

Match match(std::span<const Measurement> found, const View& view) {
  std::vector<double> offsets_hz;
  for (const device::Satellite& satellite : view.sky()) {
    for (const Measurement& one : found) {
      if (one.signal.id == satellite.id)
        offsets_hz.push_back(one.signal.doppler_hz - view.expected(satellite).doppler_hz);
    }
  }
  const double oscillator_hz = median(std::vector(offsets_hz));
  Match result;
  for (const double offset_hz : offsets_hz) {
    if (std::abs(offset_hz - oscillator_hz) > kFitHz) continue;
    ++result.fitting;
    result.misfit_hz2 += square(offset_hz - oscillator_hz);
  }
  return result;
}

}  // namespace

std::optional<double> time_error_s(std::span<const Measurement> found, const gnss::NavigationData& navigation,
                                   const gnss::Geodetic& place, gnss::GpsTime stamp) {
  if (found.size() < kLeastFitting) return std::nullopt;
  Match best;
  int best_s = 0;
  for (int error_s = -kReachS; error_s <= kReachS; error_s += kStepS) {
    const Match here = match(found, View(navigation, stamp - error_s, 0, {gnss::to_ecef(place)}));
    if (std::pair(here.fitting, -here.misfit_hz2) <= std::pair(best.fitting, -best.misfit_hz2)) continue;
    best = here;
    best_s = error_s;
  }
  if (best.fitting < kLeastFitting || 2 * best.fitting <= found.size()) return std::nullopt;
  return best_s;
}

}  // namespace canopy::snapshot
