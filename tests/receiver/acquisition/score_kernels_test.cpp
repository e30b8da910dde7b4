#include "acquisition/score_kernels.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <memory>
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

// Few `levels` make many sums equal.
void expect_plain_best(int places, int clocks, unsigned levels) {
  constexpr std::size_t kSatellites = 5;
  std::mt19937 random(places + clocks + levels);
  std::vector<ByteScores> scores(kSatellites);
  std::vector<const ByteScores*> rows;
  for (ByteScores& each : scores) {
    for (int c = 0; c < kClockCells; ++c) each.cells[c] = random() % levels;
    rows.push_back(&each);
  }
  std::vector<std::uint16_t> offsets(places * kSatellites);
  for (std::uint16_t& offset : offsets) offset = (random() % 83 - 41) % kClockCells;
  std::tuple plain(-1, 0, 0);
  for (int c = 0; c < clocks; ++c) {
    for (int place = 0; place < places; ++place) {
      int sum = 0;
      for (std::size_t s = 0; s < kSatellites; ++s)
        sum += scores[s].cells[(offsets[place * kSatellites + s] + c) % kClockCells];
      if (sum > std::get<0>(plain)) plain = {sum, c, place};
    }
  }
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    for (ByteScores& each : scores) complete_cells(each);
    for (const int least : {0, std::get<0>(plain)}) {
      const auto [sum, clock, place] = best_sum(rows, offsets, clocks, least);
      EXPECT_EQ(std::tuple(sum, clock, place), plain);
    }
    EXPECT_EQ(best_sum(rows, offsets, clocks, std::get<0>(plain) + 1).sum, -1);
    hwy::SetSupportedTargetsForTest(0);
  }
}

TEST(BestSum, IsTheFirstGreatestOfThePlainSums) {
  for (const int clocks : {1, 21, 131, 2301, kClockCells}) {
    for (const unsigned levels : {1U, 3U, 52U}) {
      expect_plain_best(1, clocks, levels);
      expect_plain_best(40, clocks, levels);
    }
  }
}

TEST(BestSum, FindsALoneCellThatIsOneAboveAllOthers) {
  const auto scores = std::make_unique<ByteScores>();
  scores->cells.fill(7);
  scores->cells[3001] = 8;
  complete_cells(*scores);
  const BestSum best = best_sum(std::array<const ByteScores*, 1>{scores.get()},
                                std::array<std::uint16_t, 1>{}, kClockCells, 0);
  EXPECT_EQ(best.sum, 8);
  EXPECT_EQ(best.clock, 3001);
}

}  // namespace
}  // namespace canopy::device
