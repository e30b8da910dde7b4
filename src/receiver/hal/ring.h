// Every device id hashes to a point on a ring. No device can choose its point, so the neighbours in any arc
// are a fair draw of all.
#pragma once

#include <algorithm>

#include "hal/network.h"

namespace canopy::hal {

// The finaliser of MurmurHash3: a bijection, so that consecutive ids scatter and none collide.
constexpr std::uint32_t ring_position(DeviceId id) {
  id = (id ^ id >> 16) * 0x85ebca6bU;
  id = (id ^ id >> 13) * 0xc2b2ae35U;
  return id ^ id >> 16;
}

constexpr std::uint32_t ring_distance(DeviceId a, DeviceId b) {
  const std::uint32_t forward = ring_position(a) - ring_position(b);
  return std::min(forward, 0U - forward);
}

// The ring is cut into equal cells, each of which has a multicast group.
inline constexpr std::uint32_t kCellLength = (1ULL << 32) / kCells;
constexpr std::size_t cell_of(DeviceId id) { return ring_position(id) / kCellLength; }

}  // namespace canopy::hal
