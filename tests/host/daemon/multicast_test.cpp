// IP multicast and link-local IPv6 on real sockets. Each test runs itself again in a network namespace of its
// own.
#include <deque>
#include <numeric>

#include "base/bytes.h"
#include "daemon/ports/broadcaster.h"
#include "daemon/ports/last_words.h"
#include "local_link.h"
#include "standalone/assistant.h"
#include "support/refusal.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;

TEST_P(LocalLink, ASocketHearsAsManyGroupsAsItMayJoinAndNoneThatItHasLeft) {
  if (!is_inside()) return;
  UdpNetwork sender(os::parse_udp_address(any_address()), {}, {interface(1)});
  UdpNetwork receiver(os::parse_udp_address(any_address()), {}, {interface(2)});
  EXPECT_TRUE(receiver.offer().multicast);
  EXPECT_EQ(receiver.offer().header_bytes, ipv6() ? 48 : 28);
  const auto naming = [](hal::GroupId group) {
    Bytes bytes;
    ByteWriter(bytes).put(group);
    return bytes;
  };
  // Twice the link's most, as while aliases change. The first range runs from the cells on through zero.
  constexpr hal::GroupId kJoined = 2 * hal::kMaxGroups;
  for (const hal::GroupId first : {hal::cell_group(0), 101U}) {
    std::vector<hal::GroupId> groups;
    std::vector<Bytes> expected;
    for (hal::GroupId k = 0; k < kJoined; ++k) {
      groups.push_back(first + k);
      expected.push_back(naming(first + k));
    }
    std::ranges::sort(groups);
    sender.set_groups({});
    receiver.set_groups(groups);
    std::vector<Bytes> received;
    for (hal::GroupId group = hal::cell_group(0); group != 2 * kJoined; ++group) {
      sender.send_to_group(group, naming(group));
      std::ranges::move(receive(receiver, group - first < kJoined ? 1 : 0), std::back_inserter(received));
    }
    EXPECT_EQ(received, expected);
  }
  EXPECT_EQ(sender.send_errors() + receiver.send_errors(), 0);
}

TEST_P(LocalLink, ABurstOverManyGroupsArrivesWhole) {
  if (!is_inside()) return;
  UdpNetwork sender(os::parse_udp_address(any_address()), {}, {interface(1)});
  UdpNetwork receiver(os::parse_udp_address(any_address()), {}, {interface(2)});
  std::vector<hal::GroupId> groups(254);
  std::iota(groups.begin(), groups.end(), 1);
  sender.set_groups({});
  receiver.set_groups(groups);
  std::vector<Bytes> expected;
  for (const hal::GroupId group : groups) {
    ByteWriter(expected.emplace_back()).put(group);
    sender.send_to_group(group, expected.back());
  }
  EXPECT_THAT(receive(receiver, groups.size()), ::testing::UnorderedElementsAreArray(expected));
  EXPECT_EQ(sender.send_errors() + receiver.send_errors(), 0);
}

TEST_P(LocalLink, AFloodEndsTheCallOfADeviceThatReadsNothingAndLosesItNoDatagram) {
  if (!is_inside()) return;
  UdpNetwork sender(os::parse_udp_address(any_address()), {}, {interface(1)});
  UdpNetwork busy(os::parse_udp_address(any_address()), {}, {interface(2)});
  constexpr hal::GroupId kPeer = 5;
  constexpr hal::GroupId kCell = hal::cell_group(3);
  constexpr hal::CallLimit kLimit{.first_byte = 7, .beacons = 10};
  const Bytes beacon(80, kLimit.first_byte);
  const Bytes message(200, 8);
  busy.set_groups(std::array{kPeer, kCell});
  std::vector<Bytes> expected(11, beacon);
  for (const Bytes& each : expected) sender.send_to_group(kCell, each);
  busy.limit_call(kLimit);
  ASSERT_TRUE(eventually([&] { return busy.call_lapse().value_or(hal::CallLapse{}).is_flood; }));

  sender.send_to_group(kCell, beacon);
  sender.send_to_group(kPeer, expected.emplace_back(message));
  EXPECT_EQ(receive(busy, expected.size()), expected);

  busy.limit_call(kLimit);
  sender.send_to_group(kCell, beacon);
  EXPECT_EQ(receive(busy, 1), std::vector<Bytes>{beacon});
}

