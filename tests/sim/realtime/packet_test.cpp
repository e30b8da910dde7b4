#include "realtime/network/packet.h"

#include <gtest/gtest.h>

#include "hal/network.h"

namespace canopy::realtime {
namespace {

run::Transmission datagram(int copies, std::size_t size) {
  return {.from = 7,
          .to = 900000,
          .sent_s = 80000.25,
          .transit = {copies, {80000.3, 80000.55}},
          .size = size,
          .datagram = Bytes(copies > 0 ? size : 0, 0xAB)};
}

TEST(Packet, CarriesEveryKindOfTransmission) {
  run::Transmission ranging = datagram(0, 0);
  ranging.ranging = true;
  run::Transmission refusal = ranging;
  refusal.refused = true;
  run::Transmission multicast = datagram(1, 300);
  multicast.multicast = true;
  run::Transmission unsent = datagram(0, 300);
  unsent.multicast = true;
  const std::vector sent{multicast,         unsent,  datagram(1, 250), datagram(2, 3),
                         datagram(0, 2000), ranging, refusal};
  PacketWriter writer({99, 5, 80000.26});
  for (const run::Transmission& transmission : sent) ASSERT_TRUE(writer.add(transmission));

  const Packet packet = parse_packet(writer.bytes()).value_or(Packet{});
  EXPECT_EQ(packet.header.run, 99);
  EXPECT_EQ(packet.header.machine, 5);
  ASSERT_EQ(packet.transmissions.size(), sent.size());
  for (std::size_t k = 0; k < sent.size(); ++k) {
    const run::Transmission& got = packet.transmissions[k];
    EXPECT_EQ(
        std::tie(got.from, got.to, got.ranging, got.refused, got.size, got.datagram, got.transit.copies),
        std::tie(sent[k].from, sent[k].to, sent[k].ranging, sent[k].refused, sent[k].size, sent[k].datagram,
                 sent[k].transit.copies));
    EXPECT_EQ(got.multicast, sent[k].multicast);
    EXPECT_NEAR(got.sent_s, sent[k].sent_s, 1e-6);
    for (int copy = 0; copy < got.transit.copies; ++copy) {
      EXPECT_NEAR(got.transit.arrival_s.at(copy), sent[k].transit.arrival_s.at(copy), 1e-6);
    }
  }
}

TEST(Packet, HoldsTheLargestDatagramAndStaysUnderTheMtu) {
  PacketWriter writer({1, 1, 80000});
  EXPECT_TRUE(writer.add(datagram(2, hal::kMaxDatagramBytes)));
  const Bytes full = writer.bytes();
  EXPECT_FALSE(writer.add(datagram(1, 250)));
  EXPECT_EQ(writer.bytes(), full);
}

TEST(Packet, IsRefusedWhenCutShort) {
  PacketWriter writer({1, 1, 80000});
  const std::size_t header_bytes = writer.bytes().size();
  writer.add(datagram(2, 10));
  for (std::size_t size = 0; size < writer.bytes().size(); ++size) {
    EXPECT_EQ(parse_packet(std::span(writer.bytes()).first(size)).has_value(), size == header_bytes) << size;
  }
}

}  // namespace
}  // namespace canopy::realtime
