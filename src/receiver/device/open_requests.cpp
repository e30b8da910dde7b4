#include "device/open_requests.h"

#include <algorithm>

#include "hal/network.h"

namespace canopy::device {
namespace {

// Half a minute's worth. An older range is of no use.
constexpr std::size_t kMostOpen = std::size_t{30} * hal::kRangingsPerSecond;

}  // namespace

hal::RangingToken OpenRequests::open(DeviceId peer, LocalNs now) {
  if (requests_.size() == kMostOpen) requests_.pop_front();
  requests_.emplace_back(peer, now);
  return now;
}

void OpenRequests::close(std::vector<hal::RangingResult>& results) {
  refused_ += std::erase_if(results, [&](const hal::RangingResult& result) {
    if (!result.token) return false;
    const auto request = std::ranges::find(requests_, std::pair(result.peer, *result.token));
    if (request == requests_.end()) return true;
    requests_.erase(request);
    return false;
  });
}

}  // namespace canopy::device
