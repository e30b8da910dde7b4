#include "steering/search_turns.h"

#include <gtest/gtest.h>

#include "gnss/geodesy.h"

namespace canopy::device {
namespace {

using Turn = SearchTurns::Turn;
constexpr Epoch kEpoch = 1'400'000'000;

Grid grid_of(float power, double east_m_s = 0) {
  Grid grid;
  grid.reference.velocity_m_s.x() = east_m_s;
  grid.reference.epoch = kEpoch;
  grid.reference.ecef = gnss::to_ecef({47.6, -122.3, 20});
  grid.looks = 43;
  for (int prn = 1; prn <= 8; ++prn) {
    Slice& slice = grid.slices.emplace_back();
    slice.id = {gnss::System::kGps, prn};
    slice.taps[hal::kPromptTap] = power;
    slice.level = std::max(power, 0.1F);
    slice.looks = 43;
  }
  return grid;
}

// The devices 1 to `count` each send a grid of this power, or else a message without one.
Inbox inbox_of(DeviceId self, DeviceId count, std::optional<float> power = std::nullopt) {
  link::Message message;
  if (power) message.grid = {kEpoch, 'a', encode_grid(grid_of(*power))};
  Inbox inbox(self);
  for (DeviceId id = 1; id <= count; ++id) inbox.add({id, message});
  return inbox;
}

SearchTurns in_tunnel(DeviceId self, DeviceId count, float own_power = 1, float peers_power = 1) {
  SearchTurns turns;
  const Grid own = grid_of(own_power);
  const Inbox before = inbox_of(self, count, peers_power);
  for (int epoch = 0; epoch < 10; ++epoch) turns.note_signal(&own, before);
  for (int epoch = 0; epoch < 3; ++epoch) turns.note_loss(self, inbox_of(self, count), false);
  return turns;
}

TEST(SearchTurns, GiveEachEpochSearchersAndEachDeviceOneEpochInFour) {
  for (const DeviceId count : {6U, 13U, 40U, 100U}) {
    std::array<int, 64> searchers{};
    std::array<int, 64> deep{};
    for (DeviceId self = 1; self <= count; ++self) {
      const SearchTurns turns = in_tunnel(self, count);
      for (int epoch = 0, rested = 0; epoch < 64; ++epoch) {
        const Turn turn = turns.turn(kEpoch + epoch);
        searchers[epoch] += turn != Turn::kRest ? 1 : 0;
        deep[epoch] += turn >= Turn::kDeep ? 1 : 0;
        rested = turn == Turn::kRest ? rested + 1 : 0;
        ASSERT_LE(rested, 3);
      }
    }
    EXPECT_GE(std::ranges::min(searchers), 3) << count;
    EXPECT_LE(std::ranges::max(searchers), count / 4 + 2) << count;
    EXPECT_GE(std::ranges::min(deep), 1) << count;
    EXPECT_LE(std::ranges::max(deep), 2) << count;
  }
}

TEST(SearchTurns, AreNotSharedWithDeafPeersOrWithThoseThatHaveGone) {
  EXPECT_FALSE(in_tunnel(1, 40, 1, 0).is_waiting());
  SearchTurns turns = in_tunnel(1, 40);
  ASSERT_TRUE(turns.is_waiting());
  turns.note_loss(1, inbox_of(1, 3), false);
  EXPECT_FALSE(turns.is_waiting());
}

TEST(SearchTurns, EndWhenOnePeerCallsOrShowsTheSignal) {
  Inbox called = inbox_of(1, 40);
  called.add({7, {.requests = {.searches = true}}});
  for (const Inbox& inbox : {called, inbox_of(1, 40, 1)}) {
    SearchTurns turns = in_tunnel(1, 40);
    turns.note_loss(1, inbox, false);
    EXPECT_FALSE(turns.is_waiting());
  }
}

link::Received lit(DeviceId from, double east_m_s) {
  link::Message message;
  message.grid = {kEpoch, 'a', encode_grid(grid_of(1, east_m_s))};
  return {from, message};
}

// The devices 1 to 12 ride into a tunnel, and 50 stays on the platform.
SearchTurns on_train() {
  Inbox before(1);
  for (DeviceId id = 2; id <= 12; ++id) before.add(lit(id, 12));
  before.add(lit(50, 0));
  SearchTurns turns;
  const Grid own = grid_of(1, 12);
  for (int epoch = 0; epoch < 10; ++epoch) turns.note_signal(&own, before);
  return turns;
}

TEST(SearchTurns, OfRidersGoOnBesideAPlatformUntilTheTrainMustHaveStopped) {
  Inbox beside = inbox_of(1, 12);
  beside.add(lit(50, 0));
  beside.add({51, {.requests = {.searches = true}}});
  SearchTurns turns = on_train();
  for (int epoch = 1; epoch <= 25; ++epoch) {
    turns.note_loss(1, beside, false);
    EXPECT_EQ(turns.is_in_tunnel(), epoch <= 20) << epoch;
    EXPECT_EQ(turns.is_waiting(), epoch > 2 && epoch <= 20) << epoch;
  }
}

TEST(SearchTurns, OfRidersEndWhenAFellowRiderHasTheSignal) {
  SearchTurns turns = on_train();
  for (int epoch = 0; epoch < 3; ++epoch) turns.note_loss(1, inbox_of(1, 12), false);
  ASSERT_TRUE(turns.is_waiting());
  Inbox inbox = inbox_of(1, 12);
  inbox.add(lit(7, 3));
  turns.note_loss(1, inbox, false);
  EXPECT_FALSE(turns.is_waiting());
  EXPECT_FALSE(turns.is_in_tunnel());
}

TEST(SearchTurns, AreDeeperForAFainterDevice) {
  EXPECT_EQ(in_tunnel(1, 40, 1).brief_blocks(), 12);
  EXPECT_GE(in_tunnel(1, 40, 0.25).brief_blocks(), 43);
}

}  // namespace
}  // namespace canopy::device
