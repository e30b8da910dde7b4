#include "relative_nav/layout/rest_frame.h"

#include <gtest/gtest.h>

namespace canopy::relative_nav {
namespace {

constexpr int kDevices = 60;
const Vec2 kDriftMS(-9, 2);

// The first `drifting` devices, with this one, stay on a platform. The layout rests on the train that leaves.
Layout beside_a_train(int drifting) {
  Layout layout;
  for (int slot = 0; slot < kDevices; ++slot) {
    layout.places[slot] = {.placed = true, .drifting = slot < drifting, .position_m = {3.0 * slot, slot % 7}};
    if (slot < drifting) layout.places[slot].drift_m_s = kDriftMS + Vec2(0.3 * (slot % 3 - 1), 0);
  }
  return layout;
}

TEST(RestFrame, APlatformComesToRestAndALargerTrainDrifts) {
  constexpr int kOnPlatform = 18;
  Layout layout = beside_a_train(kOnPlatform);
  EXPECT_FALSE(has_own_rest(layout));
  rest_own_group(layout);
  EXPECT_TRUE(has_own_rest(layout));
  for (int slot = 0; slot < kDevices; ++slot) {
    const Place& place = layout.places[slot];
    EXPECT_EQ(place.drifting, slot >= kOnPlatform);
    EXPECT_LT((place.drift_m_s + (place.drifting ? kDriftMS : Vec2::Zero())).norm(), 1e-9);
  }
}

// They may all be wrong.
TEST(RestFrame, AFifthDoesNotSayWhatRestIs) {
  Layout layout = beside_a_train(kDevices / kPeersPerWrong + 1);
  rest_own_group(layout);
  EXPECT_TRUE(layout.places[kSelf].drifting);
  EXPECT_FALSE(layout.places[kDevices - 1].drifting);
}

}  // namespace
}  // namespace canopy::relative_nav
