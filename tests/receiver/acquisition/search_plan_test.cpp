#include "acquisition/search_plan.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace canopy::device {
namespace {

void expect_no_gap(std::vector<Guess> guesses, double limit_hz, int widest_hz) {
  std::ranges::sort(guesses, {}, &Guess::oscillator_hz);
  EXPECT_LE(guesses.front().oscillator_hz, -limit_hz + kGuessStepHz) << limit_hz;
  EXPECT_GE(guesses.back().oscillator_hz, limit_hz - kGuessStepHz) << limit_hz;
  for (std::size_t k = 1; k < guesses.size(); ++k)
    ASSERT_LE(guesses[k].oscillator_hz - guesses[k - 1].oscillator_hz, widest_hz) << limit_hz;
}

double teeth_of_a_comb(const std::vector<Guess>& guesses) {
  double combs = 1;
  for (std::size_t k = 1; k < guesses.size(); ++k) combs += is_same_comb(guesses[k - 1], guesses[k]) ? 0 : 1;
  return static_cast<double>(guesses.size()) / combs;
}

TEST(SearchPlanner, CombsLeaveNoGapAtEitherEdgeOfTheBits) {
  for (double limit_hz = 20; limit_hz < 5250; limit_hz *= 1.13) {
    SearchPlanner planner(1);
    expect_no_gap(planner.quick(limit_hz).guesses, limit_hz, kGuessStepHz + 1);
    std::vector<Guess> all = planner.deep(limit_hz, 1000).guesses;
    EXPECT_NEAR(all.size(), SearchPlanner::guesses_within(limit_hz), 3 + 0.02 * all.size()) << limit_hz;
    const auto early =
        std::partition(all.begin(), all.end(), [](const Guess& guess) { return guess.edge_ms >= 0; });
    expect_no_gap({all.begin(), early}, limit_hz, kGuessStepHz + 1);
    expect_no_gap({early, all.end()}, limit_hz, kGuessStepHz + 1);
  }
}

TEST(SearchPlanner, DealsAWideRangeCombByComb) {
  SearchPlanner planner(1);
  EXPECT_GT(teeth_of_a_comb(planner.quick(4350).guesses), 8);
  EXPECT_GT(teeth_of_a_comb(planner.deep(4350, 100).guesses), 4);
}

}  // namespace
}  // namespace canopy::device
