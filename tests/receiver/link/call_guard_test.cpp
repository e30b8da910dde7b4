#include "hal/call_guard.h"

#include <gtest/gtest.h>

#include "lone_link.h"

namespace canopy::hal {
namespace {

class GuardedCall : public ::testing::Test {
 protected:
  static constexpr CallLimit kLimit{.first_byte = 7, .beacons = 20, .per_second = 100};

  GuardedCall() {
    guard.set_groups(std::array{kDiscoveryGroup, GroupId{5}, cell_group(0), cell_group(9)});
    step(0);
  }
  void step(double now_s) {
    guard.note_all_read(now_s);
    guard.lapse(now_s);
    guard.limit(kLimit, now_s);
  }
  void arrive(int datagrams, std::uint8_t first_byte = kLimit.first_byte) {
    for (int i = 0; i < datagrams; ++i) guard.count(Bytes(80, first_byte));
  }

  CallGuard guard;
};

TEST_F(GuardedCall, AFloodEndsOnlyTheCellsAndOnlyOfADeviceThatIsLate) {
  arrive(41);
  EXPECT_FALSE(guard.check(0.1));
  EXPECT_TRUE(guard.check(0.2));
  EXPECT_TRUE(std::ranges::equal(guard.groups(), std::array{kDiscoveryGroup, GroupId{5}}));
  const CallLapse lapse = guard.lapse(0.7).value_or(CallLapse{});
  EXPECT_DOUBLE_EQ(lapse.ago_s, 0.5);
  EXPECT_EQ(lapse.beacons, 41);
  EXPECT_TRUE(lapse.is_flood);
  step(0.7);
  EXPECT_EQ(guard.groups().size(), 4);
}

TEST_F(GuardedCall, ACallWithinItsLimitLastsASecond) {
  arrive(100);
  arrive(500, 8);
  EXPECT_FALSE(guard.check(1));
  EXPECT_TRUE(guard.check(1.05));
  EXPECT_FALSE(guard.lapse(2).value_or(CallLapse{.is_flood = true}).is_flood);
}

TEST_F(GuardedCall, ADeviceThatLeavesDatagramsUnreadGetsNoNewAllowance) {
  for (const double now_s : {0.2, 0.4, 0.6}) {
    EXPECT_FALSE(guard.check(now_s - 0.2));
    arrive(30);
    guard.limit(kLimit, now_s);
  }
  EXPECT_TRUE(guard.check(0.6));
}

TEST_F(GuardedCall, ALapseLastsUntilTheDeviceHasLearntOfIt) {
  EXPECT_TRUE(guard.check(1.05));
  EXPECT_FALSE(guard.limit(kLimit, 1.1));
  EXPECT_EQ(guard.groups().size(), 2);
  EXPECT_TRUE(guard.lapse(1.2));
  EXPECT_TRUE(guard.limit(kLimit, 1.2));
}

class CallingLink : public link::testing::LoneLink {
 protected:
  LinkOffer offer() override { return {.multicast = true, .needs_discovery = true}; }
  void send_to_group(GroupId group, ByteView datagram) override {
    if (group != link::testing::kSelf) beacon.assign(datagram.begin(), datagram.end());
  }
  void set_groups(std::span<const GroupId> groups) override { guard.set_groups(groups); }
  void limit_call(const CallLimit& limit) override {
    guard.note_all_read(now_s());
    guard.limit(limit, now_s());
  }
  std::optional<CallLapse> call_lapse() override { return guard.lapse(now_s()); }

  double now_s() const { return 0.1 * static_cast<double>(tick); }
  std::ptrdiff_t cells() const { return std::ranges::count_if(guard.groups(), is_cell); }

  CallGuard guard;
  Bytes beacon;
};

TEST_F(CallingLink, CallsNarrowlyForAWhileAfterAFloodThatItDidNotSee) {
  wait(4);
  ASSERT_GT(cells(), 100);
  tick += 3;
  for (int i = 0; i < 600; ++i) guard.count(beacon);
  ASSERT_TRUE(guard.check(now_s()));
  deliver({});
  EXPECT_GT(cells(), 0);
  EXPECT_LT(cells(), 25);
  wait(7);
  EXPECT_GT(cells(), 100);
}

}  // namespace
}  // namespace canopy::hal
