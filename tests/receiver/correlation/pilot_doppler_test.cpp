#include <gtest/gtest.h>

#include "correlation/window.h"
#include "support/cluster.h"

namespace canopy::device {
namespace {

// What a peer reads from a grid whose only slice is a strong pilot at this offset.
double sent_hz(double hz) {
  BlockSeries track{{gnss::System::kGalileo, 5}, {}};
  for (int b = 0; b < 42; ++b) {
    Block& block = track.blocks.emplace_back(Block{b, 1});
    for (int q = 0; q < hal::kQuarters; ++q) {
      block.quarters[q] =
          std::polar(3.0, 2 * kPi * hz * (b * hal::kQuarters + q) * hal::kMsPerQuarter * 1e-3);
      block.taps[hal::kPromptTap] += block.quarters[q];
    }
  }
  Grid grid = slice_tracks(some_reference(), {&track, 1});
  grid.slices.at(0).level = 144;
  const Grid read = decode_grid(encode_grid(grid), kEpoch).value_or(Grid{});
  return std::arg(read.slices.at(0).turn) / (2 * kPi * kHalfBlockS);
}

TEST(PilotDoppler, KeepsItsSignAcrossTheMainLobeInAGridWithoutGps) {
  for (const double hz : {-15, -3, 0, 5, 12}) EXPECT_NEAR(sent_hz(hz), hz, 1.5);
  for (const double hz : {-40, -30, 20, 35}) EXPECT_GT(sent_hz(hz) * std::copysign(1, hz), 18) << hz;
}

}  // namespace
}  // namespace canopy::device
