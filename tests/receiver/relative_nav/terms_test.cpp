// The parts of the bound that need no layout.
#include <gtest/gtest.h>

#include <bit>

#include "relative_nav/bound/region.h"
#include "relative_nav/bound/weights.h"

namespace canopy::relative_nav {
namespace {

TEST(Weights, TheLargestMeanIsThatOfTheWorstSubset) {
  constexpr unsigned kPeers = 10;
  Weights weights;
  BySlot<double> values{};
  // Heavy peers nearby, and distant ones that matter only once all of those are gone.
  for (unsigned peer = 1; peer <= kPeers; ++peer) {
    weights.peers[peer] = peer <= 7 ? 0.03 * peer : 1e-6;
    values[peer] = peer <= 7 ? 4 + (peer * 5) % 7 : 190 + peer;
  }
  for (int wrong = 0; wrong < static_cast<int>(kPeers); ++wrong) {
    double largest = 0;
    for (unsigned left_out = 0; left_out < 1U << kPeers; ++left_out) {
      if (std::popcount(left_out) > wrong) continue;
      double sum = 0;
      double kept = 0;
      for (unsigned peer = 1; peer <= kPeers; ++peer) {
        const double weight = (left_out >> (peer - 1) & 1U) != 0 ? 0 : weights.peers[peer];
        sum += weight * values[peer];
        kept += weight;
      }
      largest = std::max(largest, sum / kept);
    }
    const Weights worst = with_largest_mean(weights, {.peers = wrong, .own_signal = true}, values, 0);
    EXPECT_NEAR(worst.mean(values, 0), largest, 1e-6) << wrong;
  }
}

TEST(Weights, TheLongestLeverIsFoundWhereHeavyPeersBalanceThePool) {
  // Two heavy peers to the south cancel a hall to the north, and leave a short lever that points east.
  Layout layout;
  Weights weights;
  layout.places[kSelf].placed = true;
  for (int slot = 1; slot <= 12; ++slot) {
    const bool is_heavy = slot <= 2;
    layout.places[slot].placed = true;
    layout.places[slot].position_m = is_heavy ? Vec2(0, -45) : Vec2(slot % 2 == 0 ? 10 : -12, 30);
    weights.peers[slot] = is_heavy ? 0.2 : 0.06;
  }
  const Weights longest = with_longest_lever(weights, {.peers = 2}, layout);
  EXPECT_NEAR(lever_of(longest, layout).in(layout).norm(), 30, 0.1);
}

TEST(Region, OneTermCoversEveryDirectionBesideTheSignal) {
  const Mat2 covariance_m2 = Vec2(64, 4).asDiagonal();
  const Swing swing{Vec2(0.6, 0.8), {3, 25}};
  for (const Vec2& centre_m : {Vec2(0, 0), Vec2(10, 0), Vec2(0, 30), Vec2(-7, 7)}) {
    const Region region(centre_m, covariance_m2, Mat2::Zero());
    const Term term = Region::cover(std::array{&region}, {&swing, 1});
    for (const double signal_m : {0.0, 3.0, 6.0, 12.0}) {
      double furthest_m = 0;
      for (int degrees = 0; degrees < 360; ++degrees) {
        const Vec2 way(std::cos(degrees * kRadPerDeg), std::sin(degrees * kRadPerDeg));
        const double across = std::abs(way.dot(swing.across));
        const Term along{
            way.dot(centre_m) + across * swing.term.offset_m,
            way.dot(covariance_m2 * way) + square(across) * swing.term.variance_m2 + square(signal_m)};
        furthest_m = std::max(furthest_m, along.level_m());
      }
      const double level_m = (term + Term{0, square(signal_m)}).level_m();
      EXPECT_GT(level_m, 0.995 * furthest_m);
      EXPECT_LT(level_m, 1.05 * furthest_m);
    }
  }
}

}  // namespace
}  // namespace canopy::relative_nav
