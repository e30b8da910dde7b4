#include "os/socket.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <net/if.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/un.h>
#include <unistd.h>

#include <bit>
#include <charconv>
#include <cstring>
#include <filesystem>

#include "base/types.h"

namespace canopy::os {
namespace {

constexpr int kBacklog = 128;
// An index that the kernel gives to none.
constexpr int kNoInterface = std::numeric_limits<int>::max();

Descriptor stream_socket(const Endpoint& endpoint) {
  return Descriptor(::socket(endpoint.family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

bool is_abandoned_path(const Endpoint& endpoint) {
  std::error_code ignored;
  if (endpoint.family() != AF_UNIX || !std::filesystem::is_socket(endpoint.text(), ignored)) return false;
  const Descriptor probe = stream_socket(endpoint);
  return ::connect(probe.get(), endpoint.address(), endpoint.size()) != 0 && errno == ECONNREFUSED;
}

bool is_bound_to(const Descriptor& socket, const Endpoint& endpoint) {
  sockaddr_storage own{};
  socklen_t size = sizeof own;
  return ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&own), &size) == 0 &&
         size == endpoint.size() && std::memcmp(&own, endpoint.address(), size) == 0;
}

using Ipv6Bytes = std::array<std::uint8_t, 16>;

UdpAddress from_ipv6(const sockaddr_in6& address) {
  return {0, ntohs(address.sin6_port), std::bit_cast<Ipv6Bytes>(address.sin6_addr), address.sin6_scope_id};
}

UdpAddress parse_ipv6(const std::string& host, std::uint16_t port, NoInterface rule) {
  addrinfo wanted{};
  wanted.ai_family = AF_INET6;
  wanted.ai_flags = AI_NUMERICHOST;
  addrinfo* found = nullptr;
  if (::getaddrinfo(host.c_str(), nullptr, &wanted, &found) != 0) {
    if (const std::size_t mark = host.find('%');
        mark < host.size() - 1 && rule == NoInterface::kUnreachable) {
      return parse_ipv6(fmt::format("{}%{}", host.substr(0, mark), kNoInterface), port, NoInterface::kRefuse);
    }
    throw InputError(fmt::format("'{}' is not an IPv6 address, or names no interface of this host", host));
  }
  sockaddr_in6 address{};
  std::memcpy(&address, found->ai_addr, sizeof address);
  ::freeaddrinfo(found);
  if (IN6_IS_ADDR_LINKLOCAL(&address.sin6_addr) && address.sin6_scope_id == 0) {
    throw InputError(fmt::format("the link-local address '{0}' needs its interface, like {0}%wlan0", host));
  }
  address.sin6_port = htons(port);
  return from_ipv6(address);
}

bool set_option(const Descriptor& socket, int level, int name, int value) {
  return ::setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

}  // namespace

SocketAddress::SocketAddress(const UdpAddress& address, bool for_ipv6_socket) {
  const sockaddr_in ipv4 = to_sockaddr(address);
  if (!address.ipv6 && !for_ipv6_socket) {
    std::memcpy(&storage_, &ipv4, sizeof ipv4);
    return;
  }
  Ipv6Bytes mapped = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
  std::memcpy(mapped.data() + 12, &ipv4.sin_addr, sizeof ipv4.sin_addr);
  storage_ = {AF_INET6, ipv4.sin_port, 0, std::bit_cast<in6_addr>(address.ipv6.value_or(mapped)),
              address.scope};
}

UdpAddress parse_udp_address(const std::string& text, NoInterface rule) {
  const std::size_t colon = text.rfind(':');
  std::string host = colon == std::string::npos ? "localhost" : text.substr(0, colon);
  if (host == "localhost") host = "127.0.0.1";
  const std::string digits = text.substr(colon == std::string::npos ? 0 : colon + 1);
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), port);
  const bool has_port = error == std::errc() && end == digits.data() + digits.size();
  if (has_port && host.starts_with('[') && host.ends_with(']'))
    return parse_ipv6(host.substr(1, host.size() - 2), port, rule);
  in_addr ip{};
  if (!has_port || ::inet_pton(AF_INET, host.c_str(), &ip) != 1) {
    throw InputError(fmt::format(
        "'{}' is not a port, or an address and port like 192.0.2.1:4710 or [fe80::1%wlan0]:4710", text));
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

UdpAddress from_sockaddr(const sockaddr& address) {
  if (address.sa_family == AF_INET6) return from_ipv6(reinterpret_cast<const sockaddr_in6&>(address));
  sockaddr_in ipv4{};
  std::memcpy(&ipv4, &address, sizeof ipv4);
  return {ntohl(ipv4.sin_addr.s_addr), ntohs(ipv4.sin_port)};
}

std::string to_text(const UdpAddress& address) {
  if (address.ipv6) {
    const SocketAddress kernel(address);
    std::array<char, INET6_ADDRSTRLEN + IF_NAMESIZE> host{};
    ::getnameinfo(kernel.get(), kernel.size(), host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
    return fmt::format("[{}]:{}", host.data(), address.port);
  }
  const std::uint32_t ip = address.ip;
  return fmt::format("{}.{}.{}.{}:{}", ip >> 24, ip >> 16 & 255, ip >> 8 & 255, ip & 255, address.port);
}

Descriptor bind_udp(const UdpAddress& address, PortUse use) {
  const SocketAddress local(address);
  Descriptor socket(::socket(local.get()->sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // Room for a crowd's greetings between two steps, and for those that wait for a link address. The kernel
  // may grant less.
  constexpr int kBufferBytes = 512 << 10;
  if (!socket || !set_option(socket, SOL_SOCKET, SO_RCVBUF, kBufferBytes) ||
      !set_option(socket, SOL_SOCKET, SO_SNDBUF, kBufferBytes) ||
      !set_option(socket, SOL_SOCKET, SO_REUSEADDR, use == PortUse::kShared ? 1 : 0) ||
      (address.ipv6 && !set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0)) ||
      ::bind(socket.get(), local.get(), local.size()) != 0) {
    fail("cannot receive datagrams on " + to_text(address));
  }
  set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  return socket;
}

UdpAddress bound_address(const Descriptor& socket) {
  sockaddr_in6 address{};
  socklen_t size = sizeof address;
  if (::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) fail("getsockname");
  return from_sockaddr(reinterpret_cast<const sockaddr&>(address));
}

Endpoint::Endpoint(const std::string& text) : text_(text) {
  const bool abstract = text.starts_with('@');
  if (!abstract && !is_path(text)) {
    const SocketAddress address(parse_udp_address(text));
    size_ = address.size();
    std::memcpy(&storage_, address.get(), size_);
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
  if (family() == AF_UNIX) return true;
  const UdpAddress address = parse_udp_address(text_);
  return address.ipv6 == std::bit_cast<Ipv6Bytes>(in6addr_loopback) || address.ip >> 24 == IN_LOOPBACKNET;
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
  // The kernel may pick as this socket's own port one on which a daemon is yet to listen. It still can.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (endpoint.family() != AF_UNIX) {
    // A listener that closes within the handshake sends no reset, and a reader sends nothing that would draw
    // one.
    constexpr int kProbeS = 1;
    set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kProbeS);
    set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kProbeS);
  }
  if (::connect(socket.get(), endpoint.address(), endpoint.size()) != 0 && errno != EINPROGRESS) return {};
  if (is_bound_to(socket, endpoint)) {
    // It picked the very port, and TCP has joined the socket to itself. A reset leaves nothing on the port.
    const linger at_once{1, 0};
    ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
    return {};
  }
  return socket;
}

}  // namespace canopy::os
