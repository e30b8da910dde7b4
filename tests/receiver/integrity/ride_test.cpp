#include "integrity/ride.h"

#include <gtest/gtest.h>

#include <random>

#include "gnss/signal.h"
#include "integrity/protection_level.h"

namespace canopy::integrity {
namespace {

struct Ride {
  double speed_m_s = 0;
  double from_s = 0;
  double to_s = 1;

  double way_m() const { return speed_m_s * (to_s - from_s); }
};

// A window of 10 GPS satellites and 17 pilots, all over the sky. The ride goes east.
std::vector<Prompts> window_of(double power, const Ride& ride, std::mt19937_64& random) {
  constexpr int kSteps = 50;  // in a block
  std::normal_distribution<double> noise(0, std::sqrt(0.5));
  std::uniform_real_distribution<double> unit;
  std::vector<Prompts> satellites(27);
  for (int index = 0; Prompts & satellite : satellites) {
    const double azimuth = 2.4 * index;
    satellite.direction = std::sqrt(1 - square(unit(random))) * Vec2(std::sin(azimuth), std::cos(azimuth));
    satellite.is_coherent = index++ >= 10;
    satellite.usual = satellite.highest = std::max(satellite.is_coherent ? power / 2 : power, 0.04);
    const double amplitude = std::sqrt(satellite.is_coherent ? power / 2 : power);
    for (int b = 0; b < gnss::kBitsPerSecond; ++b) {
      std::complex<double> value(noise(random), noise(random));
      for (int step = 0; step < kSteps; ++step) {
        const double time_s = (b + (step + 0.5) / kSteps) * gnss::kBitS;
        const double way_m = ride.speed_m_s * (std::clamp(time_s, ride.from_s, ride.to_s) - ride.from_s);
        value +=
            std::polar(amplitude / kSteps, 2 * kPi * way_m * satellite.direction.x() / gnss::kWavelengthM);
      }
      satellite.values.emplace_back(value);
    }
  }
  return satellites;
}

TEST(OwnRide, ReachesAsFarAsEveryRideThatStartsOrStopsInTheWindow) {
  std::mt19937_64 random(1);
  for (const double power : {0.3, 1.0, 30.0, 600.0}) {
    for (const double speed_m_s : {15.0, 22.0, 40.0, 70.0, 100.0}) {
      for (const auto& [from_s, to_s] :
           {std::pair(0.0, 1.0), {0.41, 1}, {0.73, 1}, {0.87, 1}, {0.3, 0.7}, {0.65, 0.9}}) {
        const Ride ride{speed_m_s, from_s, to_s};
        EXPECT_GE(own_ride(window_of(power, ride, random), 0).reach_m, ride.way_m() - 1e-9)
            << power << " at " << speed_m_s << " m/s from " << from_s << " to " << to_s;
      }
    }
  }
}

TEST(OwnRide, AVehicleThatTurnsBackChangesItsVelocityByTwiceItsSpeed) {
  std::mt19937_64 random(1);
  for (const double from_s : {0.0, 0.41, 0.73}) {
    const Ride back{200, from_s, 1};
    EXPECT_GE(own_ride(window_of(30, back, random), 0, {-100, 0}).reach_m, back.way_m()) << from_s;
  }
}

TEST(OwnRide, ASteadySignalLeavesLittleOpen) {
  std::mt19937_64 random(1);
  const OwnRide ride = own_ride(window_of(1, {}, random), 0);
  EXPECT_LE(ride.older.speed_m_s, 40);
  EXPECT_LT(ride.reach_m, 15);
}

TEST(OwnRide, LostSamplesLeaveTheirTimeOpen) {
  std::mt19937_64 random(1);
  std::vector<Prompts> satellites = window_of(30, {}, random);
  for (Prompts& satellite : satellites) std::fill_n(satellite.values.begin() + 20, 15, std::nullopt);
  EXPECT_GE(own_ride(satellites, 0).reach_m, 30);
}

TEST(OwnRide, NoiseDatesNothing) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 300; ++trial)
    EXPECT_EQ(own_ride(window_of(0, {}, random), 0).older.if_tuned_m_s, 100);
}

