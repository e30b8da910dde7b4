#include "positioning/fellow_rider.h"

#include <gtest/gtest.h>

#include "support/cluster.h"

namespace canopy::device {
namespace {

// A strong pool rides east, and the layout has a faint device ride with it. That device is `behind_m_s`
// slower.
hal::Fix fix_beside_a_train(double behind_m_s, unsigned seed) {
  Cluster cluster(seed, some_sky(12));
  cluster.add(1);
  Contribution own = *cluster.all().front();
  for (std::size_t s = 0; s < cluster.sky.size(); ++s) {
    const double angle =
        -2 * kPi * kHalfBlockS * behind_m_s * cluster.sky[s].direction.x() / gnss::kWavelengthM;
    own.slices[s].turn *= std::polar(1.0F, static_cast<float>(angle));
  }
  cluster.add_scattered(5, 30);
  const Sums sums = cluster.sums(cluster.all());
  if (!sums.pool) return {};
  Setting setting = cluster.setting();
  setting.velocity_m_s = {9, 0};
  setting.travel_m.head<2>() = setting.velocity_m_s * kMiddleToFixS;
  setting.geometries[0].peers_ride_m = 30;
  setting.fellow_rider_log_odds = fellow_rider_log_odds(own, *sums.pool, cluster.sky);
  return make_fix(setting, sums).fix;
}

TEST(FellowRider, StatesThePoolsVelocityAndConfidenceOnlyIfItsOwnCarriersAgree) {
  for (unsigned seed = 0; seed < 10; ++seed) {
    const hal::Fix on_board = fix_beside_a_train(0, seed);
    EXPECT_TRUE(on_board.has_horizontal_velocity()) << seed;
    EXPECT_GT(on_board.confidence, 0.9) << seed;
    const hal::Fix left_behind = fix_beside_a_train(9, seed);
    EXPECT_FALSE(left_behind.has_horizontal_velocity()) << seed;
    EXPECT_LT(left_behind.confidence, 0.5) << seed;
  }
}

// The pool rides east at 9 m/s, and so does the layout's own device.
double worst_doppler_error_hz(double own_m_s, unsigned seed) {
  Cluster cluster(seed, some_sky(12));
  cluster.add(2);
  Contribution own = *cluster.all().front();
  for (std::size_t s = 0; s < cluster.sky.size(); ++s) {
    const double hz = (own_m_s - 9) * cluster.sky[s].direction.x() / gnss::kWavelengthM;
    own.slices[s].turn *= std::polar(1.0F, static_cast<float>(2 * kPi * kHalfBlockS * hz));
  }
  cluster.add_scattered(20, 30);
  std::vector<const Contribution*> grids = cluster.all();
  grids.front() = &own;
  Setting setting = cluster.setting();
  setting.self = own.id.device;
  setting.velocity_m_s = {9, 0};
  setting.travel_m.head<2>() = setting.velocity_m_s * kMiddleToFixS;
  setting.fellow_rider_log_odds = 0;
  const hal::Fix fix = make_fix(setting, cluster.sums(grids)).fix;
  double worst_hz = fix.satellites.empty() ? INFINITY : 0;
  for (const hal::SatelliteReading& reading : fix.satellites) {
    const Satellite& satellite = *std::ranges::find(cluster.sky, reading.id(), &Satellite::id);
    const double true_hz = (own_m_s * satellite.direction.x() - satellite.rate_m_s) / gnss::kWavelengthM;
    worst_hz = std::max(worst_hz, std::abs(reading.doppler_hz - true_hz));
  }
  return worst_hz;
}

TEST(FellowRider, StatesItsOwnDopplerShiftsOnBoardAndOnThePlatform) {
  for (unsigned seed = 0; seed < 10; ++seed) {
    EXPECT_LT(worst_doppler_error_hz(9, seed), 8) << seed;
    EXPECT_LT(worst_doppler_error_hz(0, seed), 8) << seed;
  }
}

TEST(FellowRider, ThatHasPartedFromAStartingTrainTakesTheGroundUnlessItsSignalHasFaded) {
  Cluster cluster(1, some_sky(12));
  cluster.add_scattered(8, 30);
  const Sum pool = cluster.sums(cluster.all()).pool.value_or(Sum{});
  Contribution own = *cluster.all().front();
  const auto takes_ground = [&](double pools_m_s, bool has_parted) {
    return likelier_velocity_m_s(own, pool, cluster.sky, {pools_m_s, 0}, has_parted) == Vec2::Zero();
  };
  EXPECT_TRUE(takes_ground(5, true));
  EXPECT_FALSE(takes_ground(5, false));
  EXPECT_FALSE(takes_ground(20, true));
  for (ShiftedSlice& slice : own.slices) slice.turn = 0;
  EXPECT_FALSE(takes_ground(5, true));
}

// Its levels still expect the signal from before the fade.
TEST(FellowRider, ThatHasLostItsSignalDoesNotTakeNoiseForTheGround) {
  Cluster cluster(1, some_sky(12));
  cluster.add_scattered(8, 30);
  const Sum pool = cluster.sums(cluster.all()).pool.value_or(Sum{});
  Contribution own = *cluster.all().front();
  std::mt19937 random(1);
  std::normal_distribution<float> noise(0, 0.1F);
  int mistaken = 0;
  for (int window = 0; window < 1000; ++window) {
    for (ShiftedSlice& slice : own.slices) {
      slice.level = 0.3F;
      slice.turn_variance = 0.01F;
      slice.turn.real(noise(random));
      slice.turn.imag(noise(random));
    }
    mistaken += likelier_velocity_m_s(own, pool, cluster.sky, {20, 0}) ? 1 : 0;
  }
  EXPECT_EQ(mistaken, 0);
}

}  // namespace
}  // namespace canopy::device
