// What another machine of a run sends. Whatever parses must take the same room when written again.
#include <cstdlib>

#include "realtime/network/packet.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace canopy::realtime;
  const std::optional<Packet> packet = parse_packet({data, size});
  if (!packet || size > kMaxPacketBytes) return 0;
  PacketWriter writer(packet->header);
  for (const canopy::run::Transmission& transmission : packet->transmissions) {
    if (!writer.add(transmission)) std::abort();
  }
  if (writer.bytes().size() != size) std::abort();
  return 0;
}
