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

// Ten devices on a ring, whose deviations are scaled as sky_positions() scales them.
struct Ring {
  double radius_m = 30;
  bool is_repeated = false;
  double sigma_m = 8;  // the true one, where the grids expect 8 m
  int freedom = 20;

  double share_of_epochs(int epochs, const auto& passes) const {
    std::mt19937 random(2);
    std::normal_distribution<> normal(0, sigma_m);
    std::chi_squared_distribution<> chi2(freedom);
    int passed = 0;
    std::vector<Observed> devices(10);
    std::vector<double> variances_m2(devices.size());
    for (int epoch = 0; epoch < epochs; ++epoch) {
      for (double& m2 : variances_m2) m2 = (square(sigma_m) * chi2(random) + 2 * square(8.0)) / (freedom + 2);
      std::ranges::sort(variances_m2);
      Group group;
      for (int i = 0; Observed & device : devices) {
        const double angle = 2 * kPi * i++ / 10;
        device.ranged.layout_m = radius_m * Vec2(std::cos(angle), std::sin(angle));
        const double east_m = normal(random);
        device.signal = {
            .position_m = (is_repeated ? 0 : 1) * *device.ranged.layout_m + Vec2(east_m, normal(random)),
            .sigma_m = std::sqrt(variances_m2[5]),
            .freedom = static_cast<double>(freedom)};
        group.push_back(&device);
      }
      passed += passes(group) ? 1 : 0;
    }
    return static_cast<double>(passed) / epochs;
  }
};

TEST(ProveLayout, TakesASmallGroupWhoseResidualsShowLittleNoise) {
  const auto is_proven = [](const Group& group) { return prove_layout(group).has_value(); };
  EXPECT_GT((Ring{.radius_m = 36, .sigma_m = 11}.share_of_epochs(1000, is_proven)), 0.85);
  EXPECT_LT((Ring{.radius_m = 36, .sigma_m = 11, .freedom = 1}.share_of_epochs(1000, is_proven)), 0.1);
}

TEST(ProveLayout, DoesWithoutTheResidualsWhileAPlaceIsOffTheLayout) {
  Observed stray;
  stray.ranged.layout_m = Vec2::Zero();
  stray.signal = {.position_m = {200, 0}, .sigma_m = 11, .freedom = 20};
  const auto is_proven = [&](const Group& group) {
    return prove_layout(joined(group, {&stray})).has_value();
  };
  EXPECT_LT((Ring{.radius_m = 36, .sigma_m = 11}.share_of_epochs(1000, is_proven)), 0.1);
}

// Noise best mimics a layout of about its own size. The residuals of a few satellites understate harsh
// echoes.
TEST(RarityByResiduals, HoldsForOneAntennaWhateverItsEchoesAndSatellites) {
  constexpr double kChance = 0.002;
  const auto is_rare = [&](const Group& group) {
    return log_rarity_by_residuals(group) >= std::log(2 / kChance);
  };
  for (const int freedom : {2, 5, 20}) {
    for (const double sigma_m : {8, 30}) {
      const Ring ring{.radius_m = 1.3 * sigma_m, .is_repeated = true, .sigma_m = sigma_m, .freedom = freedom};
      EXPECT_LT(ring.share_of_epochs(20'000, is_rare), kChance) << freedom << " " << sigma_m;
    }
  }
}

TEST(ProveLayout, TakesAHuddleOnlyIfItsPlacesByGpsShowItsShape) {
  EXPECT_TRUE(proves_huddle(1, 18));
  EXPECT_FALSE(proves_huddle(0.5, 18));
  EXPECT_FALSE(proves_huddle(1, 40));
}

}  // namespace
}  // namespace canopy::integrity
