// Tags spare a listener the signature's check. They must prove as much, and cost no peer its place.
#include <gtest/gtest.h>

#include <numeric>

#include "mock_cluster.h"

namespace canopy::link::testing {
namespace {

class Tags : public ::testing::Test {
 protected:
  static Bytes sent_by(DeviceId sealer, DeviceId named, const std::vector<DeviceId>& listeners) {
    return Sealer(sealer, certified(sealer))
        .seal(0, {named, 77, 1, kStartSecond, {}, Cast::kMulticast},
              encode_message({.report = kReport}, kStartSecond), listeners);
  }
  // It leaves the bytes that veil the preamble.
  static Bytes with_broken_signature(Bytes datagram) {
    datagram[datagram.size() - kSignatureBytes] ^= 1U;
    return datagram;
  }
  static bool takes(Sealer& listener, const Bytes& datagram) {
    const std::optional<Sealed> sealed = listener.unveil(datagram);
    const std::optional<Opened> opened = sealed ? listener.open(*sealed) : std::nullopt;
    if (opened) {
      EXPECT_EQ(opened->message.value_or(Message{}).report, kReport);
    }
    return opened.has_value();
  }
  static bool takes(DeviceId id, const Bytes& datagram) {
    Sealer listener(id, certified(id));
    return takes(listener, datagram);
  }

  static inline const Bytes kReport = Bytes(40, 9);
};

TEST_F(Tags, SpareTheirListenersTheSignatureAndAllOthersStillReadTheMessage) {
  const Bytes datagram = sent_by(1, 1, {2, 3});
  for (const DeviceId id : {2, 3, 4}) {
    Sealer listener(id, certified(id));
    EXPECT_TRUE(takes(listener, datagram));
    const std::uint64_t before = listener.public_key_operations();
    EXPECT_TRUE(takes(listener, datagram));
    EXPECT_EQ(listener.public_key_operations() - before, id == 4 ? 1 : 0);
  }
}

TEST_F(Tags, LetNoMemberSpeakAsAnother) {
  EXPECT_FALSE(takes(2, sent_by(3, 1, {1, 2})));
  EXPECT_FALSE(takes(4, with_broken_signature(sent_by(1, 1, {2, 3}))));
  // Nor does the tag of the other direction pass.
  EXPECT_FALSE(takes(2, sent_by(2, 1, {1})));
}

TEST_F(Tags, CoverEveryByteBeforeThem) {
  const Bytes datagram = with_broken_signature(sent_by(1, 1, {2}));
  EXPECT_TRUE(takes(2, datagram));
  for (std::size_t at = 0; at < datagram.size() - kSignatureBytes; ++at) {
    Bytes changed = datagram;
    changed[at] ^= 1U;
    EXPECT_FALSE(takes(2, changed)) << at;
  }
}

TEST_F(Tags, AreNotBelievedForLongAfterAWrongGuess) {
  Sealer listener(2, certified(2));
  const Bytes honest = sent_by(1, 1, {2});
  const Bytes lucky_guess = with_broken_signature(honest);
  EXPECT_FALSE(takes(listener, sent_by(3, 1, {2})));
  for (int k = 0; k < 4095; ++k) ASSERT_TRUE(takes(listener, honest));
  Sealer twin = listener;
  EXPECT_FALSE(takes(twin, lucky_guess));
  EXPECT_TRUE(takes(listener, honest));
  EXPECT_TRUE(takes(listener, lucky_guess));
}

struct Hall : MockCluster {
  explicit Hall(int count, bool has_beacons = true) : MockCluster(62) {
    offer = {.multicast = true, .needs_discovery = has_beacons};
    add(count);
  }

  // The share of the messages that reach the device, over three more seconds, which it takes by their tags.
  double tagged_share(DeviceId id) {
    double messages = 0;
    double tagged = 0;
    for (int tick = 0; tick < 30; ++tick) {
      run(0.1);
      for (auto [at, datagram] : node(id).arriving) {
        if (type_of(datagram) != DatagramType::kMulticast) continue;
        datagram[datagram.size() - kSignatureBytes] ^= 1U;
        Sealer listener(id, certified(id));
        ++messages;
        tagged += listener.open(listener.unveil(datagram).value_or(Sealed{})) ? 1 : 0;
      }
    }
    return tagged / messages;
  }
  double mean_grids() {
    const std::vector<int> counts = grid_counts();
    return std::reduce(counts.begin(), counts.end(), 0.0) / static_cast<double>(counts.size());
  }
};

TEST(TagPlan, FillsTheSpareRoomAndGivesItUpToACrowdThatDoubles) {
  Hall hall(34);
  hall.run(16);
  EXPECT_GT(hall.tagged_share(1), 0.9);
  EXPECT_GT(hall.mean_grids(), 0.96 * 33);
  hall.add(34);
  for (int second = 0; second < 8; ++second) {
    hall.run(1);
    if (second >= 3) {
      EXPECT_GT(hall.mean_grids(), 33) << second;
    }
  }
  EXPECT_GT(hall.mean_grids(), 0.95 * 67);
  EXPECT_LE(hall.peak_load(), 1);
}

TEST(TagPlan, PausesWhileNewcomersMayBeTheFirstOfACrowd) {
  Hall hall(32);
  hall.run(16);
  hall.add(6);
  hall.run(2);
  EXPECT_LT(hall.tagged_share(1), 0.2);
  hall.run(9);
  EXPECT_GT(hall.tagged_share(1), 0.8);
}

TEST(TagPlan, LeavesANeighbourOnAThinnerLinkItsPeers) {
  Hall hall(32, false);
  hall.node(1).kbit_s = 140;
  hall.run(20);
  EXPECT_GE(hall.grid_counts().front(), 28);
  EXPECT_LE(hall.peak_load(), 1);
}

TEST(TagPlan, HasNoneInASmallGroupOrOnASharedChannel) {
  Hall small(20);
  small.run(10);
  EXPECT_EQ(small.tagged_share(1), 0);
  Hall shared(32);
  for (MockCluster::Node* node : shared.running()) node->offered.air_mbit_s = 6;
  shared.run(10);
  EXPECT_EQ(shared.tagged_share(1), 0);
}

}  // namespace
}  // namespace canopy::link::testing
