#include "integrity/separation.h"

#include <gtest/gtest.h>

#include <random>

#include "gnss/atmosphere.h"
#include "integrity/bound.h"
#include "integrity/subsets.h"
#include "integrity/venue_noise.h"

namespace canopy::integrity {
namespace {

// A venue whose excess paths have this mean, under an envelope that allows `limit_m`.
std::vector<Pseudorange> some_ranges(int count, int systems, double excess_m, double limit_m,
                                     unsigned seed = 1) {
  std::mt19937_64 random(seed);
  std::vector<Pseudorange> ranges;
  for (int i = 0; i < count; ++i) {
    const double azimuth = 2.4 * i;
    const double elevation = (10 + 75.0 * i / count) * kRadPerDeg;
    const Vec3 direction(std::sin(azimuth) * std::cos(elevation), std::cos(azimuth) * std::cos(elevation),
                         std::sin(elevation));
    ranges.push_back({gnss::kSystems[i % systems],
                      direction,
                      600 * std::sin(1.7 * i),
                      Vec3::Zero(),
                      -excess_m * std::exponential_distribution<>()(random),
                      {1, 1},
                      shared_variance(limit_m, 0, direction.z())});
  }
  return ranges;
}

// Written apart from the downdates, as the reference for them.
Vec3 fitted_m(std::span<const Pseudorange> ranges) {
  StateMatrix normal = prior_information();
  normal(kTime, kTime) += 1 / time_variance_ms2(0);
  State right = State::Zero();
  for (const Pseudorange& range : ranges) {
    normal += gradient(range) * gradient(range).transpose() / range.overbound_m2();
    right += gradient(range) * range.advance_m / range.overbound_m2();
  }
  return (inverse(normal) * right).head<3>();
}

Separation separate_at_fit(std::span<const Pseudorange> ranges, int wrong, const Earlier& earlier = {}) {
  return separate(ranges, {fitted_m(ranges), 0, wrong, {}, earlier});
}

// Two faint peers have a fifth of the power and nearly all of the variance.
TEST(Bound, IsNotWidenedByFaintPeersWhereARememberedRegionIsNarrow) {
  constexpr int kRanges = 26;
  Source source{some_ranges(kRanges, 3, 0, 3), {Margin{}}};
  Evidence evidence;
  for (Pseudorange& range : source.ranges) range.own_m2 = {400, 400};
  evidence.pool = source;
  const auto shares = [](double own) -> Eigen::ArrayXXd {
    return Eigen::Array3d(own, (1 - own) / 2, (1 - own) / 2).transpose().replicate(kRanges, 1);
  };
  evidence.influence = {.devices = {{true, 0}, {false, 1}, {false, 1}},
                        .deflection = Eigen::ArrayXd::Constant(kRanges, 30),
                        .power = shares(0.8),
                        .pull_m = Eigen::ArrayXXd::Zero(kRanges, 3),
                        .noise = shares(0.1),
                        .variance = shares(0.1)};
  evidence.doubt = {.is_open = true, .regions = {{Vec3::Zero(), 30, 30}}};
  const Bound result = bound(evidence);
  ASSERT_TRUE(result.regions.levels_by(Basis::kByPeers).is_bounded());
  EXPECT_LT(result.regions.strict().horizontal.metres,
            result.regions.levels_by(Basis::kByPeers).horizontal.metres / 2);
  EXPECT_EQ(result.regions.strict().horizontal.metres,
            result.regions.levels_in(Case::kAllSound).horizontal.metres);
  evidence.doubt.regions.clear();
  EXPECT_EQ(bound(evidence).regions.strict().horizontal.metres,
            result.regions.levels_by(Basis::kByPeers).horizontal.metres);
}

TEST(Bound, CalmNarrowsOnlyTheHorizontalLevelAndTakesMoreDeviations) {
  const auto levels = [](double ride_m, double calm_m) {
    Evidence evidence;
    evidence.own = {some_ranges(26, 3, 0, 3), {{.ride_m = ride_m, .calm_ride_m = calm_m}}};
    return bound(evidence).regions.strict();
  };
  const ProtectionLevels plain = levels(500, kUnbounded);
  EXPECT_EQ(levels(500, 300).vertical.metres, plain.vertical.metres);
  EXPECT_LT(levels(500, 300).horizontal.metres, plain.horizontal.metres - 180);
  EXPECT_GT(levels(500, 300).horizontal.metres, levels(300, kUnbounded).horizontal.metres + 1);
  EXPECT_EQ(levels(500, 499.9).horizontal.metres, plain.horizontal.metres);
}

TEST(Bound, ARideMayGoUpwards) {
  const Source source{some_ranges(26, 3, 0, 3), {{.ride_m = 500, .suspects_ride_m = 500}}};
  for (const auto sum : {&Evidence::own, &Evidence::pool}) {
    Evidence evidence;
    evidence.*sum = source;
    const Eigen::ArrayXXd whole = Eigen::ArrayXXd::Ones(26, 1);
    evidence.influence = {{{}}, 30 * whole, whole, 0 * whole, whole, whole};
    const Bound result = bound(evidence);
    for (const ProtectionLevel& level :
         {result.regions.strict().vertical, result.regions.levels_in(Case::kAllSound).vertical}) {
      EXPECT_GT(level.metres, 500);
      EXPECT_LT(level.metres, 600);
      EXPECT_EQ(level.set_by, Threat::kRide);
    }
  }
}

TEST(Separation, DowndatesGiveTheFitWithoutTheTwoWrongSatellites) {
  std::vector<Pseudorange> ranges = some_ranges(26, 3, 3, 10);
  ranges[3].advance_m -= 150;
  ranges[17].advance_m -= 90;
  const Vec3 centre_m = separate_at_fit(ranges, 2).centre_m;
  ranges.erase(ranges.begin() + 17);
  ranges.erase(ranges.begin() + 3);
  EXPECT_LT((centre_m - fitted_m(ranges)).norm(), 1e-6);
}

TEST(Separation, EachViewHasItsOwnWrongSatellites) {
  for (const int wrong : {1, 2}) {
    Views views{some_ranges(26, 3, 3, 10), {8, 4}};
    std::vector<Pseudorange> sound = views.ranges;
    for (const int first : {23, 15, 2}) {
      for (int i = first; i < first + wrong; ++i) views.ranges[i].advance_m -= 100 + 5 * i;
      sound.erase(sound.begin() + first, sound.begin() + first + wrong);
    }
    const Vec3 fix_m = fitted_m(views.ranges);
    const Separation separation = separate(views, {fix_m, 0, wrong, {}});
    EXPECT_LT((separation.centre_m - fitted_m(sound)).norm(), 1e-6);
    EXPECT_GT(separation.levels.horizontal.metres, fix_m.head<2>().norm());
  }
}

TEST(Separation, TheMarginForUnseenEchoesDoesNotGiveNoisyRangesTheWeightOfSharpOnes) {
  const auto level_m = [](bool states_margin) {
    std::vector<Pseudorange> ranges = some_ranges(24, 3, 3, 10);
    std::mt19937_64 random(2);
    for (Pseudorange& range : ranges) {
      const double noise_m = range.system == gnss::System::kGps ? 25 : 8;
      range.advance_m += std::normal_distribution<>(0, noise_m)(random);
      range.noise_m2 = square(noise_m);
      range.own_m2 = {range.noise_m2 + square(8), range.noise_m2 + square(48)};
      range.echo_margin_m2 = states_margin ? square(48) - square(8) : 0;
    }
    return separate_at_fit(ranges, 2).about_centre.horizontal.metres;
  };
  EXPECT_LT(level_m(true), 0.9 * level_m(false));
}

TEST(Separation, CoversAnyTwoWrongSatellitesOfAnySize) {
  for (const double excess_m : {15, 40, 120, 1000}) {
    for (std::size_t i = 0; i < 18; ++i) {
      for (std::size_t j = 0; j < i; j += 4) {
        std::vector<Pseudorange> ranges = some_ranges(18, 3, 3, 10);
        ranges[i].advance_m -= excess_m;
        ranges[j].advance_m -= excess_m;
        const ProtectionLevels levels = separate_at_fit(ranges, 2).levels;
        EXPECT_LT(fitted_m(ranges).head<2>().norm(), levels.horizontal.metres);
        EXPECT_LT(std::abs(fitted_m(ranges).z()), levels.vertical.metres);
      }
    }
  }
}

TEST(Separation, TooFewSatellitesBoundNothing) {
  EXPECT_FALSE(separate_at_fit(some_ranges(4, 1, 3, 4), 1).levels.is_bounded());
  EXPECT_FALSE(separate_at_fit(some_ranges(5, 2, 3, 10), 2).levels.is_bounded());
  EXPECT_TRUE(separate_at_fit(some_ranges(8, 1, 3, 4), 1).levels.is_bounded());
}

TEST(Separation, OnlyPeaksThatCannotBeNoiseGiveALevelOfKilometres) {
  std::vector<Pseudorange> ranges = some_ranges(7, 1, 3, 4);
  for (Pseudorange& range : ranges) {
    range.ambiguity_m2 = 4 * kSidePeakM2;
    range.deflection = 30;
  }
  const ProtectionLevels levels = separate_at_fit(ranges, 1).levels;
  EXPECT_TRUE(levels.is_bounded());
  EXPECT_GT(levels.horizontal.metres, 1500);
  ranges[3].deflection = 4;
  EXPECT_FALSE(separate_at_fit(ranges, 1).levels.is_bounded());
}

TEST(Separation, NotANumberIsNoBound) {
  std::vector<Pseudorange> ranges = some_ranges(10, 1, 3, 4);
  ranges[2].advance_m = NAN;
  EXPECT_FALSE(separate(ranges, {}).levels.is_bounded());
}

TEST(Separation, AStepOfTheTimeIsCoveredAndNamed) {
  std::vector<Pseudorange> ranges = some_ranges(10, 1, 3, 4);
  for (Pseudorange& range : ranges) range.advance_m -= range.rate_m_s * 0.3;
  const ProtectionLevel level = separate_at_fit(ranges, 1).levels.horizontal;
  EXPECT_GT(level.metres, fitted_m(ranges).head<2>().norm());
  EXPECT_GT(level.metres, 2 * separate_at_fit(some_ranges(10, 1, 3, 4), 1).levels.horizontal.metres);
}

TEST(Separation, AWholeSystemThatPointsElsewhereIsCovered) {
  for (const double offset_m : {30, 100, 300}) {
    std::vector<Pseudorange> ranges = some_ranges(27, 3, 3, 10);
    for (Pseudorange& range : ranges)
      if (range.system == gnss::System::kGalileo) range.advance_m += range.direction.x() * offset_m;
    EXPECT_GT(separate_at_fit(ranges, 2).levels.horizontal.metres, fitted_m(ranges).head<2>().norm() + 5);
  }
}

TEST(Separation, AMildVenueHasTheNarrowerBound) {
  const double mild_m = separate_at_fit(some_ranges(28, 3, 2, 10), 2).levels.horizontal.metres;
  const double harsh_m = separate_at_fit(some_ranges(28, 3, 10, 10), 2).levels.horizontal.metres;
  EXPECT_LT(mild_m, 0.6 * harsh_m);
}

// Some of these errors undo what the storm does to the residuals, so that the ranges show neither.
TEST(Separation, AStormThatAWrongSatelliteHidesIsCovered) {
  for (const Vec3& deviations : {Vec3(3.5, 0, 0), Vec3(0, 3.5, 0), Vec3(0, 0, -3.5), Vec3(2, -2, 2)}) {
    for (std::size_t wrong = 0; wrong < 7; ++wrong) {
      for (int excess_m = -100; excess_m <= 100; excess_m += 10) {
        std::vector<Pseudorange> ranges = some_ranges(7, 1, 0, 4);
        for (Pseudorange& range : ranges)
          range.advance_m -= gnss::storm_errors_m(range.direction).dot(deviations);
        ranges[wrong].advance_m -= excess_m;
        const ProtectionLevels levels = separate_at_fit(ranges, 1).levels;
        ASSERT_LT(fitted_m(ranges).head<2>().norm(), levels.horizontal.metres) << deviations.transpose();
        ASSERT_LT(std::abs(fitted_m(ranges).z()), levels.vertical.metres) << deviations.transpose();
      }
    }
  }
}

TEST(Separation, AStormIsCoveredAloneAndBesideTwoReflections) {
  for (const double reflection_m : {0, 20, 60}) {
    for (const Vec3& deviations : {Vec3(3, 0, 0), Vec3(0, 2, 0), Vec3(2, -2, 2), Vec3(0, 0, -5)}) {
      std::vector<Pseudorange> ranges = some_ranges(28, 3, 1, 10);
      for (Pseudorange& range : ranges)
        range.advance_m -= gnss::storm_errors_m(range.direction).dot(deviations);
      ranges[2].advance_m -= reflection_m;
      ranges[7].advance_m -= reflection_m;
      const ProtectionLevels levels = separate_at_fit(ranges, 2).levels;
      EXPECT_LT(fitted_m(ranges).head<2>().norm(), levels.horizontal.metres) << deviations.transpose();
      EXPECT_LT(std::abs(fitted_m(ranges).z()), levels.vertical.metres) << deviations.transpose();
    }
  }
}

// No delay is negative, so a steep storm leaves one side of the sky calm, which no plane fits.
std::vector<Pseudorange> in_a_storm(std::vector<Pseudorange> ranges, const Vec3& deviations) {
  for (Pseudorange& range : ranges)
    range.advance_m -= std::max(gnss::storm_errors_m(range.direction).dot(deviations), 0.0);
  return ranges;
}

TEST(StormMemory, AStormThatEarlierRangesShowedWidensTheLevelsOfRangesThatHideIt) {
  const std::vector<Pseudorange> calm = some_ranges(28, 3, 3, 10);
  const std::vector<Pseudorange> few = some_ranges(8, 1, 1, 4);
  const auto level_m = [&](const StormMemory& memory) {
    return separate_at_fit(few, 1, memory.added_to({})).levels.horizontal.metres;
  };
  StormMemory memory;
  const double usual_m = level_m(memory);
  for (int epoch = 0; epoch < 30; ++epoch) memory.learn(calm, 0);
  EXPECT_EQ(level_m(memory), usual_m);
  for (int epoch = 0; epoch < 2; ++epoch) memory.learn(in_a_storm(calm, {3.5, 5, 5}), 0);
  EXPECT_GT(level_m(memory), 1.2 * usual_m);
  for (int epoch = 0; epoch < 60; ++epoch) memory.learn(calm, 0);
  EXPECT_EQ(level_m(memory), usual_m);
}

TEST(StormByMisfit, CountsWhatNoReflectionExplains) {
  for (const int systems : {1, 3}) {
    const int wrong = systems == 1 ? 1 : 2;
    std::vector<Pseudorange> ranges = some_ranges(10 * systems, systems, 1, 4);
    EXPECT_EQ(storm_by_misfit(ranges, 0), kNoStorm);
    for (int late = 0; late < wrong; ++late) ranges[3 * late].advance_m -= 100;
    EXPECT_EQ(storm_by_misfit(ranges, 0), kNoStorm);

    std::vector<Pseudorange> one_more = ranges;
    one_more[7].advance_m -= 100;
    EXPECT_GT(storm_by_misfit(one_more, 0), 7);
    ranges[0].advance_m += 200;
    EXPECT_GT(storm_by_misfit(ranges, 0), 7) << "no reflection is early";
  }
}

TEST(Separation, DowndatesInAStormGiveTheStormsFitWithoutThoseRanges) {
  std::vector<Pseudorange> ranges = some_ranges(26, 3, 3, 10);
  Eigen::MatrixX3d errors_m(ranges.size(), 3);
  for (Eigen::Index i = 0; Pseudorange & range : ranges) {
    errors_m.row(i) = gnss::storm_errors_m(range.direction);
    range.advance_m -= errors_m.row(i++).sum();
  }
  const Downdates fit = Downdates(ranges, NormalEquations(ranges, 0)).with_free_ionosphere(errors_m);
  for (Eigen::Index i = 0; Pseudorange & range : ranges) range.ionosphere_errors_m = errors_m.row(i++);
  const Subset got = fit.without(fit.without(9), 9, 1);
  ranges.erase(ranges.begin() + 9);
  ranges.erase(ranges.begin() + 1);
  const Subset expected = NormalEquations(ranges, 0).solve().with_free_ionosphere();
  EXPECT_LT((got.position_m - expected.position_m).norm(), 1e-6);
  EXPECT_LT((got.ionosphere_m - expected.ionosphere_m).norm(), 1e-6);
  EXPECT_NEAR(got.chi2, expected.chi2, 1e-6);
  EXPECT_NEAR(got.up_m2, expected.up_m2 + expected.ionosphere_m.row(kUp).squaredNorm(), 1e-6);
}

TEST(VenueNoise, AMinuteOfResidualsCountsAsOneEpochMore) {
  VenueNoise harshness;
  const std::vector<Pseudorange> ranges = some_ranges(16, 3, 3, 10);
  for (int epoch = 0; epoch < 60; ++epoch) harshness.learn(ranges, 0);
  const Earlier earlier = harshness.earlier(ranges);
  EXPECT_NEAR(earlier.misfit.freedom, misfit_of(ranges, 0).freedom, 1.5);
  EXPECT_LT(separate_at_fit(ranges, 2, earlier).levels.horizontal.metres,
            0.9 * separate_at_fit(ranges, 2).levels.horizontal.metres);
}

TEST(VenueNoise, NoiseThatEarlierEpochsHaveAveragedNeedsLessRoomThanLastingErrors) {
  const auto level_m = [](bool is_noise) {
    VenueNoise harshness;
    std::vector<Pseudorange> ranges;
    std::mt19937_64 random(1);
    for (int epoch = 0; epoch < 20; ++epoch) {
      ranges = some_ranges(20, 3, 1, 10);
      for (Pseudorange& range : ranges) {
        range.advance_m += std::normal_distribution<>(0, 5)(random);
        range.own_m2 = {25, 40};
        range.noise_m2 = is_noise ? 25 : 0;
      }
      harshness.learn(ranges, 0);
    }
    return separate_at_fit(ranges, 2, harshness.earlier(ranges)).levels.horizontal.metres;
  };
  EXPECT_LT(level_m(true), 0.92 * level_m(false));
}

TEST(Separation, GivesTheLevelsAboutASecondPlaceExactly) {
  const std::vector<Pseudorange> ranges = some_ranges(20, 3, 3, 10);
  const Vec3 second_m(12, -7, 20);
  const ProtectionLevels both =
      separate(ranges, {.wrong_satellites = 2, .allowance = {}, .centre_m = second_m}).about_centre;
  const ProtectionLevels direct = separate(ranges, {second_m, 0, 2, {}}).levels;
  EXPECT_DOUBLE_EQ(both.horizontal.metres, direct.horizontal.metres);
  EXPECT_DOUBLE_EQ(both.vertical.metres, direct.vertical.metres);
}

TEST(Separation, AVagueGeometryWidensTheLevelAndDoesNotVoidThePeaks) {
  const std::vector<Pseudorange> ranges = some_ranges(20, 3, 3, 10);
  for (const double sigma_m : {50, 300}) {
    const Allowance allowance{.plane_m2 = square(sigma_m) * Mat2::Identity()};
    const double level_m = separate(ranges, {fitted_m(ranges), 0, 2, allowance}).levels.horizontal.metres;
    EXPECT_GT(level_m, horizontal_level_m(allowance));
    EXPECT_LT(level_m, horizontal_level_m(allowance) + 30);
  }
}

TEST(VenueNoise, SaysNothingOfAnotherSum) {
  VenueNoise harshness;
  std::vector<Pseudorange> ranges = some_ranges(16, 3, 3, 10);
  for (int epoch = 0; epoch < 60; ++epoch) harshness.learn(ranges, 0);
  for (Pseudorange& range : ranges) range.own_m2.overbound = 400;
  EXPECT_EQ(harshness.earlier(ranges).misfit.freedom, 0);
}

TEST(Threats, AllWhoAreHeardHoldAFifthAndASampleMayHoldMore) {
  EXPECT_EQ(most_wrong_peers(4, 4).most(), 0U);
  EXPECT_EQ(most_wrong_peers(39, 39).likely(), 7U);
  EXPECT_EQ(most_wrong_peers(39, 39).most(), 7U);
  EXPECT_EQ(most_wrong_peers(200, 5).likely(), 5U);
  // Of 59 with 11 wrong, 19 hold ten or more once in 74,000 draws and nine or more once in 3,700.
  EXPECT_EQ(most_wrong_peers(59, 19).likely(), 9U);
  EXPECT_EQ(most_wrong_peers(59, 19).most(), 11U);
}

TEST(Threats, TheRungsShareTheRiskAndEachIsAsRareAsItsCount) {
  const WrongPeers wrong = most_wrong_peers(59, 19);
  ASSERT_GT(wrong.rungs.size(), 2U);
  EXPECT_EQ(wrong.rungs.front().chance, 1);
  EXPECT_NEAR(1 / wrong.rungs.back().chance, 74'000, 1000);
  for (const WrongPeers& ladder : {wrong, wrong.plus(2, 10)}) {
    double shares = 0;
    for (const WrongPeers::Rung& rung : ladder.rungs) shares += rung.share;
    EXPECT_DOUBLE_EQ(shares, 1);
  }
  EXPECT_EQ(wrong.plus(2, 10).most(), 10U);
  EXPECT_EQ(most_wrong_peers(39, 39).rungs.size(), 1U);
}

}  // namespace
}  // namespace canopy::integrity
