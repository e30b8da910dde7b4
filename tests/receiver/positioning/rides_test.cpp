#include "positioning/rides.h"

#include <gtest/gtest.h>

namespace canopy::device {
namespace {

// Twelve strong satellites under a ride east that began long ago, so that each level is what the blocks now
// hold.
integrity::OwnRide after_a_long_ride(double speed_m_s, std::size_t durable_blocks = gnss::kBitsPerSecond) {
  constexpr double kAmplitude = 8;
  constexpr double kQuarterS = gnss::kBitS / hal::kQuarters;
  Sky sky;
  Grid grid;
  std::vector<BlockSeries> tracks;
  for (int prn = 1; prn <= 12; ++prn) {
    const gnss::SatelliteId id{gnss::System::kGps, prn};
    sky.push_back({id, Vec3(0.8 * std::sin(2.4 * prn), 0.8 * std::cos(2.4 * prn), 0.6)});
    const double turn = 2 * kPi * speed_m_s * sky.back().direction.x() / gnss::kWavelengthM * kQuarterS;
    Block block{.fill = 1};
    for (int q = 0; q < hal::kQuarters; ++q) {
      const double kept = turn == 0 ? 1 : std::sin(turn / 2) / (turn / 2);
      block.quarters[q] = kept * std::polar(kAmplitude / hal::kQuarters, turn * q);
      block.taps[hal::kPromptTap] += block.quarters[q];
    }
    Slice& slice = grid.slices.emplace_back();
    slice.id = id;
    slice.level = slice.taps[hal::kPromptTap] = std::norm(block.taps[hal::kPromptTap]);
    // The noise's mean power, without its scatter.
    block.taps[hal::kPromptTap] = std::sqrt(slice.level + 1);
    tracks.push_back({id, std::vector<Block>(gnss::kBitsPerSecond, block)});
    tracks.back().part_ends = {durable_blocks};
  }
  return own_ride(grid, tracks, 1, sky, 0);
}

TEST(OwnWindow, ADopplerSidelobeDoesNotPassForTheUsualSignal) {
  EXPECT_LT(after_a_long_ride(0).reach_m, 25);
  for (const double speed_m_s : {20.0, 30.0, 45.0})
    EXPECT_GE(after_a_long_ride(speed_m_s).reach_m, speed_m_s);
}

TEST(OwnWindow, SignalAfterTheNamedPartsLimitsNoRide) {
  EXPECT_GE(after_a_long_ride(0, gnss::kBitsPerSecond / 2).reach_m, integrity::kEnvelope.ride_m_s / 2);
}

TEST(OwnReach, WhatIsFeltComesOnTopOfAnOlderRideAndNeverWidensTheReach) {
  const auto reach = [](double within_m, double older_m_s, const integrity::FeltRide& felt) {
    return own_reach({.reach_m = within_m, .older = {older_m_s, older_m_s}, .felt = felt}, {}, std::nullopt);
  };
  EXPECT_EQ(reach(60, 22, {}).reach_m, 60);
  EXPECT_DOUBLE_EQ(reach(60, 22, {6, 1}).reach_m, 22 * kMiddleToFixS + 6);
  EXPECT_EQ(reach(14, 22, {6, 1}).reach_m, 14);
  // No accelerometer feels a steady ride.
  EXPECT_GT(reach(100, 100, {6, 1}).reach_m, 100 * kMiddleToFixS);
  EXPECT_FALSE(reach(100, 100, {6, 1}).is_dated);
}

}  // namespace
}  // namespace canopy::device
