// A device within link range, and the limits on what a front end hands over.
#pragma once

#include "base/types.h"
#include "os/socket.h"

namespace canopy::frontend {

inline constexpr std::size_t kMaxNeighbours = 4096;
inline constexpr std::size_t kMaxEphemerides = 1024;
inline constexpr int kMaxSamplesPerFrame = 25000;

struct Neighbour {
  DeviceId id = 0;
  os::UdpAddress address;  // where datagrams for it go
};

}  // namespace canopy::frontend
