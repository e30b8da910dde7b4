// Socket addresses as users write them, and non-blocking sockets.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <optional>
#include <string>

#include "os/descriptor.h"

namespace canopy::os {

// An IPv4 address and a port, both in host byte order.
struct UdpAddress {
  std::uint32_t ip = 0;
  std::uint32_t port = 0;
  friend bool operator==(const UdpAddress&, const UdpAddress&) = default;
};

// From "192.0.2.1:4710", or a bare port on loopback. Throws InputError.
UdpAddress parse_udp_address(const std::string& text);
sockaddr_in to_sockaddr(const UdpAddress& address);
std::string to_text(const UdpAddress& address);
// Throws InputError.
Descriptor bind_udp(const UdpAddress& address);
UdpAddress bound_address(const Descriptor& socket);

// "192.0.2.1:4710", a bare port on loopback, a Unix socket's path (with a slash), or "@name" for an abstract
// Unix socket.
class Endpoint {
 public:
  // Throws InputError.
  explicit Endpoint(const std::string& text);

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
