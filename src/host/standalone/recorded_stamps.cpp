#include "standalone/recorded_stamps.h"

#include <algorithm>
#include <cmath>

namespace canopy::standalone {
namespace {

// A count is the samples' own once a result has arrived between these times after its stamp.
constexpr LocalNs kLeastLagNs = -kNsPerSecond;
constexpr LocalNs kMostLagNs = 6 * kNsPerSecond;
// An arrival is good to this.
constexpr LocalNs kCoarseNs = 50 * kNsPerMs;
// Two crystals differ by less. More shows a wrap between two exchanges.
constexpr double kMostRateError = 200e-6;
constexpr std::size_t kMostPeers = 4096;

}  // namespace

hal::RangingResult without_token(hal::RangingResult result, LocalNs arrived) {
  if (result.token && result.distance_m && result.sent == 0) result.sent = arrived;
  result.token.reset();
  return result;
}

// The peer has timed its turnaround on its own crystal.
double RecordedStamps::distance_m(const hal::RangingResult& result) {
  if (peers_.size() >= kMostPeers) peers_.clear();
  Peer& peer = peers_.try_emplace(result.peer, Peer{result}).first->second;
  if (result.sent - peer.last.sent > kCoarseNs) {
    const double rate = static_cast<double>(result.peer_received - peer.last.peer_received) /
                        static_cast<double>(result.sent - peer.last.sent);
    if (std::abs(rate - 1) < kMostRateError) peer.rate = rate;
  }
  peer.last = result;
  const double turn_ns = static_cast<double>(result.peer_replied - result.peer_received) / peer.rate;
  return (static_cast<double>(result.received - result.sent) - turn_ns) * 1e-9 * kLightSpeed / 2;
}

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
  const double range_m = distance_m(result);
  if (offset_ns && !result.sent_is_local) {
    result.sent += *offset_ns - std::max<LocalNs>(least_lag_ns, 0);
    result.distance_m = range_m;
  }
  return result;
}

}  // namespace canopy::standalone
