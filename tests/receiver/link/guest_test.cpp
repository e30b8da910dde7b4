// A receiver's desk among guests that the test plays, and a guest's link among such hosts.
#include <gmock/gmock.h>

#include "hal/hardware.h"
#include "link/guest_link.h"
#include "load_test.h"
#include "lone_link.h"

namespace canopy::link::testing {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr DeviceId kFirstGuest = 401;
constexpr DeviceId kLastGuest = 700;

Keyring keyring_of(DeviceId id, bool self_is_guest = false) {
  const auto list_of = [](bool with_self) {
    Membership membership = membership_of(kLastGuest);
    for (DeviceId guest = kFirstGuest; guest <= kLastGuest; ++guest) membership.roles[guest] = Role::kGuest;
    if (with_self) membership.roles[kSelf] = Role::kGuest;
    return MemberList(sign_member_list(membership, {&kKey, 1}));
  };
  static const std::array lists{list_of(false), list_of(true)};
  return lists.at(self_is_guest ? 1 : 0).keyring(std::array{device_key(id)});
}

// Without the section's head.
ByteView content_of(const Bytes& body) { return ByteView(body).subspan(1); }

TEST(GuestTerms, ComeBackAsTheyWereSentAndNeverFromLess) {
  const GuestRequest request{0xDEADBEEF, 300, true, false};
  const GuestPass pass{7, GuestPass::Time{-20, 1150}, 256, true, 900 * kNsPerMs, kLongestPassNs};
  Bytes asked = encode_request(request);
  Bytes given = encode_pass(pass);
  EXPECT_EQ(asked.size(), GuestRequest::kBodyBytes);
  EXPECT_EQ(given.size(), GuestPass::kBodyBytes);
  EXPECT_EQ(decode_request(content_of(asked)), request);
  EXPECT_EQ(decode_pass(content_of(given)), pass);
  asked.pop_back();
  given.pop_back();
  EXPECT_FALSE(decode_request(content_of(asked)));
  EXPECT_FALSE(decode_pass(content_of(given)));
}

TEST(GuestTerms, GiveNoTimeRatherThanANarrowerOne) {
  for (const GuestPass::Time time : {GuestPass::Time{-1001, 0}, GuestPass::Time{0, 3096}})
    EXPECT_EQ(decode_pass(content_of(encode_pass({.time = time}))), GuestPass{});
  EXPECT_FALSE(decode_pass(content_of(encode_pass({.time = GuestPass::Time{5, 4}}))));
}

class Desk : public LoneLink {
 protected:
  Desk() {
    keyring = keyring_of(kSelf);
    restart();
    wait(3);
  }

  Sealer& sealer_of(DeviceId id) {
    if (!sealers_.contains(id)) sealers_.try_emplace(id, id, keyring_of(id));
    return sealers_.at(id);
  }
  Bytes from(DeviceId id, ByteView body) { return sealer_of(id).seal(kSelf, header_of(id), body); }
  void send(DeviceId to, ByteView datagram) override {
    bytes += datagram.size() + hal::kIpUdpHeaderBytes;
    const Opened opened = sealer_of(to).read(kSelf, datagram).value_or(Opened{});
    if (opened.guest_pass) passes[to] = *opened.guest_pass;
    if (opened.message) served.insert(to);
  }
  void note_sender(DeviceId /*from*/) override { ++addresses_noted; }
  // Each guest asks once a second, which is far more often than its pass allows.
  void press(int seconds, DeviceId guests, const GuestRequest& request) {
    for (int step = 0; step < 10 * seconds; ++step) {
      std::vector<Bytes> requests;
      for (DeviceId k = step % 10; k < guests; k += 10)
        requests.push_back(from(kFirstGuest + k, encode_request(request)));
      std::ranges::shuffle(requests, entropy);
      deliver(requests);
      if (step % 10 == 0) link->publish({SharedGrid{now().gps.seconds, 'a', Bytes(200)}, {}, {}}, now());
    }
  }

  static constexpr double kBudgetBytesS = 300 * 125;
  std::size_t bytes = 0;
  int addresses_noted = 0;
  std::map<DeviceId, GuestPass> passes;
  std::set<DeviceId> served;

