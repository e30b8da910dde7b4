// How the format can change: sections, types, versions and roles. Bulk data.
#include <gmock/gmock.h>

#include "link/bulk.h"
#include "lone_link.h"
#include "support/later_release.h"

namespace canopy::link::testing {
namespace {

using ::testing::ElementsAre;

TEST(Sections, OfAnyTypeAndLengthComeBackAndNoCutOneDoes) {
  for (const std::uint32_t type : {0U, 14U, 15U, 142U, 143U, 0xFFFFFFFFU}) {
    for (const std::size_t length : {0, 1, 14, 15, 142, 143, 1100}) {
      Bytes bytes;
      put_section(bytes, static_cast<SectionType>(type), Bytes(length, 7));
      ByteReader in(bytes);
      const Section section = get_section(in);
      EXPECT_TRUE(in.ok() && in.remaining() == 0);
      EXPECT_EQ(section.type, static_cast<SectionType>(type));
      EXPECT_EQ(section.content.size(), length);
      for (std::size_t size = 0; size < bytes.size(); ++size) {
        ByteReader cut(ByteView(bytes).first(size));
        get_section(cut);
        EXPECT_FALSE(cut.ok()) << type << " " << length << " " << size;
      }
    }
  }
}

class Wire : public LoneLink {
 protected:
  std::vector<Received> received(const Bytes& datagram) {
    arriving.push_back(datagram);
    return link->poll(now());
  }

