// IP multicast on one interface, over IPv4 or link-local IPv6. Datagrams do not leave the local link.
#pragma once

#include <set>

#include "hal/network.h"
#include "os/socket.h"

namespace canopy::daemon {

inline constexpr std::uint16_t kDefaultMulticastPort = 4711;

struct MulticastSettings {
  // Empty for no IP multicast. With it, 60 devices had 99.1% good fixes on a shared channel where unicast had
  // none, and 94% against 30% at 100 kbit/s, for a third more CPU. It is off because only the operator knows
  // the interface, and whether its network passes multicast. Turn it on wherever it does, above all on Wi-Fi.
  // See journal/system/multicast.md.
  std::string interface;
  std::uint16_t port = kDefaultMulticastPort;
  // With a rate, devices take turns so that their messages fit a channel that they share. The gain of the
  // setting alone was not measured. It is off because a device cannot see that rate. Give it on Wi-Fi. See
  // journal/system/a-crowded-channel.md.
  double air_mbit_s = 0;
};

class MulticastSocket {
 public:
  // Several may share a port on one host. Throws InputError.
  MulticastSocket(const MulticastSettings& settings, bool ipv6);

  const os::Descriptor& descriptor() const { return socket_; }
  os::UdpAddress address_of(hal::GroupId group) const;
  // False if the kernel refused one.
  bool set_groups(std::span<const hal::GroupId> groups);
  // Sends on the interface, from any socket of its family. False if the kernel refused.
  bool send(const os::Descriptor& from, const os::UdpAddress& address, ByteView datagram);
  // Call about once a second. Joins the groups again if the interface has been made anew, if a send or a join
  // has failed, or if not even the own multicasts come back. False while that cannot be done.
  bool mend(bool is_silent);

 private:
  // Linux limits the groups of a socket: to igmp_max_memberships by IPv4, 20 by default, and to what fits in
  // optmem_max by IPv6. But it delivers to any socket on the port what another has joined, so sockets that
  // receive nothing hold the memberships.
  struct Holder {
    os::Descriptor socket;
    std::set<os::UdpAddress> groups;
    bool is_full = false;
  };

  bool join(const os::UdpAddress& group);
  bool change(const Holder& holder, int option, const os::UdpAddress& group) const;

  bool ipv6_;
  std::string name_;
  unsigned interface_;
  std::uint16_t port_;
  os::Descriptor socket_;
  std::vector<Holder> holders_;
  std::vector<hal::GroupId> groups_;
  bool has_failed_ = false;
};

}  // namespace canopy::daemon
