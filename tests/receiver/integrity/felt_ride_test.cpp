#include "integrity/felt_ride.h"

#include <gtest/gtest.h>

#include "integrity/protection_level.h"

namespace canopy::integrity {
namespace {

using Samples = std::vector<hal::AccelerationSample>;

// The window is the second second. Reading k ends at 0.1 k + 0.03 s, so readings 10 to 20 cover the window.
Samples at_rest() {
  Samples samples(22);
  for (LocalNs at = 30 * kNsPerMs; hal::AccelerationSample & sample : samples) {
    sample.at = at;
    at += sample.span;
  }
  return samples;
}

double reach_m(const Samples& samples, double early_s = 0, const Vec2& velocity_m_s = Vec2::Zero()) {
  Accelerometer accelerometer;
  accelerometer.add(samples);
  return accelerometer.felt(kNsPerSecond, early_s).reach_m(velocity_m_s);
}

TEST(FeltRide, AtRestItLeavesWhatTheTiltCanHide) {
  EXPECT_GT(reach_m(at_rest()), 6 * 9.81 * std::sin(4 * kRadPerDeg));
  EXPECT_LT(reach_m(at_rest()), 6);
  EXPECT_EQ(reach_m({}), kUnbounded);
}

TEST(FeltRide, AReadingBeyondTheScaleIsAJoltForTheRestOfTheWindow) {
  for (const auto& [reading_m_s2, jolt_m] : {std::pair(2.0, 0.0), {2 * 9.81, 32.0}}) {
    Samples samples = at_rest();
    samples[17].east_m_s2 = reading_m_s2;
    Accelerometer accelerometer;
    accelerometer.add(samples);
    EXPECT_NEAR(accelerometer.felt(kNsPerSecond, 0).jolt_m, jolt_m, 0.1);
  }
}

TEST(FeltRide, AStartAndAStopDoNotCancel) {
  Samples samples = at_rest();
  for (const int k : {11, 12, 13}) samples[k].north_m_s2 = 15;
  for (const int k : {17, 18, 19}) samples[k].north_m_s2 = -15;
  EXPECT_GT(reach_m(samples), reach_m(at_rest()) + 4.5);
}

TEST(FeltRide, TheFastestRideMayStartInAnyReadingThatIsLostOrUnusable) {
  using Damage = void (*)(Samples&, int);
  const Damage damages[] = {[](Samples& all, int k) { all.erase(all.begin() + k); },
                            [](Samples& all, int k) { all.resize(k); },
                            [](Samples& all, int k) { all[k].east_m_s2 = -2 * 9.81; },
                            [](Samples& all, int k) { all[k].north_m_s2 = NAN; },
                            [](Samples& all, int k) { all[k].span /= 10; },
                            [](Samples& all, int k) { all[k].span = kNsPerSecond; }};
  for (const Damage damage : damages) {
    for (int k = 10; k <= 20; ++k) {
      Samples samples = at_rest();
      damage(samples, k);
      const double open_s = std::min(2 - (0.1 * (k - 1) + 0.03), 1.0);
      EXPECT_GE(reach_m(samples), 100 * open_s) << k;
      EXPECT_GE(reach_m(samples, 0, {100, 0}), 200 * open_s) << k;
    }
  }
}

TEST(FeltRide, WhatCameBeforeTheWindowCountsOnlyIfItMayBeMisdated) {
  Samples samples = at_rest();
  samples[9].east_m_s2 = 150;
  EXPECT_EQ(reach_m(samples), reach_m(at_rest()));
  EXPECT_EQ(reach_m(samples, 0.1), kUnbounded);
}

TEST(FeltRide, NoReadingFromBeforeAStepBackOfTheOscillatorCounts) {
  Samples samples = at_rest();
  for (hal::AccelerationSample& sample : std::span(samples).subspan(15)) sample.at -= 60 * kNsPerMs;
  EXPECT_EQ(reach_m(samples), kUnbounded);
}

}  // namespace
}  // namespace canopy::integrity
