#include "os/backlog.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cstring>
#include <optional>

namespace canopy::os {
namespace {

std::size_t queued_bytes(const Descriptor& socket, unsigned long queue) {
  int bytes = 0;
  return ::ioctl(socket.get(), queue, &bytes) == 0 ? bytes : 0;
}

void copy_end(const sockaddr_storage& end, __be16& port, void* address) {
  if (end.ss_family == AF_INET6) {
    const auto& v6 = reinterpret_cast<const sockaddr_in6&>(end);
    port = v6.sin6_port;
    std::memcpy(address, &v6.sin6_addr, sizeof v6.sin6_addr);
  } else {
    const auto& v4 = reinterpret_cast<const sockaddr_in&>(end);
    port = v4.sin_port;
    std::memcpy(address, &v4.sin_addr, sizeof v4.sin_addr);
  }
}

// Asks the kernel for the socket at the connection's other end, as `ss` does.
std::optional<std::size_t> receive_queue_of_peer(const Descriptor& socket, const sockaddr_storage& own) {
  constexpr unsigned kEstablished = 1;
  sockaddr_storage peer{};
  socklen_t size = sizeof peer;
  if (::getpeername(socket.get(), reinterpret_cast<sockaddr*>(&peer), &size) != 0) return {};
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{sizeof request, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0}, {}};
  request.body.sdiag_family = static_cast<std::uint8_t>(own.ss_family);
  request.body.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.body.id;
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;
  copy_end(peer, id.idiag_sport, id.idiag_src);
  copy_end(own, id.idiag_dport, id.idiag_dst);

  const Descriptor kernel(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  if (!kernel || ::send(kernel.get(), &request, sizeof request, 0) < 0 ||
      ::recv(kernel.get(), &reply, sizeof reply, 0) != sizeof reply ||
      reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY || reply.body.idiag_state != kEstablished) {
    return {};
  }
  return reply.body.idiag_rqueue;
}

}  // namespace

bool has_unread_bytes(const Descriptor& socket) {
  sockaddr_storage own{};
  socklen_t size = sizeof own;
  if (::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&own), &size) != 0) return false;
  const auto in_peer = own.ss_family == AF_UNIX ? std::nullopt : receive_queue_of_peer(socket, own);
  return (in_peer ? *in_peer + queued_bytes(socket, SIOCOUTQNSD) : queued_bytes(socket, SIOCOUTQ)) > 0;
}

void discard_unsent_on_close(const Descriptor& socket) {
  // That resets the connection. With nothing unsent, its reader gets an ordinary end instead.
  if (queued_bytes(socket, SIOCOUTQ) == 0) return;
  const linger at_once{1, 0};
  ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

}  // namespace canopy::os
