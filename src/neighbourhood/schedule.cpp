#include "neighbourhood/schedule.h"

#include <algorithm>
#include <numeric>

namespace canopy::neighbourhood {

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

}  // namespace canopy::neighbourhood
