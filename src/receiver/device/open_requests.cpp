#include "device/open_requests.h"

#include <algorithm>
#include <numeric>

#include "base/statistics.h"
#include "hal/network.h"

namespace canopy::device {
namespace {

// Half a minute's worth. An older range is of no use.
constexpr std::size_t kMostOpen = std::size_t{30} * hal::kRangingsPerSecond;
constexpr std::size_t kDelays = std::size_t{3} * hal::kRangingsPerSecond;
constexpr std::size_t kKeptDelays = 4 * kDelays;
constexpr double kUsualSlowestS = 0.3;
constexpr double kSlowestOverQuartile = 1.24;

}  // namespace

hal::RangingToken OpenRequests::open(DeviceId peer, LocalNs now) {
  if (requests_.size() == kMostOpen) requests_.pop_front();
  requests_.emplace_back(peer, now);
  return now;
}

void OpenRequests::close(std::vector<hal::RangingResult>& results, LocalNs now) {
  refused_ += std::erase_if(results, [&](const hal::RangingResult& result) {
    if (!result.token) return false;
    const auto request = std::ranges::find(requests_, std::pair(result.peer, *result.token));
    if (request == requests_.end()) return true;
    // It came at some time since the last look.
    const LocalNs came_at = std::midpoint(std::max(closed_at_, request->second), now);
    if (delays_s_.size() == kKeptDelays) delays_s_.pop_front();
    delays_s_.push_back(static_cast<double>(came_at - request->second) * 1e-9);
    requests_.erase(request);
    return false;
  });
  closed_at_ = now;
}

std::optional<double> OpenRequests::quick_delay_s() const {
  if (delays_s_.size() < kDelays) return std::nullopt;
  return ranked(std::vector(delays_s_.end() - kDelays, delays_s_.end()), kDelays / 3);
}

// The slowest results may have waited for a paused process, so they are judged by the upper quartile.
double OpenRequests::slow_delay_s() const {
  if (delays_s_.size() < kDelays) return kUsualSlowestS;
  return kSlowestOverQuartile *
         ranked(std::vector(delays_s_.begin(), delays_s_.end()), 3 * delays_s_.size() / 4);
}

}  // namespace canopy::device
