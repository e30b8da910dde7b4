#include "realtime/network/udp.h"

#include <fmt/core.h>

#include <cstring>

namespace canopy::realtime {
namespace {

constexpr int kCatcherBufferBytes = 1 << 20;

bool set_option(const os::Descriptor& socket, int level, int name, int value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

os::Descriptor new_socket(int buffer_bytes) {
  os::Descriptor udp(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!udp) os::fail("cannot open a UDP socket");
  // Only a privileged process may pass the system's limit.
  if (!set_option(udp, SOL_SOCKET, SO_RCVBUFFORCE, buffer_bytes)) {
    set_option(udp, SOL_SOCKET, SO_RCVBUF, buffer_bytes);
  }
  if (!set_option(udp, SOL_SOCKET, SO_SNDBUFFORCE, buffer_bytes)) {
    set_option(udp, SOL_SOCKET, SO_SNDBUF, buffer_bytes);
  }
  return udp;
}

void bind_to(const os::Descriptor& socket, const os::UdpAddress& address) {
  const sockaddr_in own = os::to_sockaddr(address);
  if (bind(socket.get(), reinterpret_cast<const sockaddr*>(&own), sizeof own) != 0) {
    os::fail(fmt::format("cannot listen on UDP port {}", address.port));
  }
}

void read_control(msghdr& message, Incoming& incoming) {
  for (cmsghdr* item = CMSG_FIRSTHDR(&message); item != nullptr; item = CMSG_NXTHDR(&message, item)) {
    if (item->cmsg_level == IPPROTO_IP && item->cmsg_type == IP_PKTINFO) {
      in_pktinfo info{};
      std::memcpy(&info, CMSG_DATA(item), sizeof info);
      incoming.to_ip = ntohl(info.ipi_addr.s_addr);
    } else if (item->cmsg_level == SOL_SOCKET && item->cmsg_type == SCM_TIMESTAMPNS) {
      timespec time{};
      std::memcpy(&time, CMSG_DATA(item), sizeof time);
      incoming.wall_ns = time.tv_sec * kNsPerSecond + time.tv_nsec;
    }
  }
}

void set_source(msghdr& message, std::span<char> control, std::uint32_t ip) {
  message.msg_control = control.data();
  message.msg_controllen = control.size();
  cmsghdr* const item = CMSG_FIRSTHDR(&message);
  item->cmsg_len = CMSG_LEN(sizeof(in_pktinfo));
  item->cmsg_level = IPPROTO_IP;
  item->cmsg_type = IP_PKTINFO;
  in_pktinfo info{};
  info.ipi_spec_dst.s_addr = htonl(ip);
  std::memcpy(CMSG_DATA(item), &info, sizeof info);
}

}  // namespace

os::Descriptor open_udp(const os::UdpAddress& address, int buffer_bytes) {
  os::Descriptor socket = new_socket(buffer_bytes);
  bind_to(socket, address);
  return socket;
}

os::Descriptor open_loopback_catcher() {
  os::Descriptor socket = new_socket(kCatcherBufferBytes);
  if (!set_option(socket, IPPROTO_IP, IP_PKTINFO, 1) || !set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1)) {
    os::fail("cannot set up a UDP socket");
  }
  // Kernels before 5.7 refuse this to ordinary users. The reader checks each datagram's source in any case.
  setsockopt(socket.get(), SOL_SOCKET, SO_BINDTODEVICE, "lo", sizeof "lo");
  bind_to(socket, {INADDR_ANY, 0});
  return socket;
}

std::span<const Incoming> Receiver::receive(const os::Descriptor& socket) {
  for (std::size_t k = 0; k < used_; ++k) {
    Buffer& buffer = buffers_[k];
    buffer.piece = {buffer.bytes.data(), buffer.bytes.size()};
    messages_[k].msg_hdr = {
        &buffer.from, sizeof buffer.from, &buffer.piece, 1, buffer.control.data(), buffer.control.size(), 0};
  }
  used_ = std::max(0, recvmmsg(socket.get(), messages_.data(), kBatch, 0, nullptr));
  incoming_.clear();
  for (std::size_t k = 0; k < used_; ++k) {
    const Buffer& buffer = buffers_[k];
    incoming_.push_back({{ntohl(buffer.from.sin_addr.s_addr), ntohs(buffer.from.sin_port)},
                         std::span(buffer.bytes).first(messages_[k].msg_len)});
    read_control(messages_[k].msg_hdr, incoming_.back());
  }
  return incoming_;
}

void send_all(const os::Descriptor& socket, std::vector<Outgoing>& datagrams) {
  struct Room {
    iovec piece;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in_pktinfo))> control;
  };
  thread_local std::vector<Room> rooms;
  thread_local std::vector<mmsghdr> messages;
  rooms.resize(datagrams.size());
  messages.resize(datagrams.size());
  for (std::size_t k = 0; k < datagrams.size(); ++k) {
    rooms[k].piece = {datagrams[k].bytes.data(), datagrams[k].bytes.size()};
    messages[k].msg_hdr = {&datagrams[k].to, sizeof(sockaddr_in), &rooms[k].piece, 1, nullptr, 0, 0};
    if (datagrams[k].from_ip != 0) set_source(messages[k].msg_hdr, rooms[k].control, datagrams[k].from_ip);
  }
  for (std::size_t done = 0; done < messages.size();) {
    done += std::max(1, sendmmsg(socket.get(), &messages[done], messages.size() - done, 0));
  }
  datagrams.clear();
}

}  // namespace canopy::realtime
