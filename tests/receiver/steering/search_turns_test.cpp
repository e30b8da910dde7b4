#include "steering/search_turns.h"

#include <gtest/gtest.h>

#include "gnss/geodesy.h"

namespace canopy::device {
namespace {

using Turn = SearchTurns::Turn;
constexpr Epoch kEpoch = 1'400'000'000;

Grid grid_of(float power) {
  Grid grid;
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

TEST(SearchTurns, AreDeeperForAFainterDevice) {
  EXPECT_EQ(in_tunnel(1, 40, 1).brief_blocks(), 12);
  EXPECT_GE(in_tunnel(1, 40, 0.25).brief_blocks(), 43);
}

}  // namespace
}  // namespace canopy::device
