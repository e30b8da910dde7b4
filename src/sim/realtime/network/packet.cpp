#include "realtime/network/packet.h"

#include "base/bytes.h"
#include "hal/network.h"
#include "world/scenario.h"

namespace canopy::realtime {
namespace {

// In place of the number of copies that arrive.
constexpr std::uint8_t kRanging = 3;
constexpr std::uint8_t kMulticastBit = 4;
constexpr std::uint8_t kRefusal = 8;

bool is_time(double time_s) { return std::abs(time_s) < 2 * world::kMaxDurationS; }

std::optional<run::Transmission> parse_transmission(ByteReader& in, double packet_s) {
  run::Transmission transmission;
  transmission.from = in.get<DeviceId>();
  transmission.to = in.get<DeviceId>();
  transmission.sent_s = packet_s + in.get<float>();
  auto kind = in.get<std::uint8_t>();
  transmission.multicast = kind == kMulticastBit || kind == (kMulticastBit | 1);
  if (transmission.multicast) kind -= kMulticastBit;
  transmission.refused = kind == kRefusal;
  if (transmission.refused) kind = kRanging;
  if (kind > kRanging || !is_time(transmission.sent_s)) return std::nullopt;
  transmission.ranging = kind == kRanging;
  if (transmission.ranging) return transmission;

  transmission.size = in.get<std::uint16_t>();
  transmission.transit.copies = kind;
  for (int copy = 0; copy < kind; ++copy) {
    const double delay_s = in.get<float>();
    if (delay_s < 0 || !is_time(delay_s)) return std::nullopt;
    transmission.transit.arrival_s.at(copy) = transmission.sent_s + delay_s;
  }
  if (kind == 0) return transmission;
  if (transmission.size > hal::kMaxDatagramBytes) return std::nullopt;
  const ByteView datagram = in.get_bytes(transmission.size);
  transmission.datagram.assign(datagram.begin(), datagram.end());
  return transmission;
}

}  // namespace

PacketWriter::PacketWriter(const PacketHeader& header) : time_s_(header.time_s) {
  bytes_.reserve(kMaxPacketBytes);
  ByteWriter out(bytes_);
  out.put(header.run);
  out.put(header.machine);
  out.put(header.time_s);
}

bool PacketWriter::add(const run::Transmission& transmission) {
  const std::size_t before = bytes_.size();
  ByteWriter out(bytes_);
  out.put(transmission.from);
  out.put(transmission.to);
  out.put(static_cast<float>(transmission.sent_s - time_s_));
  const int kind = transmission.transit.copies | (transmission.multicast ? kMulticastBit : 0);
  const std::uint8_t ranging_kind = transmission.refused ? kRefusal : kRanging;
  out.put(transmission.ranging ? ranging_kind : static_cast<std::uint8_t>(kind));
  if (!transmission.ranging) {
    out.put(static_cast<std::uint16_t>(transmission.size));
    for (int copy = 0; copy < transmission.transit.copies; ++copy) {
      out.put(static_cast<float>(transmission.transit.arrival_s.at(copy) - transmission.sent_s));
    }
    out.put_bytes(transmission.datagram);
  }
  if (bytes_.size() <= kMaxPacketBytes) return true;
  bytes_.resize(before);
  return false;
}

std::optional<Packet> parse_packet(ByteView bytes) {
  ByteReader in(bytes);
  Packet packet{{in.get<std::uint64_t>(), in.get<std::uint32_t>(), in.get<double>()}, {}};
  if (!is_time(packet.header.time_s)) return std::nullopt;
  while (in.remaining() > 0) {
    std::optional<run::Transmission> transmission = parse_transmission(in, packet.header.time_s);
    if (!transmission) return std::nullopt;
    packet.transmissions.push_back(std::move(*transmission));
  }
  if (!in.ok()) return std::nullopt;
  return packet;
}

}  // namespace canopy::realtime