TEST_P(LocalLink, OneSocketReachesLinkLocalAndIpv4Peers) {
  if (!is_inside()) return;
  UdpNetwork receiver(os::parse_udp_address(ipv6() ? "[fe80::2%air1]:4710" : "192.0.2.1:4710"), {});
  const std::string peer = ipv6() ? "[fe80::2%air0]:4710" : "192.0.2.1:4710";
  EXPECT_EQ(os::to_text(os::parse_udp_address(peer)), peer);
  UdpNetwork sender(os::parse_udp_address("[::]:0"), {[&](DeviceId) { return os::parse_udp_address(peer); }});
  sender.send(2, Bytes(9, 7));
  sender.flush();
  EXPECT_EQ(receive(receiver, 1), std::vector<Bytes>{Bytes(9, 7)});
}

TEST_P(LocalLink, AUnicastGoesBackToWhereAMulticastCameFrom) {
  if (!is_inside()) return;
  // The second is an address that the link does not reach.
  for (const char* local : {any_address(), ipv6() ? "[::1]:0" : "127.0.0.1:0"}) {
    UdpNetwork finder(os::parse_udp_address(any_address()), {}, {interface(2)});
    UdpNetwork found(os::parse_udp_address(local), {}, {interface(1)});
    const UdpNetwork sharing_the_port(os::parse_udp_address(local), {}, {interface(1)});
    finder.send(7, Bytes(2, 2));
    EXPECT_EQ(finder.send_errors(), 1);
    found.send_to_group(hal::kDiscoveryGroup, Bytes(1, 1));
    ASSERT_TRUE(eventually([&] { return !finder.receive().empty(); }));
    finder.note_sender(7);
    finder.send(7, Bytes(3, 3));
    finder.flush();
    EXPECT_TRUE(eventually([&] { return found.receive().size() == 3; })) << local;
  }
}

// Whether a datagram that is sent again and again arrives, while both ends go on with their steps.
bool gets_through(UdpNetwork& sender, UdpNetwork& receiver, const std::function<void(ByteView)>& send) {
  const auto drain = [](UdpNetwork& network) {
    bool has_any = false;
    while (!network.receive().empty()) has_any = true;
    return has_any;
  };
  drain(receiver);
  return eventually([&] {
    send(Bytes(1, 1));
    sender.flush();
    drain(sender);
    return drain(receiver);
  });
}

TEST_P(LocalLink, MulticastsGoOnOnceTheInterfaceIsBack) {
  if (!is_inside()) return;
  UdpNetwork sender(os::parse_udp_address(any_address()), {}, {interface(1)});
  UdpNetwork receiver(os::parse_udp_address(any_address()), {}, {interface(2)});
  receiver.set_groups(std::array<hal::GroupId, 1>{5});
  // A small MTU ends an interface's IPv6 and its groups, and leaves its index.
  for (const std::string& fault :
       {std::string("true"), kRemakeLink,
        std::string("ip link set dev air1 mtu 1000 && ip link set dev air1 mtu 1500")}) {
    ASSERT_EQ(testing::run_program({"sh", "-c", fault}).status, 0);
    EXPECT_TRUE(gets_through(sender, receiver, [&](ByteView bytes) { sender.send_to_group(5, bytes); }))
        << fault;
  }
}

TEST_P(LocalLink, ADeviceWhoseAddressHasGoneIsStillHeardAndAnswered) {
  if (!is_inside()) return;
  UdpNetwork finder(os::parse_udp_address(any_address()), {}, {interface(2)});
  UdpNetwork moved(os::parse_udp_address(ipv6() ? "[fe80::1%air0]:0" : "192.0.2.1:0"), {}, {interface(1)});
  ASSERT_TRUE(moves_address());
  EXPECT_TRUE(eventually([&] {
    moved.send_to_group(hal::kDiscoveryGroup, Bytes(1, 1));
    for (ByteView view; !(view = finder.receive()).empty();) {
      if (view.size() == 1) finder.note_sender(7);
    }
    finder.send(7, Bytes(3, 3));
    finder.flush();
    bool is_answered = false;
    for (ByteView view; !(view = moved.receive()).empty();) is_answered = is_answered || view.size() == 3;
    return is_answered;
  }));
}

TEST_P(LocalLink, ADeviceWhoseAddressHasGoneStillReachesItsListedPeers) {
  if (!is_inside()) return;
  UdpNetwork listed(os::parse_udp_address(ipv6() ? "[::]:4710" : "0.0.0.0:4710"), {});
  const os::UdpAddress peer = os::parse_udp_address(ipv6() ? "[fe80::2%air0]:4710" : "192.0.2.3:4710");
  UdpNetwork moved(os::parse_udp_address(ipv6() ? "[fe80::1%air0]:0" : "192.0.2.1:0"),
                   {[&](DeviceId) { return peer; }}, {interface(1)});
  ASSERT_TRUE(moves_address());
  EXPECT_TRUE(gets_through(moved, listed, [&](ByteView bytes) { moved.send(2, bytes); }));
}