  Sealer peer{kPeer, certified(kPeer)};
};

// A later release of this version must read these bytes alike. They must never change.
TEST_F(Wire, EverySectionKeepsItsBytesAndArrivesAmongUnknownOnes) {
  message = {SharedGrid{kStartSecond - 1, 'b', {9}},
             {1, 2},
             {3},
             true,
             SharedGrid{5, 'a', {8}},
             {4},
             {true, false, 5}};
  const Bytes body = {0x02, 0x11, 9,    0x12, 1, 2, 0x21, 4, 0x31, 0x15,
                      0x41, 3,    0x56, 0xF0, 5, 0, 0,    0, 8,    0x60};
  EXPECT_EQ(encode_message(message, kStartSecond), body);
  befriend({kPeer});
  const Bytes datagram = canopy::testing::with_unknown_sections(peer, kSelf, sealed(header_of()));
  EXPECT_EQ(encode_message(received(datagram).at(0).message, kStartSecond), body);
}

TEST_F(Wire, AHostsReachGoesOnlyWithItsGrid) {
  message = {.report = {1}, .ride_reach_m = 40};
  EXPECT_THAT(encode_message(message, kStartSecond), ElementsAre(0x11, 1));
  message.grid = SharedGrid{kStartSecond, 'a', {9}};
  EXPECT_THAT(encode_message(message, kStartSecond), ElementsAre(0x02, 0, 9, 0x11, 1, 0xA1, 40));
  befriend({kPeer});
  EXPECT_EQ(received(sealed(header_of())).at(0).message.ride_reach_m, 40);
}

TEST_F(Wire, ADatumGoesOnlyWithItsReport) {
  message = {.withholds_grid = true, .datum = Bytes{7}};
  EXPECT_THAT(encode_message(message, kStartSecond), ElementsAre(0x60));
  message = {.report = {1}, .datum = Bytes{7}};
  EXPECT_THAT(encode_message(message, kStartSecond), ElementsAre(0x11, 1, 0xB1, 7));
  befriend({kPeer});
  EXPECT_THAT(received(sealed(header_of())).at(0).message.datum, ::testing::Optional(ElementsAre(7)));
}

TEST_F(Wire, CalmGoesOnlyWithItsReportAndInASectionOfItsOwn) {
  message = {.withholds_grid = true, .calm = 7};
  EXPECT_THAT(encode_message(message, kStartSecond), ElementsAre(0x60));
  message = {.report = {1}, .calm = 7};
  EXPECT_THAT(encode_message(message, kStartSecond), ElementsAre(0x11, 1, 0xD1, 7));
  befriend({kPeer});
  EXPECT_EQ(received(sealed(header_of())).at(0).message.calm, 7);
}

// Earlier releases read the same two bytes as a request for no signal.
TEST_F(Wire, ARequestForRoundsTakesASpareBit) {
  befriend({kPeer});
  message = {.requests = {.rounds = true}};
  EXPECT_THAT(encode_message(message, kStartSecond), ElementsAre(0x32, 0, 0x40));
  EXPECT_EQ(received(sealed(header_of())).at(0).message.requests, message.requests);
}

TEST_F(Wire, AnEmptyDatumIsNotAnAbsentOne) {
  befriend({kPeer});
  message = {.report = {1}, .datum = Bytes()};
  EXPECT_THAT(encode_message(message, kStartSecond), ElementsAre(0x11, 1, 0xB0));
  EXPECT_EQ(received(sealed(header_of())).at(0).message.datum, Bytes());
}

// Release 0.3.0 sealed these. They must never change either.
TEST_F(Wire, StoredDatagramsOpen) {
  const std::vector<Bytes> stored = {
      {96, 123, 224, 223, 57, 71, 97,  9,  194, 207, 221, 251, 77,  21,  247, 190, 191, 204, 189, 239,
       92, 17,  82,  64,  46, 42, 123, 70, 106, 175, 137, 168, 171, 119, 250, 196, 248, 175, 97,  110},
      {97,  12,  18,  247, 107, 145, 58,  182, 29,  233, 139, 95,  230, 147, 93,  173, 17,  50,
       133, 76,  139, 123, 254, 179, 19,  173, 205, 207, 236, 223, 69,  238, 190, 182, 199, 78,
       240, 90,  89,  127, 159, 118, 90,  80,  180, 144, 166, 217, 122, 91,  102, 135, 117, 46,
       71,  208, 132, 237, 32,  37,  92,  72,  3,   230, 198, 23,  175, 125, 233, 11,  65,  202,
       244, 14,  215, 157, 41,  115, 204, 81,  237, 246, 173, 86,  86,  162, 15}};
  for (const Bytes& datagram : stored) {
    const Received opened = open_datagram(kKey, kSelf, datagram).value_or(Received{});
    EXPECT_EQ(opened.from, kPeer);
    EXPECT_THAT(opened.message.report, ElementsAre(1, 2, 3));
  }
}

TEST_F(Wire, AnUnknownSectionMakesNoMessageOfAGreetingAndAnEmptyMessageIsOne) {
  befriend({kPeer});
  EXPECT_EQ(deliver({canopy::testing::with_unknown_sections(peer, kSelf, greeting(header_of()))}), 0);
  EXPECT_EQ(link->counters().unauthentic, 0);
  message = {};
  EXPECT_EQ(deliver({sealed(header_of())}), 1);
}

TEST_F(Wire, ABeaconWithAnUnknownSectionIsStillABeacon) {
  cast = Cast::kMulticast;
  Header header = header_of();
  header.is_beacon = true;
  const Bytes datagram = canopy::testing::with_unknown_sections(peer, 0, greeting(header));
  Sealer own(kSelf, keyring);
  const Sealed beacon = own.unveil(datagram).value_or(Sealed{});
  EXPECT_TRUE(beacon.is_beacon() && own.open(beacon));
}

TEST_F(Wire, AnUnknownTypeAndUnknownBulkDataPassForNoForgery) {
  Bytes datagram = sealed(header_of());
  datagram[0] |= 0xFU;
  EXPECT_EQ(deliver({datagram, bulk_datagram(SectionType::kNeverAssigned, Bytes(900))}), 0);
  EXPECT_EQ(link->counters().unauthentic + link->counters().other_version, 0);
}

TEST_F(Wire, APeerOfALaterVersionIsNamedAndNotHeard) {
  befriend({kPeer});
  for (int count = 0; count < 3; ++count) {
    Bytes datagram = sealed(header_of());
    datagram[0] = first_byte(DatagramType::kUnicast, kWireVersion + 1);
    EXPECT_EQ(deliver({datagram}), 0);
  }
  EXPECT_EQ(link->counters().other_version, 2);
  EXPECT_EQ(link->counters().last_other_version_id, kPeer);
  EXPECT_EQ(link->counters().last_other_version, kWireVersion + 1);
}

// The first byte of such a datagram is that of its sender's id, so it can be that of any type of this
// version.
TEST_F(Wire, APeerFromBeforeVersionsWereStatedIsNamedWhateverItsId) {
  for (DeviceId id = 1; id < 400; ++id) {
    for (const std::uint32_t number : {50, 51}) {
      Bytes datagram;
      ByteWriter out(datagram);
      put_varint(out, id);
      out.put(session);
      out.put(number);
      while (datagram.size() < 36) out.put(entropy());
      deliver({datagram});
    }
    EXPECT_EQ(link->counters().last_other_version_id, id);
    EXPECT_EQ(link->counters().last_other_version, 5);
  }
}

TEST_F(Wire, NoiseAndAnotherNetworkPassForNoOtherVersion) {
  Sealer stranger(kPeer, shared_keyring(NetworkKey{9}, kPeer));
  for (int count = 0; count < 20'000; ++count) {
    Bytes noise;
    while (noise.size() < 100) ByteWriter(noise).put(entropy());
    deliver({noise, noise, stranger.seal(kSelf, header_of(), {})});
  }
  EXPECT_EQ(link->counters().other_version, 0);
}

TEST_F(Wire, AGuestOrAnUnknownRoleIsNoNeighbourNoWitnessAndNoSignOfACrowd) {
  Membership membership = membership_of(kPeer + 3);
  membership.roles = {
      {kPeer + 1, Role::kGuest}, {kPeer + 2, static_cast<Role>(200)}, {kPeer + 3, Role::kGuest}};
  const MemberList list(sign_member_list(membership, {&kKey, 1}));
  EXPECT_TRUE(list.keyring(std::array{device_key(kPeer + 2)}).empty());
  EXPECT_FALSE(
      PeerLink(kPeer + 1, list.keyring(std::array{device_key(kPeer + 1)}), 1, *this).counters().certified);
  // They are peers under an older list, and the last one is not listed.
  multicast = true;
  befriend({kPeer, kPeer + 1, kPeer + 2});
  link->sample(now().local);
  link->set_keyring(list.keyring(std::array{device_key(kSelf)}));
  EXPECT_EQ(link->take_neighbours(), std::vector{kPeer});
  for (const Cast way : {Cast::kMulticast, Cast::kUnicast}) {
    cast = way;
    for (const auto& [id, role] : membership.roles) EXPECT_EQ(deliver({sealed(header_of(id))}), 0) << id;
  }
  const Sample sample = link->sample(now().local);
  EXPECT_TRUE(sample.voices.empty());
  EXPECT_FALSE(sample.has_stranger);
  EXPECT_THAT(link->peers(), ElementsAre(kPeer));
  EXPECT_EQ(link->counters().unauthentic + link->counters().uncertified, 0);
  EXPECT_EQ(deliver({sealed(header_of())}), 1);
}

TEST_F(Wire, AFloodOfBulkDataHoldsUpNoMessageAndIsReadAfterwards) {
  befriend({kPeer});
  const Signer issuer = issuer_of(kKey);
  const auto revoking = [&](DeviceId id) {
    return write_telling({0, false, veil(sign_notice(issuer, 2, kNever, {&id, 1}), issuer.public_key())});
  };
  // More than one step may verify.
  std::vector<Bytes> datagrams(240, revoking(900));
  datagrams.push_back(revoking(901));
  datagrams.push_back(sealed(header_of()));
  EXPECT_EQ(deliver(datagrams), 1);
  deliver({});
  EXPECT_THAT(link->take_notices().at(1).revoked, ElementsAre(901));
}

}  // namespace
}  // namespace canopy::link::testing
