// Socket addresses as users write them, and non-blocking sockets.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <optional>
#include <string>

#include "os/descriptor.h"

namespace canopy::os {

// An IP address and a port. The numbers are in host byte order.
struct UdpAddress {
  std::uint32_t ip = 0;  // unless it has `ipv6`
  std::uint32_t port = 0;
  std::optional<std::array<std::uint8_t, 16>> ipv6{};
  std::uint32_t scope = 0;  // the interface of a link-local IPv6 address

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted <=>.
  friend auto operator<=>(const UdpAddress&, const UdpAddress&) = default;
};

// An address as the kernel takes it.
class SocketAddress {
 public:
  // For an IPv6 socket, an IPv4 address is given in its mapped form.
  explicit SocketAddress(const UdpAddress& address, bool for_ipv6_socket = false);

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage_); }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  socklen_t size() const {
    return storage_.sin6_family == AF_INET6 ? sizeof(sockaddr_in6) : sizeof(sockaddr_in);
  }

 private:
  sockaddr_in6 storage_{};
};

enum class PortUse { kExclusive, kShared };
// What becomes of an address that names an interface which the host lacks at present.
enum class NoInterface { kRefuse, kUnreachable };

// From "192.0.2.1:4710", "[2001:db8::1]:4710", "[fe80::1%wlan0]:4710", or a bare port on loopback. Throws
// InputError.
UdpAddress parse_udp_address(const std::string& text, NoInterface rule = NoInterface::kRefuse);
// Of an IPv4 address.
sockaddr_in to_sockaddr(const UdpAddress& address);
// Of an address of either IP family.
UdpAddress from_sockaddr(const sockaddr& address);
std::string to_text(const UdpAddress& address);
// A socket on "[::]" serves IPv4 too. Throws InputError.
Descriptor bind_udp(const UdpAddress& address, PortUse use = PortUse::kExclusive);
UdpAddress bound_address(const Descriptor& socket);

// An IP address as parse_udp_address takes it, a Unix socket's path (with a slash), or "@name" for an
// abstract Unix socket.
class Endpoint {
 public:
  // Throws InputError.
  explicit Endpoint(const std::string& text);

  // Whether `text` would be taken for a Unix socket's path.
  static bool is_path(const std::string& text) {
    return !text.starts_with('@') && text.find('/') != std::string::npos;
  }

  const sockaddr* address() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  socklen_t size() const { return size_; }
  int family() const { return storage_.ss_family; }
  // A Unix socket, or on loopback.
  bool is_local() const;
  const std::string& text() const { return text_; }

 private:
  sockaddr_storage storage_{};
  socklen_t size_ = 0;
  std::string text_;
};

// Takes over a Unix socket's path that a dead process left behind. Throws InputError.
Descriptor listen_stream(const Endpoint& endpoint);
// Empty if nobody is waiting.
Descriptor accept_stream(const Descriptor& listener);
// Empty if refused at once. A TCP connection may still be on its way.
Descriptor connect_stream(const Endpoint& endpoint);

}  // namespace canopy::os
