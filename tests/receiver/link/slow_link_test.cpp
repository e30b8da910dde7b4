// A link on a processor so slow that its own work takes a large part of a witness's delay.
#include "link/announcer.h"
#include "lone_link.h"

namespace canopy::link::testing {
namespace {

class SlowSender : public LoneLink {
 protected:
  Header held_for(LocalNs held_ns) {
    befriend({kPeer});
    link->set_clock([this, held_ns] { return now().local + held_ns; });
    sent.clear();
    link->publish(message, now());
    EXPECT_EQ(last_sent_to(kPeer).from, kSelf);
    return last_sent_to(kPeer);
  }
};

TEST_F(SlowSender, VouchesForAPromptStamp) {
  const Header header = held_for(kNsPerMs);
  EXPECT_TRUE(header.is_signal_time && header.were_stamps_right && !header.may_lag);
}

TEST_F(SlowSender, SaysThatAHeldStampMayLag) {
  const Header header = held_for(200 * kNsPerMs);
  EXPECT_TRUE(header.is_signal_time && header.may_lag);
}

TEST_F(SlowSender, DisownsAStampThatWouldMakeItsLinkSeemLate) {
  const Header header = held_for(kNsPerSecond);
  EXPECT_FALSE(header.is_signal_time || header.were_stamps_right);
}

TEST(SlowAnnouncer, SendsABeaconInEveryStepOfOverASecond) {
  Announcer announcer(1);
  int beacons = 0;
  for (LocalNs step = 0; step < 12; ++step)
    beacons += announcer.tick(step * 1500 * kNsPerMs, {.rates = {1, 1}, .crowd_to_all = 12}) ? 1 : 0;
  EXPECT_GE(beacons, 10);
}

// As on a crowded core, where a device takes a few steps whenever its turn comes.
TEST(SlowAnnouncer, SendsABeaconAfterEveryWaitBetweenShortSteps) {
  constexpr int kTurns = 20;
  Announcer announcer(1);
  int turns_with_beacon = 0;
  for (LocalNs turn = 0; turn < kTurns; ++turn) {
    bool has_sent = false;
    for (const LocalNs step_ms : {0, 20, 40})
      has_sent |= announcer.tick((turn * 1500 + step_ms) * kNsPerMs, {.rates = {1, 1}, .crowd_to_all = 12})
                      .has_value();
    turns_with_beacon += has_sent ? 1 : 0;
  }
  EXPECT_GE(turns_with_beacon, kTurns - 2);
}

}  // namespace
}  // namespace canopy::link::testing
