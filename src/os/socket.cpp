#include "os/socket.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <sys/un.h>
#include <unistd.h>

#include <charconv>
#include <cstring>
#include <filesystem>

#include "base/types.h"

namespace canopy::os {
namespace {

constexpr int kBacklog = 16;

Descriptor stream_socket(const Endpoint& endpoint) {
  return Descriptor(::socket(endpoint.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

bool is_abandoned_path(const Endpoint& endpoint) {
  std::error_code ignored;
  if (endpoint.family() != AF_UNIX || !std::filesystem::is_socket(endpoint.text(), ignored)) return false;
  const Descriptor probe = stream_socket(endpoint);
  return ::connect(probe.get(), endpoint.address(), endpoint.size()) != 0 && errno == ECONNREFUSED;
}

}  // namespace

UdpAddress parse_udp_address(const std::string& text) {
  const std::size_t colon = text.rfind(':');
  std::string host = colon == std::string::npos ? "localhost" : text.substr(0, colon);
  if (host == "localhost") host = "127.0.0.1";
  const std::string digits = text.substr(colon == std::string::npos ? 0 : colon + 1);
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), port);
  in_addr ip{};
  if (error != std::errc() || end != digits.data() + digits.size() ||
      ::inet_pton(AF_INET, host.c_str(), &ip) != 1) {
    throw InputError(
        fmt::format("'{}' is not a port, or an IPv4 address and port like 192.0.2.1:4710", text));
  }
  return {ntohl(ip.s_addr), port};
}

sockaddr_in to_sockaddr(const UdpAddress& address) {
  sockaddr_in result{};
  result.sin_family = AF_INET;
  result.sin_addr.s_addr = htonl(address.ip);
  result.sin_port = htons(static_cast<std::uint16_t>(address.port));
  return result;
}

std::string to_text(const UdpAddress& address) {
  const std::uint32_t ip = address.ip;
  return fmt::format("{}.{}.{}.{}:{}", ip >> 24, ip >> 16 & 255, ip >> 8 & 255, ip & 255, address.port);
}

Descriptor bind_udp(const UdpAddress& address) {
  Descriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const sockaddr_in local = to_sockaddr(address);
  // Room for a crowd's greetings between two steps. The kernel may grant less.
  const int buffer_bytes = 512 << 10;
  if (!socket || ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes) != 0 ||
      ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&local), sizeof local) != 0) {
    fail("cannot receive datagrams on " + to_text(address));
  }
  return socket;
}

UdpAddress bound_address(const Descriptor& socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  if (::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) fail("getsockname");
  return {ntohl(address.sin_addr.s_addr), ntohs(address.sin_port)};
}

Endpoint::Endpoint(const std::string& text) : text_(text) {
  const bool abstract = text.starts_with('@');
  if (!abstract && text.find('/') == std::string::npos) {
    const sockaddr_in address = to_sockaddr(parse_udp_address(text));
    size_ = sizeof address;
    std::memcpy(&storage_, &address, size_);
    return;
  }
  sockaddr_un address{};
  if (text.size() >= sizeof address.sun_path) {
    throw InputError(fmt::format("socket name '{}' is over {} bytes", text, sizeof address.sun_path - 1));
  }
  address.sun_family = AF_UNIX;
  text.copy(address.sun_path, text.size());
  if (abstract) address.sun_path[0] = '\0';
  size_ = offsetof(sockaddr_un, sun_path) + text.size();
  std::memcpy(&storage_, &address, sizeof address);
}

bool Endpoint::is_local() const {
  return family() == AF_UNIX || parse_udp_address(text_).ip >> 24 == IN_LOOPBACKNET;
}

Descriptor listen_stream(const Endpoint& endpoint) {
  if (is_abandoned_path(endpoint)) ::unlink(endpoint.text().c_str());
  Descriptor socket = stream_socket(endpoint);
  const int on = 1;
  if (!socket || ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0 ||
      ::bind(socket.get(), endpoint.address(), endpoint.size()) != 0 ||
      ::listen(socket.get(), kBacklog) != 0) {
    fail("cannot listen on " + endpoint.text());
  }
  return socket;
}

Descriptor accept_stream(const Descriptor& listener) {
  return Descriptor(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

Descriptor connect_stream(const Endpoint& endpoint) {
  Descriptor socket = stream_socket(endpoint);
  if (!socket) fail("cannot open a socket");
  if (::connect(socket.get(), endpoint.address(), endpoint.size()) != 0 && errno != EINPROGRESS) return {};
  return socket;
}

}  // namespace canopy::os
