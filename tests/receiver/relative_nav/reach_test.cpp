#include "relative_nav/measurements/reach.h"

#include <gtest/gtest.h>

#include "world/random.h"

namespace canopy::relative_nav {
namespace {

// Requests at every distance in turn, which are answered by the chance that `chance_at` gives for it.
template <typename ChanceAt>
void range_for(int seconds, SureReach& reach, const ChanceAt& chance_at) {
  world::Random random{world::Key(seconds)};
  for (int turn = 0; turn < 8 * seconds; ++turn) {
    const double share = 0.05 + 0.1 * (turn * 3 % 10);
    reach.note_request(share);
    if (random.chance(chance_at(share))) reach.note_answer(share);
  }
}

TEST(SureReach, ShrinksWhileFarExchangesFailMoreOften) {
  SureReach reach;
  range_for(20, reach, [](double share) { return share < 0.5 ? 0.97 : 0.45; });
  EXPECT_LT(reach.share(), 0.6);
  range_for(200, reach, [](double) { return 0.97; });
  EXPECT_EQ(reach.share(), 1);
}

TEST(SureReach, StaysOnALossyRadio) {
  SureReach reach;
  for (int seconds = 2; seconds < 40; ++seconds) {
    range_for(seconds, reach, [](double) { return 0.6; });
    ASSERT_EQ(reach.share(), 1) << seconds;
  }
}

TEST(SureReach, StaysWhenOnlyFellowRidersAnswer) {
  SureReach reach;
  range_for(4, reach, [](double) { return 1; });
  range_for(60, reach, [](double share) { return share < 0.3 ? 1 : 0; });
  EXPECT_EQ(reach.share(), 1);
}

}  // namespace
}  // namespace canopy::relative_nav
