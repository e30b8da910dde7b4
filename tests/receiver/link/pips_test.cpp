#include "link/pips.h"

#include <gmock/gmock.h>

#include "link/call_record.h"
#include "mock_cluster.h"

namespace canopy::link {
namespace {

using testing::MockCluster;

// Of eight pips that are all lost.
const double kWholeSilence = -8 * std::log(kMostPipLoss);

// Twelve devices within 25 m of one point, which find each other by beacons. Each call of run() ends as an
// answer is due.
struct Huddle : MockCluster {
  explicit Huddle(std::uint64_t seed, int count = 12, double air_mbit_s = 0) : MockCluster(seed) {
    offer = {.multicast = true, .needs_discovery = true, .air_mbit_s = air_mbit_s};
    add(count, 0, 25);
    run(15.2);
  }

  Sample sample(DeviceId id = 1) { return node(id).link->sample(time_of(node(id)).local); }
  bool listens(DeviceId id = 1) { return std::ranges::any_of(node(id).groups, hal::is_pip_group); }
};

TEST(Pips, TellAnOutsiderNothingOfTheirSender) {
  std::set<Pip> seen;
  for (std::uint32_t second = 0; second < 100; ++second) seen.insert(make_pip(Secret{1}, 7, second));
  EXPECT_GE(seen.size(), 98U);
  EXPECT_NE(make_pip(Secret{1}, 7, 0), make_pip(Secret{2}, 7, 0));
}

TEST(Pips, AreMadeUpForAfterALongStep) {
  Pipper pipper;
  int sent = 0;
  for (LocalNs now = 0; now <= 18 * kNsPerSecond; now += 900 * kNsPerMs) {
    while (pipper.take_due(now)) ++sent;
  }
  EXPECT_EQ(sent, 46);
}

TEST(Pips, GiveAHuddleOddsAgainstAnUnheardNeighbour) {
  Huddle huddle(1);
  for (DeviceId id = 1; id <= 12; ++id) EXPECT_DOUBLE_EQ(huddle.sample(id).silence, kWholeSilence);
  EXPECT_LE(huddle.sample().yet_to_find, 2U);
  EXPECT_LE(huddle.peak_load(), 1);
}

TEST(Pips, CountOnlyAsFarAsTheyCanHaveArrivedByAnEarlyAnswer) {
  Huddle huddle(2);
  huddle.run(0.7);
  EXPECT_DOUBLE_EQ(huddle.sample().silence, kWholeSilence * 7 / 8);
}

TEST(Pips, AreNotListenedToInALargeGroupASmallOneOrOnASharedChannel) {
  EXPECT_FALSE(Huddle(3, 26).listens());
  EXPECT_FALSE(Huddle(3, 9).listens());
  EXPECT_FALSE(Huddle(3, 12, 20).listens());
}

// The newcomer stands where only device 1 is in reach, on a witness's lossiest link.
TEST(Pips, ShowANewcomerAsSurelyAsTheOddsSay) {
  int unheard = 0;
  constexpr int kTrials = 16;
  Huddle huddle(4);
  huddle.node(1).place = {30, 0};
  for (int trial = 0; trial < kTrials; ++trial) {
    ASSERT_GT(huddle.sample().silence, 0) << trial;
    MockCluster::Node& newcomer = *huddle.add(1, 329.9, 0).front();
    newcomer.own_loss = kMostLoss;
    huddle.run(3);
    unheard += huddle.sample().silence > 0 ? 1 : 0;
    newcomer.link.reset();
    huddle.run(14);
  }
  // Beacons alone leave it unheard in a quarter of the trials.
  EXPECT_LE(unheard, 1);
}

TEST(Pips, CountForNothingBesideANeighbourThatSendsNone) {
  Huddle huddle(5);
  huddle.node(5).drops_pips = true;
  huddle.run(7);
  for (int second = 0; second < 70; ++second) {
    EXPECT_EQ(huddle.sample().silence, 0) << second;
    huddle.run(1);
  }
}

TEST(Pips, KeepTheBudgetBesideAsManyCutOffNeighboursAsBeaconsDo) {
  Huddle huddle(6);
  for (MockCluster::Node* node : huddle.add(300, 100, 50)) {
    node->side = 1;
    node->publishing = false;
  }
  huddle.run(5);
  EXPECT_DOUBLE_EQ(huddle.sample().silence, kWholeSilence);
  for (DeviceId id = 1; id <= 12; ++id) {
    const auto& bytes = huddle.node(id).load_bytes;
    double sum = 0;
    for (int second = 15; second < 20; ++second) sum += bytes.at(second);
    EXPECT_LE(sum / 5, 300 * 125) << id;
  }
}

TEST(Pips, GiveWayToWideCallsWhenACrowdComes) {
  Huddle huddle(7);
  huddle.add(100, 100, 50);
  huddle.run(1);
  EXPECT_FALSE(huddle.listens());
  EXPECT_EQ(huddle.sample().silence, 0);
  huddle.run(4);
  EXPECT_GE(huddle.sample().likely_crowd, 105U);
  EXPECT_LE(huddle.peak_load(), 1);
}

}  // namespace
}  // namespace canopy::link
