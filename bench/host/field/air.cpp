#include "air.h"

#include <netinet/ip.h>
#include <netinet/udp.h>

#include <bit>
#include <cstring>

namespace canopy::field {
namespace {

constexpr double kGroupsReadS = 0.02;

constexpr std::size_t kHeaderBytes = sizeof(iphdr) + sizeof(udphdr);
using Passage = records::AuditRecord::Kind;

ByteView payload_of(const Bytes& packet) { return ByteView(packet).subspan(kHeaderBytes); }

// A UDP checksum of zero stands for none.
void replace_payload(Bytes& packet, ByteView payload) {
  struct {
    iphdr ip;
    udphdr udp;
  } head{};
  std::memcpy(&head, packet.data(), kHeaderBytes);
  head.ip.tot_len = htons(kHeaderBytes + payload.size());
  head.udp.len = htons(sizeof(udphdr) + payload.size());
  head.ip.check = head.udp.check = 0;
  std::uint32_t sum = 0;
  for (const std::uint16_t word : std::bit_cast<std::array<std::uint16_t, sizeof(iphdr) / 2>>(head.ip))
    sum += word;
  head.ip.check = 0xFFFF - sum % 0xFFFF;
  packet.resize(kHeaderBytes + payload.size());
  std::memcpy(packet.data(), &head, kHeaderBytes);
  std::ranges::copy(payload, packet.begin() + kHeaderBytes);
}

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
    if (!flight.to->link().admit(payload_of(flight.packet).size(), arrival_s)) continue;
    flight.to->record_datagram(Passage::kDelivered, flight.from, flight.to->id(), payload_of(flight.packet));
    flight.to->network().deliver(flight.packet);
  }
}

void Air::send(Handheld& from, Bytes packet, double now_s) {
  iphdr header{};
  std::memcpy(&header, packet.data(), sizeof header);
  if (header.version != IPVERSION) return;
  if (header.protocol == IPPROTO_IGMP) membership_bytes_ += std::ssize(packet);
  if (header.protocol != IPPROTO_UDP) return;
  const std::uint32_t address = ntohl(header.daddr);
  const bool is_multicast = IN_MULTICAST(address);
  if (!is_multicast && address - kFirstIp >= hosts_.size()) return;
  const DeviceId addressee = is_multicast ? 0 : hosts_[address - kFirstIp].id();
  const Bytes payload = from.forge(addressee, payload_of(packet), now_s);
  if (payload.empty()) return;
  replace_payload(packet, payload);
  from.record_datagram(Passage::kSent, from.id(), addressee, payload);
  const std::size_t size = payload.size();
  if (is_multicast) {
    const std::optional<double> leaves_s = from.link().send_to_group(size, now_s);
    for (std::size_t k = 0; k < hosts_.size(); ++k) {
      if (&hosts_[k] != &from && std::ranges::count(groups_[k], address) > 0)
        launch(from.id(), hosts_[k], hosts_[k].link().hear_group(from.id(), size, now_s, leaves_s), packet);
    }
  } else {
    Handheld& to = hosts_[address - kFirstIp];
    const world::Transit transit = from.link().send(to.id(), size, now_s);
    to.link().count_addressed(size, now_s);
    launch(from.id(), to, transit, packet);
  }
}

void Air::launch(DeviceId from, Handheld& to, const world::Transit& transit, const Bytes& packet) {
  for (int copy = 0; copy < transit.copies; ++copy)
    flights_.emplace(transit.arrival_s[copy], Flight{from, &to, packet});
}

}  // namespace canopy::field
