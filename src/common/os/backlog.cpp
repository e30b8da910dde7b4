#include "os/backlog.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cstring>
#include <memory>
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

sockaddr_storage own_end(const Descriptor& socket) {
  sockaddr_storage own{};
  socklen_t size = sizeof own;
  ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&own), &size);
  return own;
}

// What one end sends to another.
struct Flow {
  std::uint8_t protocol;
  sockaddr_storage from;
  sockaddr_storage to;
};

struct Request {
  nlmsghdr header;
  inet_diag_req_v2 body;

  Request(int family, std::uint8_t protocol, int flags)
      : header{sizeof(Request), SOCK_DIAG_BY_FAMILY, static_cast<std::uint16_t>(NLM_F_REQUEST | flags), 0, 0},
        body{static_cast<std::uint8_t>(family), protocol, 0, 0, ~0U, {}} {}
};

// As `ss` does.
std::vector<inet_diag_msg> ask_kernel(const Request& request) {
  const Descriptor kernel(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  std::vector<inet_diag_msg> sockets;
  if (!kernel || ::send(kernel.get(), &request, sizeof request, 0) < 0) return sockets;
  std::array<char, 8192> bytes;
  for (ssize_t size = 0; (size = ::recv(kernel.get(), bytes.data(), bytes.size(), 0)) > 0;) {
    struct {
      nlmsghdr header;
      inet_diag_msg body;
    } reply{};
    for (ssize_t at = 0; at + static_cast<ssize_t>(sizeof reply) <= size;
         at += NLMSG_ALIGN(reply.header.nlmsg_len)) {
      std::memcpy(&reply, bytes.data() + at, sizeof reply);
      if (reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) return sockets;
      sockets.push_back(reply.body);
    }
  }
  return sockets;
}

// The socket that gets the flow. If there is none, the kernel may answer with a listener on that port.
std::optional<inet_diag_msg> far_end_on(const Flow& flow, unsigned interface) {
  Request request(flow.to.ss_family, flow.protocol, 0);
  inet_diag_sockid& id = request.body.id;
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;
  id.idiag_if = interface;
  // For UDP the kernel takes the ends the other way round.
  const bool is_tcp = flow.protocol == IPPROTO_TCP;
  copy_end(is_tcp ? flow.to : flow.from, id.idiag_sport, id.idiag_src);
  copy_end(is_tcp ? flow.from : flow.to, id.idiag_dport, id.idiag_dst);
  const std::vector<inet_diag_msg> ends = ask_kernel(request);
  return ends.empty() || ends.front().idiag_state == TCP_LISTEN ? std::nullopt : std::optional(ends.front());
}

// A socket that is bound to an interface, as every link-local one is, is found only under that interface.
std::optional<inet_diag_msg> far_end(const Flow& flow) {
  std::optional<inet_diag_msg> end = far_end_on(flow, 0);
  if (end) return end;
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> all(::if_nameindex(),
                                                                              if_freenameindex);
  for (const auto* interface = all.get(); !end && interface != nullptr && interface->if_index != 0;
       ++interface)
    end = far_end_on(flow, interface->if_index);
  return end;
}

std::optional<inet_diag_msg> far_end(const Descriptor& socket) {
  Flow flow{IPPROTO_TCP, own_end(socket), {}};
  socklen_t size = sizeof flow.to;
  if (flow.from.ss_family == AF_UNIX ||
      ::getpeername(socket.get(), reinterpret_cast<sockaddr*>(&flow.to), &size) != 0)
    return {};
  return far_end(flow);
}

// Only such an address can be bound. A broadcast's is one.
bool reaches_this_machine(const SocketAddress& address) {
  sockaddr_in6 any_port{};
  std::memcpy(&any_port, address.get(), address.size());
  any_port.sin6_port = 0;  // both families have it here
  const Descriptor probe(::socket(any_port.sin6_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return ::bind(probe.get(), reinterpret_cast<const sockaddr*>(&any_port), address.size()) == 0;
}

// With the addresses that the kernel would give a unicast, by which it also chooses among sockets that share
// a port.
Flow routed(Flow flow) {
  const Descriptor probe(::socket(flow.to.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  socklen_t size = sizeof flow.to;
  if (::connect(probe.get(), reinterpret_cast<sockaddr*>(&flow.to), size) != 0) return flow;
  ::getpeername(probe.get(), reinterpret_cast<sockaddr*>(&flow.to), &size);
  // Both families have the port here.
  const in_port_t port = reinterpret_cast<sockaddr_in&>(flow.from).sin_port;
  flow.from = own_end(probe);
  reinterpret_cast<sockaddr_in&>(flow.from).sin_port = port;
  return flow;
}

// The kernel refuses a broadcast to a socket that has not asked for them.
bool is_for_many(const SocketAddress& address) {
  const UdpAddress to = from_sockaddr(*address.get());
  if (to.ipv6) return to.ipv6->front() == 0xff;
  const Descriptor probe(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return IN_MULTICAST(to.ip) ||
         (::connect(probe.get(), address.get(), address.size()) != 0 && errno == EACCES);
}

// Those that are bound to the address's port, and to it or to every address.
std::vector<inet_diag_msg> all_ends(const sockaddr_storage& to) {
  using Address = std::array<std::uint32_t, 4>;
  Address wanted{};
  __be16 port = 0;
  copy_end(to, port, wanted.data());
  const Address mapped{0, 0, htonl(0xffff), wanted[0]};
  std::vector<inet_diag_msg> ends;
  for (const int family : {AF_INET, AF_INET6}) {
    if (family == AF_INET && to.ss_family != AF_INET) continue;
    Request request(family, IPPROTO_UDP, NLM_F_DUMP);
    request.body.id.idiag_sport = port;
    for (const inet_diag_msg& end : ask_kernel(request)) {
      const Address bound = std::to_array(end.id.idiag_src);
      const bool is_its = bound == (family == to.ss_family ? wanted : mapped);
      if (end.id.idiag_dport == 0 && (bound == Address{} || is_its)) ends.push_back(end);
    }
  }
  return ends;
}

// A socket that no process holds any longer has no inode, and passes for root's.
bool is_held(const std::optional<inet_diag_msg>& end) { return end && end->idiag_inode != 0; }

std::optional<Reader> unix_reader(const Descriptor& socket) {
  ucred process{};
  socklen_t size = sizeof process;
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &process, &size) != 0) return {};
  size = 0;
  ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERGROUPS, nullptr, &size);
  std::vector<gid_t> groups(size / sizeof(gid_t));
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERGROUPS, groups.data(), &size) != 0) groups.clear();
  groups.push_back(process.gid);
  return Reader{process.uid, std::move(groups)};
}

}  // namespace

