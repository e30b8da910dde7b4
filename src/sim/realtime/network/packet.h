// What the machines of a run send each other: the transmissions between their devices, several to a packet.
#pragma once

#include "run/radio.h"

namespace canopy::realtime {

// With IP and UDP headers it fits an MTU of 1500, also inside a tunnel.
inline constexpr std::size_t kMaxPacketBytes = 1400;

struct PacketHeader {
  std::uint64_t run = 0;  // a hash of all that the machines must agree on
  std::uint32_t machine = 0;
  double time_s = 0;  // when the packet was begun, on its sender's clock
};

struct Packet {
  PacketHeader header;
  std::vector<run::Transmission> transmissions;  // none in a sign of life
};

class PacketWriter {
 public:
  explicit PacketWriter(const PacketHeader& header);

  // False if it does not fit. The first always does.
  bool add(const run::Transmission& transmission);
  const Bytes& bytes() const { return bytes_; }

 private:
  double time_s_;
  Bytes bytes_;
};

// Nothing if it is malformed. Times keep a precision of about a microsecond.
std::optional<Packet> parse_packet(ByteView bytes);

}  // namespace canopy::realtime