TEST_P(LocalLink, UnicastsGoOnOnceTheInterfaceIsBack) {
  if (!is_inside()) return;
  UdpNetwork receiver(os::parse_udp_address(ipv6() ? "[fe80::2%air1]:4710" : "192.0.2.1:4710"), {});
  const os::UdpAddress peer = os::parse_udp_address(ipv6() ? "[fe80::2%air0]:4710" : "192.0.2.1:4710");
  UdpNetwork sender(os::parse_udp_address("[::]:0"), {[&](DeviceId) { return peer; }});
  ASSERT_EQ(testing::run_program({"sh", "-c", kRemakeLink}).status, 0);
  EXPECT_TRUE(gets_through(sender, receiver, [&](ByteView bytes) { sender.send(2, bytes); }));
}

TEST_P(LocalLink, AnInterfaceIsFollowedThoughItIsMadeAnewBetweenAnyTwoLooks) {
  if (!is_inside()) return;
  Interfaces interfaces;
  os::UdpAddress address = interfaces.present(os::parse_udp_address("[fe80::1%air0]:4710"));
  for (int turn = 0; turn < 2; ++turn) {
    ASSERT_EQ(testing::run_program({"sh", "-c", kRemakeLink}).status, 0);
    interfaces.renew();
    address = interfaces.present(address);
    EXPECT_EQ(address, os::parse_udp_address("[fe80::1%air0]:4710")) << turn;
  }
}

TEST_P(LocalLink, NmeaToALinkLocalAddressOutlastsItsInterface) {
  if (!is_inside()) return;
  const os::UdpAddress address = os::parse_udp_address("[fe80::77%air0]:10110");
  Broadcaster port(address);
  std::optional<LastWords> last_words;
  last_words.emplace(address, "gone").arm();
  ASSERT_EQ(testing::run_program({"sh", "-c", kRemakeLink}).status, 0);
  ASSERT_EQ(testing::run_program({"sh", "-c", "ip addr add fe80::77/64 dev air0 nodad"}).status, 0);
  const os::Descriptor reader = os::bind_udp(os::parse_udp_address("[::]:10110"));
  EXPECT_TRUE(eventually([&] { return port.send("fix"), !drain(reader).empty(); }));
  last_words->arm();
  last_words.reset();
  EXPECT_TRUE(eventually([&] { return drain(reader).ends_with("gone"); }));
}

TEST_P(LocalLink, DaemonsFindEachOtherWithoutAListAndPool) {
  if (!is_inside()) return;
  generate(3, 30);
  ASSERT_EQ(testing::run_canopy({"keys", "certify", dir_ / "operator", "1-3"}).status, 0);
  const std::string start_at = std::to_string(standalone::wall_clock_unix_s() + 1);
  std::deque<Running> daemons;
  for (int id = 1; id <= 3; ++id) {
    Words words = playing(id);
    *(std::ranges::find(words, "--udp") + 1) = any_address();
    daemons.emplace_back(words + Words{"--multicast", interface(id), "--key",
                                       dir_ / fmt::format("operator/devices/{}.key", id), "--members",
                                       dir_ / "operator/members", "--sensors", file(id, ".sensors.jsonl"),
                                       "--start-at", start_at});
    watch(id);
  }
  for (int id = 1; id <= 3; ++id) {
    EXPECT_TRUE(await(id, 2, [](const hal::Output& output) { return output.fix.peers == 2; }))
        << daemons[id - 1].printed();
  }
}

INSTANTIATE_TEST_SUITE_P(Ipv4AndIpv6, LocalLink, ::testing::Bool());

TEST(LinkOptions, BadAddressesAndInterfacesAreNamed) {
  const auto parse = [](const char* text) { return testing::refusal([&] { os::parse_udp_address(text); }); };
  EXPECT_THAT(parse("[fe80::1]:4710"), HasSubstr("needs its interface"));
  EXPECT_THAT(parse("[fe80::1%absent9]:4710"), HasSubstr("names no interface"));
  EXPECT_THAT(parse("::1:4710"), HasSubstr("is not a port"));
  EXPECT_THAT(parse("[::1]"), HasSubstr("is not a port"));
  EXPECT_TRUE(os::Endpoint("[::1]:4710").is_local());
  EXPECT_FALSE(os::Endpoint("[::]:4710").is_local());
  EXPECT_THAT(testing::refusal([] { MulticastSocket({"absent9"}, false); }),
              HasSubstr("no network interface"));
}

}  // namespace
}  // namespace canopy::daemon
