#include <gtest/gtest.h>

#include "positioning/blend.h"
#include "support/cluster.h"

namespace canopy::device {
namespace {

ErrorModel round_error(double signal_m, double geometry_m = 0) {
  return {square(signal_m) * Mat3::Identity(), 1000, 10, square(geometry_m) * Mat2::Identity()};
}

Accuracy blended(const Rivals& rivals) {
  return expected_accuracy(blend_outcomes(rivals, best_pool_weight(rivals)));
}

// The mean confidence of some fixes, and the share of them that were within 15 m.
struct Calibration {
  double said = 0;
  double was = 0;
  double fixes = 0;

  void add(double confidence, double error_m) {
    ++fixes;
    said += (confidence - said) / fixes;
    was += ((error_m <= 15 ? 1 : 0) - was) / fixes;
  }
};

TEST(Accuracy, AWellKnownRoundErrorHasRayleighsFigures) {
  const Accuracy accuracy = expected_accuracy(round_error(10));
  EXPECT_NEAR(accuracy.confidence, 1 - std::exp(-square(15.0 / 10) / 2), 0.02);
  EXPECT_NEAR(accuracy.radius95_m, 24.5, 1.5);
  EXPECT_NEAR(accuracy.height95_m, 19.6, 1);
}

TEST(Accuracy, ConfidenceAndRadiusHoldInTypicalAndInHarshVenues) {
  constexpr int kTrials = 1500;
  for (const double echo_delay_m : {15, 30}) {
    double said = 0;
    double within_15 = 0;
    double within_radius = 0;
    for (int trial = 0; trial < kTrials; ++trial) {
      Cluster cluster(trial, some_sky(12));
      cluster.echo_delay_m = echo_delay_m;
      std::mt19937_64 random(trial);
      for (double& excess_m : cluster.excess_m) excess_m = std::exponential_distribution<>(1.0 / 3)(random);
      cluster.add(3);
      const hal::Fix fix = cluster.fix(cluster.all()).value_or(hal::Fix{});
      said += fix.confidence / kTrials;
      within_15 += cluster.error_m(fix) <= 15 ? 1.0 / kTrials : 0;
      within_radius += cluster.error_m(fix) <= fix.radius95_m ? 1.0 / kTrials : 0;
    }
    EXPECT_NEAR(said, within_15, 0.05) << echo_delay_m;
    EXPECT_NEAR(within_radius, 0.95, 0.05) << echo_delay_m;
  }
}

TEST(Accuracy, PeersThatAreMisplacedLowerTheConfidenceThoughNoResidualShowsThem) {
  Calibration calibration;
  for (unsigned trial = 0; trial < 200; ++trial) {
    Cluster cluster(trial, some_sky(12));
    std::mt19937_64 random(trial);
    std::normal_distribution<> wrong_m(0, 25);
    for (int peer = 0; peer < 8; ++peer) cluster.add(10, Vec3::Zero(), {wrong_m(random), wrong_m(random), 0});
    const hal::Fix fix = cluster.fix(cluster.all()).value_or(hal::Fix{});
    calibration.add(fix.confidence, cluster.error_m(fix));
  }
  EXPECT_LT(calibration.was, 0.85);
  EXPECT_NEAR(calibration.said, calibration.was, 0.12);
}

TEST(Accuracy, ASignalThatIsKnownToBeMovedHasNoLikelyErrorOfItsOwn) {
  Cluster cluster(1, some_sky(12));
  cluster.add(300);
  const Sums own{cluster.sums(cluster.all()).pool, std::nullopt, {}};
  const auto fix_beside = [&](const Region& remembered, bool is_displaced) {
    Setting setting = cluster.setting();
    setting.doubt = {true, is_displaced, 0, {remembered}};
    return make_fix(setting, own).fix;
  };
  EXPECT_GT(fix_beside({{250, 0, 0}, 10'000, 10'000}, false).confidence, 0.9);
  const hal::Fix outside = fix_beside({{250, 0, 0}, 120, 120}, false);
  EXPECT_LT(outside.confidence, 0.01);
  EXPECT_GT(outside.radius95_m, 250);
  const hal::Fix displaced = fix_beside({{250, 0, 0}, 10'000, 10'000}, true);
  EXPECT_NEAR(displaced.confidence, 0.5, 0.01);
  EXPECT_GT(displaced.radius95_m, 5000);
}

TEST(Accuracy, ASatelliteThatReadsNoiseIsGivenTheDopplerOfTheFit) {
  Cluster cluster(1, some_sky(12));
  cluster.add(300);
  const auto doppler_hz = [&, sum = cluster.sums(cluster.all()).pool](double residual_hz) {
    Sums own{sum, std::nullopt, {}};
    own.own->solution.residuals_hz.front() = residual_hz;
    return make_fix(cluster.setting(), own).fix.satellites.front().doppler_hz;
  };
  EXPECT_NEAR(doppler_hz(5) - doppler_hz(0), 5, 1e-3);
  EXPECT_NEAR(doppler_hz(50), doppler_hz(0), 1e-3);
}

hal::Fix fix_in_a_lift(double climb_m_s, double sensed_m_s = 0) {
  Cluster cluster(1, some_sky(12));
  cluster.add(300);
  Setting setting = cluster.setting();
  setting.travel_m.z() = sensed_m_s * kMiddleToFixS;
  Joint joint = join(cluster.all(), cluster.sky.size(), venue_limits(cluster.sky));
  for (std::size_t s = 0; s < cluster.sky.size(); ++s)
    joint.images[s].doppler_hz += cluster.sky[s].direction.z() * climb_m_s / gnss::kWavelengthM;
  const Sums own{solve_sum(cluster.all(), joint, cluster.sky, setting.priors), std::nullopt, {}};
  return own.own ? make_fix(setting, own).fix : hal::Fix{};
}

TEST(Accuracy, AClimbShowsInTheVelocityAndInEachDopplerShift) {
  const hal::Fix standing = fix_in_a_lift(0);
  EXPECT_TRUE(standing.velocity_enu_m_s.isZero(0));
  // The barometer shows the last, which is too slow for the carriers.
  for (const auto& [climb_m_s, sensed_m_s] : {std::pair(4.0, 0.0), {-8.0, 0.0}, {17.0, 17.0}, {1.5, 1.5}}) {
    const hal::Fix fix = fix_in_a_lift(climb_m_s, sensed_m_s);
    EXPECT_NEAR(fix.velocity_enu_m_s.z(), climb_m_s, 1);
    EXPECT_TRUE(fix.velocity_enu_m_s.head<2>().isZero(0));
    EXPECT_NEAR(fix.position.height_m - standing.position.height_m, climb_m_s * kMiddleToFixS,
                0.5 + 0.1 * std::abs(climb_m_s));
    ASSERT_EQ(fix.satellites.size(), standing.satellites.size());
    for (std::size_t s = 0; s < fix.satellites.size(); ++s) {
      const double rise = std::sin(fix.satellites[s].elevation_deg * kRadPerDeg);
      EXPECT_NEAR(fix.satellites[s].doppler_hz - standing.satellites[s].doppler_hz,
                  rise * climb_m_s / gnss::kWavelengthM, 3);
    }
  }
}

TEST(Accuracy, CarriersTooFaintToReadShowNoClimb) {
  Solution solution;
  solution.climb_m_s = 24;
  solution.climb_sigma_m_s = 4.7;
  EXPECT_FALSE(solution.contradicts_climb(0));
}

TEST(Accuracy, WithoutItsOwnCarriersADeviceBelievesOnlyASlowClimb) {
  Cluster cluster(1, some_sky(12));
  cluster.add(300);
  for (const auto& [sensed_m_s, expected_m_s] : {std::pair(2.0, 2.0), {20.0, 0.0}, {-150.0, 0.0}}) {
    Setting setting = cluster.setting();
    setting.travel_m.z() = sensed_m_s * kMiddleToFixS;
    const Sums pooled{std::nullopt, solve_sum(cluster.all(), cluster.sky, setting.priors), {}};
    ASSERT_TRUE(pooled.pool);
    EXPECT_DOUBLE_EQ(make_fix(setting, pooled).fix.velocity_enu_m_s.z(), expected_m_s);
  }
}

// The fix of a device that is too faint to read its own carriers. The pool's show a climb of `pool_m_s`.
hal::Fix faint_fix(double pool_m_s, const std::function<void(Setting&)>& change) {
  Cluster cluster(1, some_sky(12));
  cluster.add(300);
  Setting setting = cluster.setting();
  setting.has_barometer = true;
  change(setting);
  Joint joint = join(cluster.all(), cluster.sky.size(), venue_limits(cluster.sky));
  for (std::size_t s = 0; s < cluster.sky.size(); ++s)
    joint.images[s].doppler_hz += cluster.sky[s].direction.z() * pool_m_s / gnss::kWavelengthM;
  const Sums pooled{std::nullopt, solve_sum(cluster.all(), joint, cluster.sky, setting.priors), {}};
  return pooled.pool ? make_fix(setting, pooled).fix : hal::Fix{};
}

void sense_a_lift(Setting& setting) { setting.travel_m.z() = 8 * kMiddleToFixS; }

TEST(Accuracy, WithoutItsOwnCarriersADeviceInALiftStatesItsClimb) {
  const hal::Fix fix = faint_fix(8, sense_a_lift);
  EXPECT_TRUE(fix.has_velocity);
  EXPECT_NEAR(fix.velocity_enu_m_s.z(), 8, 1);
}

TEST(Accuracy, AClimbThatNothingConfirmsOrMeasuresIsLeftOut) {
  EXPECT_TRUE(faint_fix(0, [](Setting&) {}).has_velocity);
  for (const hal::Fix& fix :
       {faint_fix(0, sense_a_lift), faint_fix(0, [](Setting& setting) { setting.has_barometer = false; })}) {
    EXPECT_FALSE(fix.has_velocity);
    EXPECT_TRUE(fix.has_horizontal_velocity());
  }
}

TEST(Accuracy, ThePoolsVelocityIsNotThatOfADeviceThatMayHaveRiddenOff) {
  EXPECT_FALSE(faint_fix(0, [](Setting& s) { s.lacks_own_signal = true; }).has_horizontal_velocity());
  EXPECT_FALSE(faint_fix(0, [](Setting& s) { s.geometries[0].ride_m = 400; }).has_horizontal_velocity());
  EXPECT_FALSE(faint_fix(0, [](Setting& s) { s.own_ride.apart_m = 5; }).has_horizontal_velocity());
}

TEST(Accuracy, CarriersThatHaveWrappedGiveNoVelocity) {
  const auto knows = [](double error_m_s) {
    Cluster cluster(1, some_sky(12));
    cluster.add(300);
    Joint joint = join(cluster.all(), cluster.sky.size(), venue_limits(cluster.sky));
    for (std::size_t s = 0; s < cluster.sky.size(); ++s) {
      joint.images[s].doppler_hz =
          std::remainder(cluster.sky[s].direction.x() * error_m_s / gnss::kWavelengthM, 100);
    }
    const Setting setting = cluster.setting();
    const Sums own{solve_sum(cluster.all(), joint, cluster.sky, setting.priors), std::nullopt, {}};
    return make_fix(setting, own).fix.has_horizontal_velocity();
  };
  EXPECT_TRUE(knows(5));
  EXPECT_FALSE(knows(15));
}

TEST(Accuracy, TheCarriersOverruleABarometerThatRunsAway) {
  EXPECT_TRUE(fix_in_a_lift(0, 10).velocity_enu_m_s.isZero(0));
}

TEST(Accuracy, PilotsThatEchoesCarryFarOutCountAsEvidenceOfThoseEchoes) {
  const auto pilots_factor = [](double far_m) {
    std::vector<integrity::Pseudorange> ranges;
    for (const Satellite& satellite : some_sky(20)) {
      const bool is_far = ranges.size() % 3 == 0;
      const double far_out_m2 = is_far && far_m > 0 ? square(70) : 0;
      ranges.push_back({.system = gnss::System::kGalileo,
                        .direction = satellite.direction,
                        .advance_m = (ranges.size() % 2 == 0 ? 1 : -1) * (is_far ? 10 + far_m : 10),
                        .own_m2 = {square(12) + far_out_m2, square(48) + far_out_m2},
                        .shared_m2 = {},
                        .far_out_m2 = far_out_m2});
    }
    return integrity::scatter_of(ranges, integrity::best_fit(ranges, 0)).factors().pilots;
  };
  EXPECT_GT(pilots_factor(50), 3 * pilots_factor(0));
}

TEST(Blend, PositionsThatLieFarApartLowerTheConfidenceWhileEitherCouldBeWrong) {
  const auto confidence = [](double apart_m) {
    return blended({round_error(5), round_error(2, 2), {.plane_m = 60}, {apart_m, 0}, true}).confidence;
  };
  EXPECT_GT(confidence(5), 0.99);
  EXPECT_LT(confidence(35), 0.85);
}

TEST(Blend, WeighsEachPositionByTheErrorThatOnlyItHas) {
  const auto weight = [](double own_m, double geometry_m) {
    return best_pool_weight({round_error(own_m), round_error(1.5, geometry_m), {}, {3, 0}});
  };
  EXPECT_EQ(weight(8, 1), 1);
  EXPECT_EQ(weight(1, 5), 0);
  EXPECT_NEAR(weight(2.5, 2), 0.5, 0.05);
}

TEST(Blend, ALargeDifferenceIsTheGeometrysOnlyIfItsBoundAllowsForThat) {
  const auto weight = [](double geometry_bound_m) {
    return best_pool_weight(
        {round_error(3), round_error(1.5, 1), {.plane_m = geometry_bound_m}, {40, 0}, true});
  };
  EXPECT_EQ(weight(60), 0);
  EXPECT_EQ(weight(3), 1);
}

TEST(Blend, IsExpectedToErrLessThanEither) {
  const ErrorModel own = round_error(2.5);
  const ErrorModel pool = round_error(1.5, 2);
  const double radius_m = blended({own, pool, {}, {3, 0}}).radius95_m;
  EXPECT_LT(radius_m, expected_accuracy(own).radius95_m);
  EXPECT_LT(radius_m, expected_accuracy(pool).radius95_m);
}

}  // namespace
}  // namespace canopy::device
