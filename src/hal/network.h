// Unicast datagrams to and from neighbours. Neither call blocks.
#pragma once

#include "base/types.h"

namespace canopy::hal {

inline constexpr std::size_t kMaxDatagramBytes = 1200;
inline constexpr std::size_t kIpUdpHeaderBytes = 28;
inline constexpr std::size_t kRangingBytes = 100;
inline constexpr int kRangingsPerSecond = 8;

class Network {
 public:
  virtual ~Network() = default;
  // The datagram may wait until flush().
  virtual void send(DeviceId to, ByteView datagram) = 0;
  virtual void flush() = 0;
  // The next datagram that has arrived, from anyone at all, or empty. The view lasts until the next call.
  virtual ByteView receive() = 0;
};

}  // namespace canopy::hal
