#include "relative_nav/layout/sky_means.h"

#include <gtest/gtest.h>

namespace canopy::relative_nav {
namespace {

// Five standing devices on a line, 20 m apart.
class SkyMeansTest : public testing::Test {
 protected:
  static constexpr int kDevices = 5;
  static constexpr int kWatched = 2;

  // Returns the mean of the watched device, counted from where its neighbour's mean says that it stands.
  SkyPlace step(const Vec2& error_m, const Vec2& shared_m = Vec2::Zero()) {
    SkyPlaces latest;
    for (int slot = 0; slot < kDevices; ++slot)
      latest[slot] = {Vec2(20 * slot, 0) + shared_m + (slot == kWatched ? error_m : Vec2::Zero()), 100, 16, 3,
                      4};
    instant_ += kNsPerSecond;
    const SkyPlaces sky = means_.update(latest, survey_, layout_, {}, instant_);
    SkyPlace place = sky[kWatched].value_or(SkyPlace{});
    place.position_m -= sky[0].value_or(SkyPlace{}).position_m + Vec2(20 * kWatched, 0);
    return place;
  }
  void settle() {
    for (int epoch = 0; epoch < 20; ++epoch) step(Vec2::Zero());
  }

  Survey survey_{1};
  Layout layout_;
  SkyMeans means_;
  LocalNs instant_ = 0;
};

TEST_F(SkyMeansTest, AveragesTheNoiseAndKeepsTheLastingError) {
  EXPECT_DOUBLE_EQ(step(Vec2::Zero()).variance_m2, 100);
  settle();
  const SkyPlace place = step({20, 0});
  EXPECT_NEAR(place.position_m.x(), 6, 0.1);
  EXPECT_GT(place.variance_m2, 25 + 75 * 0.3 / 1.7);
  EXPECT_LT(place.variance_m2, 45);
}

TEST_F(SkyMeansTest, IgnoresWhatAllPositionsOfAnEpochShare) {
  settle();
  const SkyPlace place = step(Vec2::Zero(), {300, -200});
  EXPECT_LT(place.position_m.norm(), 1e-6);
  EXPECT_LT(place.variance_m2, 45);
}

TEST_F(SkyMeansTest, StartsAgainAfterAJump) {
  settle();
  const SkyPlace place = step({0, 60});
  EXPECT_NEAR(place.position_m.y(), 60, 1e-6);
  EXPECT_EQ(place.steady_epochs, 1);
  EXPECT_EQ(step({0, 60}).steady_epochs, 2);
  EXPECT_DOUBLE_EQ(place.variance_m2, 100);
}

TEST_F(SkyMeansTest, KeepsNoMemoryOfADeviceThatDrifts) {
  settle();
  layout_.places[kWatched].drifting = true;
  const SkyPlace place = step({15, 0});
  EXPECT_NEAR(place.position_m.x(), 15, 1e-6);
  EXPECT_EQ(place.steady_epochs, 21);
  EXPECT_DOUBLE_EQ(place.variance_m2, 100);
}

}  // namespace
}  // namespace canopy::relative_nav
