#include "integrity/draws.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "hal/ring.h"

namespace canopy::integrity {
namespace {

constexpr DeviceId kSelf = 1000;
constexpr std::size_t kCrowd = 300;

class DrawsOf300 : public ::testing::Test {
 protected:
  DrawsOf300() {
    std::iota(by_ring.begin(), by_ring.end(), 1);
    std::ranges::sort(by_ring, {}, [](DeviceId id) { return hal::ring_distance(kSelf, id); });
    sample.drawn.assign(by_ring.begin(), by_ring.begin() + 100);
    std::ranges::sort(sample.drawn);
    sample.self = kSelf;
    for (const std::size_t count : {35, 200})
      sample.other_draws.push_back({hal::ring_distance(kSelf, by_ring[count - 1]), count});
  }
  std::size_t wrong_among_first(std::size_t count, std::size_t formerly_wrong = 0) const {
    return Draws(sample, kCrowd, formerly_wrong).wrong_among(std::span(by_ring).first(count)).most();
  }

  std::vector<DeviceId> by_ring = std::vector<DeviceId>(kCrowd);
  link::Sample sample;
};

TEST_F(DrawsOf300, APoolThatIsCutShortOnTheRingHasTheCountOfASmallerDrawAtLessRisk) {
  EXPECT_LT(wrong_among_first(35), 30);
  EXPECT_GT(wrong_among_first(35), most_wrong_peers(kCrowd, 35).most());
}

TEST_F(DrawsOf300, APoolThatIsCutInAnyOtherWayMayAllBeWrong) {
  EXPECT_EQ(Draws(sample, kCrowd, 0).wrong_among(std::span(by_ring).subspan(50, 35)).most(), 35);
}

TEST_F(DrawsOf300, TheHiddenCountAsDrawnAndAreClaimed) {
  sample.yet_to_find = 200;
  sample.hidden_in_draw = 50;
  sample.counted_for_s = 5;
  EXPECT_GE(wrong_among_first(100), most_wrong_peers(500, 150).most());
  hal::Claims claims;
  Draws(sample, kCrowd, 0).claim(claims);
  ASSERT_EQ(claims.limits.size(), 2);
  EXPECT_EQ(claims.limits[0].most, 500);
  EXPECT_EQ(claims.limits[1].most, 50);
  EXPECT_EQ(claims.limits[1].peers, sample.drawn);
}

TEST_F(DrawsOf300, AMarginOnTheCrowdDoesNotThinOutTheWrongOfAFormerOne) {
  const std::size_t without_margin = wrong_among_first(100, 120);
  sample.yet_to_find = 300;
  sample.hidden_in_draw = 0;
  EXPECT_GE(wrong_among_first(100, 120), without_margin);
}

// The chance that a draw has more than `count` of the wrong fifth.
double chance_of_more(std::size_t count, std::size_t drawn, std::size_t crowd) {
  const auto log_ways = [](std::size_t of, std::size_t taken) {
    const auto log_factorial = [](std::size_t n) { return std::lgamma(static_cast<double>(n + 1)); };
    return log_factorial(of) - log_factorial(taken) - log_factorial(of - taken);
  };
  const std::size_t wrong = fifth_of(crowd);
  double chance = 0;
  for (std::size_t k = count + 1; k <= std::min(wrong, drawn); ++k)
    chance += std::exp(log_ways(wrong, k) + log_ways(crowd - wrong, drawn - k) - log_ways(crowd, drawn));
  return chance;
}

TEST_F(DrawsOf300, TheCountsTheDrawAndTheThreatsAddUpToTheRiskOfAFix) {
  double on_each_bound = kLastingRisk;
  for (const ThreatRow& row : kThreats) on_each_bound += row.prior < 1 ? row.risk : 0;
  sample.other_draws.clear();
  sample.counted_for_s = 5;
  sample.yet_to_find = 200;
  for (std::size_t hidden = 0; hidden < 100; ++hidden) {
    sample.hidden_in_draw = hidden;
    const double by_draw = chance_of_more(wrong_among_first(100), 100 + hidden, kCrowd + 200);
    EXPECT_LE(2 * on_each_bound + by_draw + link::kCountRisk, 1e-7) << hidden;
  }
  hal::Claims claims;
  Draws(sample, kCrowd, 0).claim(claims);
  for (const hal::Limit& limit : claims.limits) EXPECT_EQ(limit.risk, 0) << "so that a miss fails a run";
}

}  // namespace
}  // namespace canopy::integrity
