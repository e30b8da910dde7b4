// UDP datagrams by the batch. No call blocks.
#pragma once

#include <array>

#include "base/types.h"
#include "os/socket.h"

namespace canopy::realtime {

// Port 0 picks a free one. Throws InputError.
os::Descriptor open_udp(const os::UdpAddress& address, int buffer_bytes);
// Takes what is sent to any loopback address at its port, and nothing from outside, and stamps each arrival.
os::Descriptor open_loopback_catcher();

struct Incoming {
  os::UdpAddress from;
  ByteView bytes;
  // These two only from a catcher.
  std::uint32_t to_ip = 0;
  std::int64_t wall_ns = 0;
};

class Receiver {
 public:
  static constexpr std::size_t kBatch = 64;

  // At most kBatch. The views last until the next call.
  std::span<const Incoming> receive(const os::Descriptor& socket);

 private:
  struct Buffer {
    sockaddr_in from;
    iovec piece;
    alignas(cmsghdr) std::array<char, 128> control;
    std::array<std::uint8_t, 2048> bytes;
  };

  std::vector<Buffer> buffers_{kBatch};
  std::array<mmsghdr, kBatch> messages_{};
  std::size_t used_ = kBatch;
  std::vector<Incoming> incoming_;
};

struct Outgoing {
  sockaddr_in to;
  Bytes bytes;
  std::uint32_t from_ip = 0;  // if not the socket's own. A catcher may name any loopback address
};

// Empties `datagrams`. Those that the kernel refuses are lost.
void send_all(const os::Descriptor& socket, std::vector<Outgoing>& datagrams);

}  // namespace canopy::realtime
