#include "integrity/on_layout.h"

#include <gtest/gtest.h>

#include <random>

namespace canopy::integrity {
namespace {

// Twenty devices in a carriage, of which every fourth has only just found its signal.
struct Carriage {
  int under_antenna = 0;
  double echo_m = 0;  // beyond the deviations that the places state
  double sound_sigma_m = 9;

  // The share of epochs in which these odds clear them.
  double share_cleared(double (*log_odds)(const Group&)) const {
    constexpr int kEpochs = 4000;
    std::mt19937 random(1);
    std::normal_distribution<> normal;
    const auto draw = [&](double sigma_m) {
      const double east_m = sigma_m * normal(random);
      return Vec2(east_m, sigma_m * normal(random));
    };
    int cleared = 0;
    for (int epoch = 0; epoch < kEpochs; ++epoch) {
      std::vector<Observed> devices(20);
      Group group;
      for (int i = 0; Observed & device : devices) {
        const bool is_sound = i >= under_antenna;
        const double sigma_m = i++ % 4 == 0 ? 32 : is_sound ? sound_sigma_m : 9;
        const Vec2 place_m = draw(11);
        device.ranged.layout_m = place_m;
        device.signal = {(is_sound ? place_m : Vec2::Zero()) + draw(std::hypot(sigma_m, echo_m)), sigma_m};
        group.push_back(&device);
      }
      cleared += log_odds(group) >= kLikelyOdds ? 1 : 0;
    }
    return static_cast<double>(cleared) / kEpochs;
  }
};

TEST(WeightedOdds, ClearASoundGroupDespiteAFewVaguePlaces) {
  EXPECT_LT(Carriage{}.share_cleared(log_odds_of_sound), 0.6);
  EXPECT_GT(Carriage{}.share_cleared(weighted_log_odds), 0.9);
}

TEST(WeightedOdds, ClearOneAntennaInUnderOneEpochOf200WhateverItsEchoes) {
  for (const double echo_m : {0, 10, 22, 48})
    EXPECT_LT((Carriage{20, echo_m}.share_cleared(weighted_log_odds)), 0.005) << echo_m;
}

TEST(WeightedOdds, AreThePlainOnesAmongLikePlaces) {
  const Carriage like{.sound_sigma_m = 17};
  EXPECT_GT(like.share_cleared(log_odds_of_sound), 0.1);
  EXPECT_EQ(like.share_cleared(weighted_log_odds), like.share_cleared(log_odds_of_sound));
}

TEST(WeightedOdds, LetNoSharpFifthSpeakForTheRest) {
  EXPECT_LT((Carriage{.under_antenna = 16, .sound_sigma_m = 1}.share_cleared(weighted_log_odds)), 0.005);
}

// Sixteen devices on a grid of 36 m. The places by all satellites follow it, as side peaks can make them.
bool proves_huddle(double slope_by_gps, double gps_sigma_m) {
  std::vector<Observed> devices(16);
  Group group;
  for (int i = 0; Observed & device : devices) {
    const std::div_t cell = std::div(i++, 4);
    const Vec2 place_m = 12 * Vec2(cell.quot, cell.rem);
    device.ranged.layout_m = place_m;
    device.signal = {place_m, 8};
    device.by_gps = {slope_by_gps * place_m, gps_sigma_m};
    group.push_back(&device);
  }
  return prove_layout(group).has_value();
}

TEST(ProveLayout, IsNotDrownedByOneVaguePlace) {
  for (const double spread : {1, 0}) {
    std::vector<Observed> devices(12);
    Group group;
    for (int i = 0; Observed & device : devices) {
      const double angle = 2 * kPi * i++ / 12;
      device.ranged.layout_m = 40 * Vec2(std::cos(angle), std::sin(angle));
      device.signal = {spread * *device.ranged.layout_m, 6};
      group.push_back(&device);
    }
    devices.front().signal = {devices.front().signal->position_m + Vec2(70, 0), 30};
    EXPECT_EQ(prove_layout(group).has_value(), spread == 1);
  }
}

TEST(ProveLayout, TakesAHuddleOnlyIfItsPlacesByGpsShowItsShape) {
  EXPECT_TRUE(proves_huddle(1, 18));
  EXPECT_FALSE(proves_huddle(0.5, 18));
  EXPECT_FALSE(proves_huddle(1, 40));
}

}  // namespace
}  // namespace canopy::integrity
