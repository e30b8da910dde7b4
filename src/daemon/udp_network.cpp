#include "daemon/udp_network.h"

#include <algorithm>

namespace canopy::daemon {

UdpNetwork::Batch::Batch() {
  for (std::size_t k = 0; k < kCapacity; ++k) {
    pieces[k] = {bytes[k].data(), bytes[k].size()};
    headers[k].msg_hdr.msg_iov = &pieces[k];
    headers[k].msg_hdr.msg_iovlen = 1;
  }
}

UdpNetwork::UdpNetwork(const os::UdpAddress& local, AddressBook address_of)
    : socket_(os::bind_udp(local)), address_of_(std::move(address_of)) {
  for (std::size_t k = 0; k < Batch::kCapacity; ++k) {
    out_.headers[k].msg_hdr.msg_name = &destinations_[k];
    out_.headers[k].msg_hdr.msg_namelen = sizeof(sockaddr_in);
  }
}

void UdpNetwork::send(DeviceId to, ByteView datagram) {
  const std::optional<os::UdpAddress> address = address_of_(to);
  if (!address || datagram.size() > hal::kMaxDatagramBytes) return;
  if (out_.size == Batch::kCapacity) flush();
  destinations_[out_.size] = os::to_sockaddr(*address);
  std::ranges::copy(datagram, out_.bytes[out_.size].begin());
  out_.pieces[out_.size++].iov_len = datagram.size();
}

// The kernel stops at a datagram that it cannot send, which must not cost the other peers theirs.
void UdpNetwork::flush() {
  for (std::size_t next = 0; next < out_.size;) {
    const int sent = ::sendmmsg(socket_.get(), &out_.headers[next], out_.size - next, 0);
    if (sent <= 0) ++send_errors_;
    next += std::max(sent, 1);
  }
  out_.size = 0;
}

ByteView UdpNetwork::receive() {
  for (bool may_read = true;;) {
    while (next_in_ < in_.size) {
      const std::size_t k = next_in_++;
      const mmsghdr& header = in_.headers[k];
      const bool whole = (header.msg_hdr.msg_flags & MSG_TRUNC) == 0;
      if (whole && header.msg_len > 0) return {in_.bytes[k].data(), header.msg_len};
    }
    if (std::exchange(drained_, false) || !std::exchange(may_read, false)) return {};
    in_.size = std::max(::recvmmsg(socket_.get(), in_.headers.data(), Batch::kCapacity, 0, nullptr), 0);
    next_in_ = 0;
    drained_ = in_.size < Batch::kCapacity;
  }
}

}  // namespace canopy::daemon
