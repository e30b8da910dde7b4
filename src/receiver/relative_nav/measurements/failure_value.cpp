#include "relative_nav/measurements/failure_value.h"

#include <set>

namespace canopy::relative_nav {
namespace {

constexpr std::size_t kKeptResults = 64;
constexpr std::size_t kLeastPeers = 3;
constexpr int kLeastResults = 8;
// A radio that rounds to whole metres repeats its values too, but also gives the next ones.
constexpr double kNearM = 1.5;

}  // namespace

void FailureValue::note(const hal::RangingResult& result) {
  if (!result.distance_m || is_in(result)) return;
  const double latest_m = *result.distance_m;
  if (distances_m_.size() == kKeptResults) distances_m_.pop_front();
  distances_m_.emplace_back(result.peer, latest_m);
  std::set<DeviceId> peers;
  int results = 0;
  for (const auto& [peer, distance_m] : distances_m_) {
    if (!(std::abs(distance_m - latest_m) <= kNearM)) continue;
    if (distance_m != latest_m) return;
    peers.insert(peer);
    ++results;
  }
  if (peers.size() >= kLeastPeers && results >= kLeastResults) value_m_ = latest_m;
}

}  // namespace canopy::relative_nav
