// The kernel's note of when a datagram arrived, which a socket from os::bind_udp() gives with each.
#pragma once

#include <sys/socket.h>

#include <array>
#include <cstdint>

namespace canopy::daemon {

class ArrivalStamp {
 public:
  // Call before each read into `message`.
  void attach_to(msghdr& message);
  // How long before `now_ns` the datagram that has been read into `message` arrived. It is 0 without a stamp.
  static std::int64_t age_ns(const msghdr& message, std::int64_t now_ns);
  // The clock of the stamps. A step of it spoils the ages of the datagrams that are then waiting.
  static std::int64_t now_ns();

 private:
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control_{};
};

}  // namespace canopy::daemon