 private:
  std::map<DeviceId, Sealer> sealers_;
};

TEST_F(Desk, AGuestThatIsListedAndSpeaksAsAReceiverIsNoNeighbourPeerOrSender) {
  link->set_neighbours(std::array{kPeer, kFirstGuest});
  for (const Cast kind : {Cast::kUnicast, Cast::kMulticast}) {
    cast = kind;
    for (int step = 0; step < 30; ++step) {
      const Bytes body = encode_message(message, static_cast<std::uint32_t>(now().gps.seconds));
      EXPECT_EQ(deliver({from(kFirstGuest, {}), from(kFirstGuest, body)}), 0);
    }
  }
  EXPECT_EQ(link->take_neighbours(), std::vector{kPeer});
  EXPECT_THAT(link->peers(), IsEmpty());
  EXPECT_EQ(link->counters().accepted, 0);
}

TEST_F(Desk, ServesALoneGuestAMessageThatIsLongerThanTheLast) {
  press(5, 1, {.wants_messages = true});
  served.clear();
  link->publish({SharedGrid{now().gps.seconds, 'a', Bytes(250)}, {}, {}}, now());
  EXPECT_THAT(served, ElementsAre(kFirstGuest));
}

TEST_F(Desk, AReceiverWithoutTheSignalsTimeLendsNone) {
  const Bytes request = from(kFirstGuest, encode_request({.nonce = 5, .rangings = 100}));
  deliver({request});
  EXPECT_EQ(passes.at(kFirstGuest).nonce, 5);
  EXPECT_EQ(passes.at(kFirstGuest).rangings, 100);
  EXPECT_FALSE(passes.at(kFirstGuest).time);

  passes.clear();
  wait(1);
  deliver({request});
  EXPECT_THAT(passes, IsEmpty());
}

TEST_F(Desk, AnOldRequestBuysNoRangingAndDoesNotMoveItsGuestsAddress) {
  const Bytes old = from(kFirstGuest, encode_request({.nonce = 1, .rangings = 100}));
  wait(100);
  ++session;
  deliver({from(kFirstGuest, encode_request({.nonce = 2, .wants_messages = true}))});
  wait(1);
  deliver({old});
  EXPECT_EQ(passes.at(kFirstGuest).rangings, 0);
  EXPECT_EQ(addresses_noted, 1);
}

TEST_F(Desk, GreedyGuestsGetOnlyTheirShareOfBytesRangingAndKeyAgreements) {
  constexpr int kSeconds = 12;
  press(kSeconds, 300, {.rangings = hal::kRangingsPerSecond * kRangingPeriodS});
  double ranging_bytes_s = 0;
  for (const auto& [id, pass] : passes)
    ranging_bytes_s += 1.0 * pass.rangings * hal::kRangingBytes / kRangingPeriodS;
  EXPECT_GT(ranging_bytes_s, 0.05 * kBudgetBytesS);
  EXPECT_LT(ranging_bytes_s + 2.0 * static_cast<double>(bytes) / kSeconds, 0.3 * kBudgetBytesS);
  EXPECT_GT(link->counters().guests_turned_away, (300 - 56) * kSeconds);
}

TEST_F(Desk, GuestsWithoutMulticastTakeTurnsWithinTheShareAndAreForgottenOnceTheyLeave) {
  constexpr int kSeconds = 120;
  press(kSeconds, 100, {.rangings = 64, .wants_messages = true});
  EXPECT_EQ(served.size(), 100);
  EXPECT_LT(static_cast<double>(bytes) / kSeconds, 0.45 * kBudgetBytesS);
  wait(62);
  EXPECT_EQ(link->counters().guests, 0);
}

class Guest : public LoneLink {
 protected:
  void start(Role role) {
    link = std::make_unique<PeerLink>(kSelf, keyring_of(kSelf, true), 1, *this, role);
    link->set_budget(300);
    link->set_neighbours(std::array{kPeer});
    while (sent.empty() && tick < 200) deliver({});
  }
  void answer(std::uint32_t nonce) {
    const int ms = 100 * (tick % 10);
    deliver({host.seal(kSelf, header_of(), encode_pass({nonce, GuestPass::Time{ms, ms}}))});
  }

  Sealer host{kPeer, keyring_of(kPeer, true)};
};

TEST_F(Guest, TakesTheTimeOnlyFromTheAnswerToItsOwnRequestAndAllowsForTheRoundTrip) {
  start(Role::kGuest);
  ASSERT_EQ(sent.size(), 1);
  const GuestRequest request =
      host.read(kSelf, sent.back()).value_or(Opened{}).guest_request.value_or(GuestRequest{});
  answer(request.nonce + 1);
  EXPECT_THAT(link->guest().take_times(), IsEmpty());

  answer(request.nonce);
  answer(request.nonce);
  const std::vector<HostTime> times = link->guest().take_times();
  ASSERT_EQ(times.size(), 1);
  EXPECT_THAT((std::array{times[0].least_ns, times[0].most_ns}),
              ElementsAre(kStartSecond * kNsPerSecond - 100 * kNsPerMs,
                          kStartSecond * kNsPerSecond + 100 * kNsPerMs));
}

TEST_F(Guest, KeyIsOfNoUseToAReceiver) {
  start(Role::kReceiver);
  EXPECT_THAT(sent, IsEmpty());
  EXPECT_FALSE(link->counters().certified);
}

// Twelve hosts and one guest, with a list and no multicast.
class ListedGuest : public LoadTest {
 protected:
  ListedGuest() {
    cluster.keyring_of = [](DeviceId id) { return keyring_of(id, true); };
    cluster.lends_time = true;
    hosts = cluster.add(13);
    hosts.erase(hosts.begin());
    guest().role = Role::kGuest;
    guest().publishing = false;
    cluster.start(guest());
    cluster.run(15.2);
  }
  MockCluster::Node& guest() { return cluster.node(kSelf); }
  std::size_t grids() { return guest().grids[cluster.second() - 1].size(); }

  std::vector<MockCluster::Node*> hosts;
};

TEST_F(ListedGuest, HasItsHostsBackSoonAfterAnOutageOfAnyLength) {
  for (const int outage_s : {8, 25, 70}) {
    guest().side = 1;
    cluster.run(outage_s);
    guest().side = 0;
    cluster.run(8);
    EXPECT_GE(grids(), 10) << outage_s;
    cluster.run(45);
  }
}

TEST_F(ListedGuest, KeepsTheHostsThatStayWhenMostAreSwitchedOff) {
  cluster.loss = 0;
  for (MockCluster::Node* host : std::span(hosts).last(10)) host->link.reset();
  for (int second = 0; second < 120; ++second) {
    cluster.run(1);
    EXPECT_GE(grids(), 2) << second;
  }
}

}  // namespace
}  // namespace canopy::link::testing