TEST(OwnRide, StrongSatellitesAcrossTheWayDoNotHideAnOlderRide) {
  std::mt19937_64 random(1);
  const OwnRide ride = own_ride(window_of(600, {100}, random), 0);
  EXPECT_EQ(ride.older.if_tuned_m_s, 100);
  EXPECT_EQ(ride.reach_m, 100);
}

// The reference has the wrong velocity and the wrong clock rate, which cancel for a few satellites. The
// device has never seen the others.
TEST(OwnRide, SatellitesThatCloseAtOneSpeedDoNotHideAnOlderRide) {
  for (const double closing : {-0.6, -0.3, 0.45}) {
    std::mt19937_64 random(1);
    std::vector<Prompts> satellites = window_of(0, {}, random);
    for (const double north : {-0.7, -0.2, 0.3, 0.7}) {
      Prompts& satellite = satellites.emplace_back(window_of(150, {}, random).front());
      satellite.direction = {closing, north};
    }
    const OwnRide ride = own_ride(satellites, 0);
    EXPECT_EQ(ride.older.speed_m_s, 100) << closing;
  }
}

// The ride leaves a tenth of the power from its start on.
double pool_reach_m(std::span<const Span> grids, double start_s) {
  double before = 0;
  for (const Span& grid : grids)
    before += grid.share * std::clamp((start_s - grid.from_s) / (grid.to_s - grid.from_s), 0.0, 1.0);
  return pool_ride_m(std::vector<Power>(25, {0.1 + 0.9 * before, 1, 0.02}), 1, grids);
}

TEST(PoolRide, IsNeverDatedLaterThanItStartedWhateverTheGridsSpan) {
  for (const auto& [one, other] : {std::pair(Span{0.025, 0, 0.84}, Span{0.025, 0, 0.84}),
                                   {{0.025, 0, 0.2}, {0.025, 0, 0.8}},
                                   {{0.025, 0.46, 0.86}, {0.025, 0.46, 0.86}}}) {
    std::vector<Span> grids(20, one);
    grids.resize(40, other);
    for (int ms = 0; ms <= 860; ms += 10) {
      const double start_s = ms * 1e-3;
      EXPECT_GE(pool_reach_m(grids, start_s), 100 * (1 - start_s)) << ms;
    }
    EXPECT_LT(pool_reach_m(grids, 0.86), 100 * (1 - other.to_s) + 7);
  }
}

// A fade has ended, so the usual power is there although a ride has taken the last third, or the middle one.
TEST(PoolRide, AWindowThatIsNotSteadyShowsNothing) {
  const auto reach_m = [](double first_change, double second_change) {
    return pool_ride_m(std::vector<Power>(25, {1, 1, 0.02}), 1,
                       std::vector<Span>(40, {0.025, 0, 0.84, {first_change, second_change}}));
  };
  EXPECT_EQ(reach_m(0, -1), 100);
  EXPECT_EQ(reach_m(-1, 1), 100);
  EXPECT_LT(reach_m(0.2, -0.2), 25);
}

TEST(PoolRide, SidelobesBesideOneStrongSatelliteDoNotHideAnOlderRide) {
  std::vector<Vec2> directions{Vec2::Zero()};
  for (int s = 0; s < 8; ++s) directions.emplace_back(0.8 * std::cos(2.4 * s), 0.8 * std::sin(2.4 * s));
  std::vector<Power> powers(directions.size(), {2, 2, 0.1});
  EXPECT_LE(older_pool_ride_m_s(powers, directions), 40);
  powers.front() = {900, 900, 0.1};
  EXPECT_EQ(older_pool_ride_m_s(powers, directions), 100);
}

TEST(PoolRide, AFirstWindowsPowerShowsNothing) { EXPECT_EQ(PowerMonitor().usual(), kUnbounded); }

}  // namespace
}  // namespace canopy::integrity
