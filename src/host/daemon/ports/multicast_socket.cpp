#include "daemon/ports/multicast_socket.h"

#include <net/if.h>

#include <algorithm>
#include <cstring>

namespace canopy::daemon {
namespace {

// 239.192.0.0/14, which RFC 2365 leaves to organisations. The group's low bits are the rest.
constexpr std::uint32_t kFirstIpv4Group = 0xEFC00000;
constexpr std::uint32_t kIpv4Groups = 1U << 18;
static_assert(kIpv4Groups == 1U << hal::kLeastGroupBits);
// ff12::4710:0:0/96: transient, and of link-local scope. The group is the last four bytes.
constexpr std::array<std::uint8_t, 16> kIpv6Groups = {0xff, 0x12, 0, 0, 0, 0, 0, 0, 0, 0, 0x47, 0x10};

}  // namespace

MulticastSocket::MulticastSocket(const MulticastSettings& settings, bool ipv6)
    : ipv6_(ipv6),
      name_(settings.interface),
      interface_(::if_nametoindex(name_.c_str())),
      port_(settings.port) {
  if (interface_ == 0)
    throw InputError("--multicast: there is no network interface '" + settings.interface + "'");
  os::UdpAddress any{.port = port_};
  if (ipv6) any.ipv6.emplace();
  socket_ = os::bind_udp(any, os::PortUse::kShared);
  if (!set_groups(std::array{hal::kDiscoveryGroup})) os::fail("cannot multicast on " + name_);
}

os::UdpAddress MulticastSocket::address_of(hal::GroupId group) const {
  if (!ipv6_) return {kFirstIpv4Group + group % kIpv4Groups, port_};
  os::UdpAddress address{.port = port_, .ipv6 = kIpv6Groups, .scope = interface_};
  const std::uint32_t big_endian = htonl(group);
  std::memcpy(address.ipv6->data() + 12, &big_endian, sizeof big_endian);
  return address;
}

bool MulticastSocket::change(const Holder& holder, int option, const os::UdpAddress& group) const {
  group_req request{interface_, {}};
  const os::SocketAddress address(group, ipv6_);
  std::memcpy(&request.gr_group, address.get(), address.size());
  return ::setsockopt(holder.socket.get(), ipv6_ ? IPPROTO_IPV6 : IPPROTO_IP, option, &request,
                      sizeof request) == 0;
}

bool MulticastSocket::join(const os::UdpAddress& group) {
  for (Holder& holder : holders_) {
    if (holder.is_full) continue;
    if (change(holder, MCAST_JOIN_GROUP, group)) return holder.groups.insert(group).second;
    if (errno != ENOBUFS && errno != ENOMEM) return false;
    holder.is_full = true;
  }
  Holder holder{os::Descriptor(::socket(ipv6_ ? AF_INET6 : AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)), {group}};
  if (!holder.socket || !change(holder, MCAST_JOIN_GROUP, group)) return false;
  holders_.push_back(std::move(holder));
  return true;
}

bool MulticastSocket::set_groups(std::span<const hal::GroupId> groups) {
  std::set<os::UdpAddress> missing;
  groups_.assign(groups.begin(), groups.end());
  for (const hal::GroupId group : groups_) missing.insert(address_of(group));
  for (Holder& holder : holders_) {
    std::erase_if(holder.groups, [&](const os::UdpAddress& group) {
      if (missing.erase(group) > 0) return false;
      change(holder, MCAST_LEAVE_GROUP, group);
      holder.is_full = false;
      return true;
    });
  }
  bool joined = true;
  for (const os::UdpAddress& group : missing) joined &= join(group);
  has_failed_ = has_failed_ || !joined;
  return joined;
}

bool MulticastSocket::send(const os::Descriptor& from, const os::UdpAddress& address, ByteView datagram) {
  const os::SocketAddress to(address, ipv6_);
  // An IPv6 group's address names the interface itself.
  const ip_mreqn by_index{{}, {}, static_cast<int>(interface_)};
  const bool is_sent =
      (ipv6_ || ::setsockopt(from.get(), IPPROTO_IP, IP_MULTICAST_IF, &by_index, sizeof by_index) == 0) &&
      ::sendto(from.get(), datagram.data(), datagram.size(), 0, to.get(), to.size()) >= 0;
  has_failed_ = has_failed_ || (!is_sent && errno != EAGAIN && errno != ENOBUFS);
  return is_sent;
}

bool MulticastSocket::mend(bool is_silent) {
  const unsigned index = ::if_nametoindex(name_.c_str());
  if (index == 0) return false;
  if (index == interface_ && !has_failed_ && !is_silent) return true;
  // A socket that leaves a group which the kernel has dropped would end the new membership, so the old go
  // first.
  holders_.clear();
  interface_ = index;
  has_failed_ = false;
  return set_groups(std::vector(groups_));
}

}  // namespace canopy::daemon