bool has_unread_bytes(const Descriptor& socket) {
  const std::optional<inet_diag_msg> end = far_end(socket);
  return (end ? end->idiag_rqueue + queued_bytes(socket, SIOCOUTQNSD) : queued_bytes(socket, SIOCOUTQ)) > 0;
}

// A socket here that is bound to every address would pass for another machine's on the same port.
DatagramQueues datagram_queues(const Descriptor& socket, const SocketAddress& reader) {
  Flow flow{IPPROTO_UDP, own_end(socket), {}};
  std::memcpy(&flow.to, reader.get(), reader.size());
  DatagramQueues queues;
  if (!reaches_this_machine(reader)) return queues;
  if (is_for_many(reader)) {
    for (const inet_diag_msg& end : all_ends(flow.to)) queues.emplace(end.idiag_inode, end.idiag_rqueue);
  } else if (const std::optional<inet_diag_msg> end = far_end(routed(flow))) {
    queues.emplace(end->idiag_inode, end->idiag_rqueue);
  }
  return queues;
}

bool has_reader_gone(const Descriptor& socket) {
  pollfd state{socket.get(), POLLRDHUP, 0};
  if (::poll(&state, 1, 0) <= 0) return false;
  if ((state.revents & (POLLHUP | POLLERR)) != 0) return true;
  return own_end(socket).ss_family != AF_UNIX && !is_held(far_end(socket));
}

std::optional<Reader> reader_of(const Descriptor& socket) {
  if (own_end(socket).ss_family == AF_UNIX) return unix_reader(socket);
  const std::optional<inet_diag_msg> end = far_end(socket);
  if (!end || !is_held(end)) return {};
  return Reader{end->idiag_uid};
}

void discard_unsent_on_close(const Descriptor& socket) {
  // That resets the connection. With nothing unsent, its reader gets an ordinary end instead.
  if (queued_bytes(socket, SIOCOUTQ) == 0) return;
  const linger at_once{1, 0};
  ::setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
}

}  // namespace canopy::os
