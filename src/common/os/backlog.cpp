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

#include <algorithm>
#include <cstring>
#include <memory>
#include <optional>

#include "os/socket_table.h"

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

// As `ss` does. The answer waits in the socket that is returned, unless the kernel refuses the question.
Descriptor put_to_kernel(const Request& request) {
  Descriptor kernel(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  return kernel && ::send(kernel.get(), &request, sizeof request, 0) >= 0 ? std::move(kernel) : Descriptor();
}

// A kernel that was built without them answers each lookup as if there were no such socket. Only a listing
// shows the difference, by ending in an error.
bool has_diagnostics(std::uint8_t protocol) {
  Request request(AF_INET, protocol, NLM_F_DUMP);
  request.body.idiag_states = 0;
  struct {
    nlmsghdr header;
    int error;
  } reply{};
  return ::recv(put_to_kernel(request).get(), &reply, sizeof reply, 0) > 0 &&
         reply.header.nlmsg_type == NLMSG_DONE && reply.error == 0;
}

std::vector<inet_diag_msg> ask_kernel(const Request& request) {
  const Descriptor kernel = put_to_kernel(request);
  std::vector<inet_diag_msg> sockets;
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

// One end of a socket or a flow, with an IPv4 address in IPv6's form so that the families compare.
struct End {
  using Address = std::array<std::uint32_t, 4>;

  End(int family, const Address& words, __be16 number) : address(words), port(number) {
    if (family == AF_INET) address = {0, 0, htonl(0xffff), words[0]};
  }
  explicit End(const sockaddr_storage& end) {
    copy_end(end, port, address.data());
    *this = End(end.ss_family, address, port);
  }
  bool operator==(const End&) const = default;

  Address address{};
  __be16 port = 0;
};

End local_end(const inet_diag_msg& socket) {
  return {socket.idiag_family, std::to_array(socket.id.idiag_src), socket.id.idiag_sport};
}

End remote_end(const inet_diag_msg& socket) {
  return {socket.idiag_family, std::to_array(socket.id.idiag_dst), socket.id.idiag_dport};
}

// Whether an unconnected socket on the port of `to` is bound to that address, or to every address.
bool takes_any_sender(const inet_diag_msg& socket, const sockaddr_storage& to) {
  const bool has_family = socket.idiag_family == AF_INET6 || to.ss_family == AF_INET;
  const bool is_wildcard = has_family && std::to_array(socket.id.idiag_src) == End::Address{};
  return socket.id.idiag_dport == 0 && (is_wildcard || local_end(socket) == End(to));
}

// Without diagnostics, the sockets that may get a flow are those that fit it most closely, as the kernel
// chooses. Which of several that share a port it takes cannot be seen.
std::vector<inet_diag_msg> listed_ends(const Flow& flow) {
  const End from(flow.from);
  const End to(flow.to);
  const auto fit = [&](const inet_diag_msg& socket) {
    if (local_end(socket) == to && remote_end(socket) == from) return 3;
    if (flow.protocol == IPPROTO_TCP || !takes_any_sender(socket, flow.to)) return 0;
    return local_end(socket) == to ? 2 : 1;
  };
  auto ends = listed_sockets(flow.protocol, to.port).value_or(std::vector<inet_diag_msg>{});
  int best = 1;
  for (const inet_diag_msg& end : ends) best = std::max(best, fit(end));
  std::erase_if(ends, [&](const inet_diag_msg& end) { return fit(end) < best; });
  return ends;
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
std::vector<inet_diag_msg> far_ends(const Flow& flow) {
  std::optional<inet_diag_msg> end = far_end_on(flow, 0);
  if (end) return {*end};
  if (!has_diagnostics(flow.protocol)) return listed_ends(flow);
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> all(::if_nameindex(),
                                                                              if_freenameindex);
  for (const auto* interface = all.get(); interface != nullptr && interface->if_index != 0; ++interface) {
    if (end = far_end_on(flow, interface->if_index); end) return {*end};
  }
  return {};
}

std::optional<inet_diag_msg> far_end(const Descriptor& socket) {
  Flow flow{IPPROTO_TCP, own_end(socket), {}};
  socklen_t size = sizeof flow.to;
  if (flow.from.ss_family == AF_UNIX ||
      ::getpeername(socket.get(), reinterpret_cast<sockaddr*>(&flow.to), &size) != 0)
    return {};
  const std::vector<inet_diag_msg> ends = far_ends(flow);
  return ends.empty() ? std::nullopt : std::optional(ends.front());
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
  const __be16 port = End(to).port;
  std::vector<inet_diag_msg> ends;
  for (const int family : {AF_INET, AF_INET6}) {
    Request request(family, IPPROTO_UDP, NLM_F_DUMP);
    request.body.id.idiag_sport = port;
    std::ranges::copy(ask_kernel(request), std::back_inserter(ends));
  }
  if (ends.empty() && !has_diagnostics(IPPROTO_UDP)) ends = listed_sockets(IPPROTO_UDP, port).value_or(ends);
  std::erase_if(ends, [&](const inet_diag_msg& end) { return !takes_any_sender(end, to); });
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

bool can_see_readers(int protocol) {
  return has_diagnostics(static_cast<std::uint8_t>(protocol)) || listed_sockets(protocol, 0);
}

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
  for (const inet_diag_msg& end : is_for_many(reader) ? all_ends(flow.to) : far_ends(routed(flow)))
    queues.emplace(end.idiag_inode, end.idiag_rqueue);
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
