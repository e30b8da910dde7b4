#include "acquisition/score_kernels.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

namespace canopy::device {
namespace {

void expect_plain_sums(int places, int reach, int clocks) {
  constexpr std::size_t kSatellites = 5;
  std::mt19937 random(places + reach);
  std::vector<ByteScores> scores(kSatellites);
  std::vector<const std::uint8_t*> rows;
  for (ByteScores& each : scores) {
    for (int c = 0; c < kClockCells; ++c) each.cells[c] = each.cells[c + kClockCells] = random() % 52;
    rows.push_back(each.cells.data());
  }
  std::vector<std::uint16_t> offsets(places * kSatellites);
  for (std::uint16_t& offset : offsets) offset = (random() % (2 * reach + 1) - reach) % kClockCells;
  std::vector<std::uint8_t> plain(clocks);
  for (int c = 0; c < clocks; ++c) {
    for (int place = 0; place < places; ++place) {
      std::uint8_t sum = 0;
      for (std::size_t s = 0; s < kSatellites; ++s) sum += rows[s][offsets[place * kSatellites + s] + c];
      plain[c] = std::max(plain[c], sum);
    }
  }
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    std::vector<std::uint8_t> highest(clocks);
    highest_sums(rows, offsets, highest);
    hwy::SetSupportedTargetsForTest(0);
    EXPECT_EQ(highest, plain) << hwy::TargetName(target) << " at a reach of " << reach;
  }
}

TEST(HighestSums, MatchThePlainSumsForFewAndManyPlacesAndClocks) {
  expect_plain_sums(13, 5, kClockCells);
  expect_plain_sums(120, 41, 3 * kCellsPerVector);
  for (const int reach : {0, 41, 511, 512}) expect_plain_sums(120, reach, kClockCells);
}

}  // namespace
}  // namespace canopy::device
