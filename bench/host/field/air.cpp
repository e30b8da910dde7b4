#include "air.h"

#include <netinet/ip.h>
#include <netinet/udp.h>

#include <cstring>

namespace canopy::field {
namespace {

constexpr double kGroupsReadS = 0.02;

std::size_t payload_of(const Bytes& packet) { return packet.size() - sizeof(iphdr) - sizeof(udphdr); }

}  // namespace

void Air::turn(double now_s) {
  if (now_s >= groups_due_s_) {
    groups_due_s_ = now_s + kGroupsReadS;
    for (std::size_t k = 0; k < hosts_.size(); ++k) groups_[k] = hosts_[k].network().groups();
  }
  for (Handheld& host : hosts_) {
    while (const std::optional<Bytes> packet = host.network().take_sent()) send(host, *packet, now_s);
  }
  for (; !flights_.empty() && flights_.begin()->first <= now_s; flights_.erase(flights_.begin())) {
    const auto& [arrival_s, flight] = *flights_.begin();
    if (flight.to->link().admit(payload_of(flight.packet), arrival_s))
      flight.to->network().deliver(flight.packet);
  }
}

void Air::send(Handheld& from, const Bytes& packet, double now_s) {
  iphdr header{};
  std::memcpy(&header, packet.data(), sizeof header);
  if (header.version != IPVERSION) return;
  if (header.protocol == IPPROTO_IGMP) membership_bytes_ += std::ssize(packet);
  if (header.protocol != IPPROTO_UDP) return;
  const std::uint32_t address = ntohl(header.daddr);
  const std::size_t size = payload_of(packet);
  if (IN_MULTICAST(address)) {
    const std::optional<double> leaves_s = from.link().send_to_group(size, now_s);
    for (std::size_t k = 0; k < hosts_.size(); ++k) {
      if (&hosts_[k] != &from && std::ranges::count(groups_[k], address) > 0)
        launch(hosts_[k], hosts_[k].link().hear_group(from.id(), size, now_s, leaves_s), packet);
    }
  } else if (address - kFirstIp < hosts_.size()) {
    Handheld& to = hosts_[address - kFirstIp];
    const world::Transit transit = from.link().send(to.id(), size, now_s);
    to.link().count_addressed(size, now_s);
    launch(to, transit, packet);
  }
}

void Air::launch(Handheld& to, const world::Transit& transit, const Bytes& packet) {
  for (int copy = 0; copy < transit.copies; ++copy)
    flights_.emplace(transit.arrival_s[copy], Flight{&to, packet});
}

}  // namespace canopy::field
