// A device within link range, and the limits on what a front end hands over.
#pragma once

#include "base/types.h"
#include "hal/network.h"
#include "os/socket.h"

namespace canopy::frontend {

inline constexpr std::size_t kMaxNeighbours = 4096;
inline constexpr std::size_t kMaxEphemerides = 1024;
inline constexpr int kMaxSamplesPerFrame = 25000;

struct Neighbour {
  DeviceId id = 0;
  os::UdpAddress address;  // where datagrams for it go
};

// For a radio that has multicast groups of its own, not those of IP.
struct RadioLink {
  hal::LinkOffer offer;
  os::UdpAddress address;  // where multicasts go, each behind its group's four bytes, little-endian
};

}  // namespace canopy::frontend
