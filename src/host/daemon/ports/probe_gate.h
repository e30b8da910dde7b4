// Keeps datagrams for devices that may be switched off from filling a socket's send buffer. The kernel holds
// each while it asks for the receiver's link address, and a full buffer refuses the messages to live peers
// too.
#pragma once

#include <chrono>
#include <unordered_map>

#include "base/types.h"
#include "os/descriptor.h"

namespace canopy::daemon {

class ProbeGate {
 public:
  // Probes get half of the buffer. Past a quarter, only a device for which none is waiting gets one, so that
  // repeats cannot keep out the first greeting to a device that is there.
  bool admits(const os::Descriptor& socket, DeviceId to);
  // All that it has admitted have now gone to the kernel.
  void note_flush() { unflushed_ = 0; }

 private:
  using Clock = std::chrono::steady_clock;

  std::unordered_map<DeviceId, Clock::time_point> probed_at_;
  int unflushed_ = 0;
};

}  // namespace canopy::daemon
