#include "daemon/ports/probe_gate.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace canopy::daemon {
namespace {

// By default Linux asks three times, a second apart, by ARP and by neighbour discovery alike.
constexpr std::chrono::seconds kResolutionTime{3};
// What the kernel charges the buffer for a short datagram, with its own bookkeeping.
constexpr int kChargedBytes = 1024;
// Twice the neighbours that the link lists.
constexpr std::size_t kMostRemembered = 4096;

}  // namespace

bool ProbeGate::admits(const os::Descriptor& socket, DeviceId to) {
  int used = 0;
  int capacity = 0;
  socklen_t size = sizeof capacity;
  if (::ioctl(socket.get(), SIOCOUTQ, &used) != 0 ||
      ::getsockopt(socket.get(), SOL_SOCKET, SO_SNDBUF, &capacity, &size) != 0)
    return true;
  const Clock::time_point now = Clock::now();
  const auto last = probed_at_.find(to);
  const bool is_repeat = last != probed_at_.end() && now - last->second < kResolutionTime;
  if (used + unflushed_ * kChargedBytes > capacity / (is_repeat ? 4 : 2)) return false;
  if (probed_at_.size() >= kMostRemembered) probed_at_.clear();
  probed_at_[to] = now;
  ++unflushed_;
  return true;
}

}  // namespace canopy::daemon
