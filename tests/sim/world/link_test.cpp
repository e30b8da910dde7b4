#include "support.h"
#include "world/hardware/link_end.h"

namespace canopy::world {
namespace {

TEST(Link, LosesDuplicatesAndDelaysAsStated) {
  const World world(steady(2, "[link]\nkbit_s = 1e5"));
  LinkEnd link(world, 1);
  std::array<int, 3> copies{};
  Moments delay;
  for (int k = 0; k < 40000; ++k) {
    const double time_s = k * 1e-3;
    const Transit transit = link.send(2, 100, time_s);
    ++copies.at(transit.copies);
    if (transit.copies > 0) delay.add(transit.arrival_s[0] - time_s);
  }
  EXPECT_NEAR(copies[0], 800, 100);
  EXPECT_NEAR(copies[2], 196, 50);
  EXPECT_NEAR(delay.mean(), 0.175, 0.002);
  EXPECT_NEAR(delay.sigma(), 0.25 / std::sqrt(12), 0.002);
}

TEST(Link, OneBudgetCoversBothDirectionsWithABurstOfOneSecond) {
  const World world(steady(2, "[link]\nloss = 0\nduplicate = 0\nkbit_s = 80"));
  LinkEnd link(world, 1);
  for (int k = 0; k < 6; ++k) EXPECT_EQ(link.send(2, 972, 30).copies, 1);
  for (int k = 0; k < 6; ++k) EXPECT_EQ(link.admit(972, 30), k < 4);
  EXPECT_FALSE(link.charge_ranging(30));
  EXPECT_EQ(link.send(2, 972, 30.05).copies, 0);
  EXPECT_EQ(link.send(2, 972, 30.11).copies, 1);
}

TEST(Link, CountsBytesBeforeAnyLossOrCap) {
  const World world(steady(2, "[link]\nloss = 1\nkbit_s = 1"));
  LinkEnd link(world, 1);
  link.send(2, 500, 3.2);
  link.send(77, 1201, 3.9);
  link.count_addressed(200, 3.5);
  link.admit(200, 3.7);
  link.charge_ranging(3.1);
  EXPECT_EQ(link.link_bytes(3), 528 + 1229 + 228 + 100);
  EXPECT_EQ(link.link_bytes(2), 0);
  EXPECT_EQ(link.link_bytes(4), 0);
}

TEST(Link, AMulticastCountsOnceAtEachEndAndEachMemberHasItsOwnFate) {
  const World world(steady(3, "[link]\nmulticast = true\nloss = 0.5\nduplicate = 0\nkbit_s = 1e5"));
  LinkEnd sender(world, 1);
  std::array members{LinkEnd(world, 2), LinkEnd(world, 3)};
  int both = 0;
  for (int k = 0; k < 1000; ++k) {
    const std::optional<double> leaves_s = sender.send_to_group(72, 3.5);
    both += members[0].hear_group(1, 72, 3.5, leaves_s).copies *
            members[1].hear_group(1, 72, 3.5, leaves_s).copies;
  }
  EXPECT_NEAR(both, 250, 50);
  EXPECT_EQ(sender.link_bytes(3), 100'000);
  EXPECT_EQ(members[0].link_bytes(3), 100'000);
  const World plain(steady(2, ""));
  EXPECT_FALSE(LinkEnd(plain, 1).send_to_group(72, 3.5));
}

TEST(Link, OnASharedChannelDatagramsLeaveInTurnAndNoneWaitsOverASecond) {
  const World world(steady(60, "[link]\nair_mbit_s = 6\nloss = 0\ndelay_ms = 0"));
  LinkEnd link(world, 1);
  const double turn_s = 60 * (0.2e-3 + 300 * 8 / 6e6);
  for (int k = 1; k <= 27; ++k) EXPECT_NEAR(link.send(2, 272, 5).arrival_s[0], 5 + k * turn_s, 1e-9);
  EXPECT_EQ(link.send(2, 272, 5).copies, 0);
  EXPECT_NEAR(link.send(2, 272, 7).arrival_s[0], 7 + turn_s, 1e-9);
}

TEST(Link, DropsWhatIsTooLongOrOutOfRange) {
  const World world(
      steady(2, "[link]\nloss = 0\nduplicate = 0" + event("link", "range_m = 0.01\nshare = 0.5")));
  for (const DeviceId id : {1U, 2U}) {
    LinkEnd link(world, id);
    EXPECT_EQ(link.send(3 - id, 1200, 1).copies, 1);
    EXPECT_EQ(link.send(3 - id, 1201, 1).copies, 0);
    EXPECT_EQ(link.send(3 - id, 10, 61).copies, 0);
  }
}

TEST(Link, PartitionsAndIsolationCutTheRightDirections) {
  const auto reach = [](const std::string& fault) {
    const World world(steady(4, fault));
    const std::vector<DeviceId>& inside = world.population().drawn[0];
    const DeviceId outside = first_not_drawn(world, 0);
    EXPECT_TRUE(world.reaches(inside[0], outside, 70));
    return std::array{world.reaches(inside[0], inside[1], 65), world.reaches(inside[0], outside, 65),
                      world.reaches(outside, inside[0], 65)};
  };
  EXPECT_THAT(reach(event("partition", "share = 0.5")), testing::ElementsAre(true, false, false));
  EXPECT_THAT(reach(event("partition", "share = 0.5\none_way = true")),
              testing::ElementsAre(true, false, true));
  EXPECT_THAT(reach(event("isolate", "share = 0.5")), testing::ElementsAre(false, false, false));
}

}  // namespace
}  // namespace canopy::world
