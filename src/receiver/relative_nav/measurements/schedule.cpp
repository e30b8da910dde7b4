#include "relative_nav/measurements/schedule.h"

#include <algorithm>
#include <numeric>

namespace canopy::relative_nav {

// The ids form a ring, and each device takes the half of it that lies ahead, so that no pair is measured
// twice while another waits. A stride near the golden section spreads each second's targets over that half.
DeviceId ranging_target(DeviceId self, std::span<const DeviceId> peers, std::uint64_t turn) {
  constexpr std::size_t kLeastShare = 8;
  constexpr double kGoldenSection = 0.382;
  if (peers.empty()) return 0;
  const std::size_t share = std::max((peers.size() + 1) / 2, std::min(peers.size(), kLeastShare));
  auto stride = static_cast<std::size_t>(kGoldenSection * static_cast<double>(share)) + 1;
  while (std::gcd(stride, share) != 1) ++stride;
  const std::uint64_t phase = (self * std::uint64_t{0x9e3779b97f4a7c15}) >> 40;
  const std::size_t ahead = std::ranges::upper_bound(peers, self) - peers.begin();
  return peers[(ahead + (phase + turn * stride) % share) % peers.size()];
}

DeviceId RangingSchedule::next(DeviceId self, std::span<const DeviceId> peers,
                               const std::function<bool(DeviceId)>& is_near) {
  // The rest are still tried, since only a range can show that the layout has a peer too far away.
  constexpr std::uint64_t kTurnsPerRetry = 6;
  // A device with fewer partners than this needs new ones more than fresh ranges.
  constexpr std::size_t kEnoughPartners = 8;
  std::erase_if(has_answered_, [&](const auto& entry) { return !std::ranges::binary_search(peers, entry.first); });
  std::vector<DeviceId> untried;
  std::vector<DeviceId> likely;
  std::vector<DeviceId> silent;
  for (const DeviceId peer : peers) {
    const auto found = has_answered_.find(peer);
    if (found == has_answered_.end() ? is_near(peer) : found->second || is_near(peer)) {
      likely.push_back(peer);
    } else {
      (found == has_answered_.end() ? untried : silent).push_back(peer);
    }
  }
  has_met_ = !untried.empty() && (!has_met_ || likely.size() < kEnoughPartners);
  const bool retry = !silent.empty() && (likely.empty() || (turn_ + retries_) % kTurnsPerRetry == 0);
  const DeviceId target = has_met_ ? ranging_target(self, untried, turn_)
                          : retry  ? silent[(self + retries_++) % silent.size()]
                                   : ranging_target(self, likely, turn_++);
  if (target == 0) return 0;
  has_answered_[target] = false;
  ++unanswered_;
  return target;
}

void RangingSchedule::note_answer(DeviceId peer) {
  if (const auto found = has_answered_.find(peer); found != has_answered_.end()) found->second = true;
  unanswered_ = 0;
}

}  // namespace canopy::relative_nav
