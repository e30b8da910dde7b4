#include "standalone/recorded_stamps.h"

#include <algorithm>

namespace canopy::standalone {
namespace {

// A count is the samples' own once a result has arrived between these times after its stamp.
constexpr LocalNs kLeastLagNs = -kNsPerSecond;
constexpr LocalNs kMostLagNs = 6 * kNsPerSecond;
// An arrival is good to this.
constexpr LocalNs kCoarseNs = 50 * kNsPerMs;

}  // namespace

hal::RangingResult RecordedStamps::dated(hal::RangingResult result, LocalNs arrived) {
  if (result.distance_m || result.token) return result;
  const LocalNs lag_ns = arrived - result.sent;
  if (!count_.has_wrapped() && lag_ns > kLeastLagNs && lag_ns < kMostLagNs) {
    least_lag_ns_ = std::min(least_lag_ns_.value_or(lag_ns), lag_ns);
    const bool is_overtaken = result.sent < count_.last_stamp() && result.sent >= CountOffset::kRestartedNs;
    if (is_overtaken && *least_lag_ns_ >= -kCoarseNs) return result;
  }
  if (!least_lag_ns_ || lag_ns <= kLeastLagNs) return result;
  const LocalNs least_lag_ns = *least_lag_ns_;
  const std::optional<LocalNs> offset_ns = count_.observe(result.sent, arrived);
  result.sent_is_local = offset_ns && !count_.has_wrapped() && least_lag_ns >= -kCoarseNs;
  if (offset_ns && !result.sent_is_local)
    result.token = result.sent + *offset_ns - std::max<LocalNs>(least_lag_ns, 0);
  return result;
}

}  // namespace canopy::standalone
