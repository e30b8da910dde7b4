#include "support.h"

namespace canopy::world {
namespace {

double allan_deviation(double tau_s) {
  Moments steps;
  for (int seed = 0; seed < 40; ++seed) {
    const Oscillator oscillator(Key(seed), {{-2, 2}, {0, 0}}, 0, 0);
    for (int k = 0; k < 200; ++k) {
      const double t = k * tau_s;
      steps.add(oscillator.bias_s(t + 2 * tau_s) - 2 * oscillator.bias_s(t + tau_s) + oscillator.bias_s(t));
    }
  }
  return steps.rms() / (std::numbers::sqrt2 * tau_s);
}

TEST(Oscillator, AllanDeviationIsFlatAtItsStatedLevel) {
  EXPECT_NEAR(allan_deviation(1) / kAllanDeviation, 1, 0.03);
  for (const double tau_s : {0.2, 0.5, 3.0, 10.0, 50.0}) {
    EXPECT_NEAR(allan_deviation(tau_s) / kAllanDeviation, 1, 0.15) << tau_s;
  }
}

TEST(Oscillator, TimesConvertBothWaysFarBelowANanosecond) {
  const Oscillator oscillator(Key(3), {}, 0, kMaxDurationS, {{500, 0.4e-6, 0.05e-6}, {900, -1e-3, -1e-6}});
  for (int k = 0; k < 2000; ++k) {
    const double time_s = -5 + k * 43.1;
    const double reading_ns = (time_s + oscillator.bias_s(time_s)) * 1e9;
    const LocalNs local = oscillator.local_ns(time_s);
    const double rest_ns = reading_ns - static_cast<double>(local - oscillator.origin_ns());
    ASSERT_LE(std::abs(rest_ns), 0.5);
    ASSERT_NEAR(oscillator.true_s(local, rest_ns), time_s, 5e-11);
  }
}

TEST(Oscillator, FrequencyIsTheSlopeOfTheBiasAndRampsAreRedrawn) {
  const Oscillator oscillator(Key(4), {}, 0, 3000);
  EXPECT_LE(std::abs(oscillator.frequency_error(0)), 2.01e-6);
  Moments ramps;
  for (int k = 0; k < 300; ++k) {
    const double t = k * 10.0;
    EXPECT_NEAR((oscillator.bias_s(t + 1e-3) - oscillator.bias_s(t - 1e-3)) / 2e-3,
                oscillator.frequency_error(t), 1e-11);
    ramps.add((oscillator.frequency_error(t + 10) - oscillator.frequency_error(t)) / 10);
  }
  EXPECT_NEAR(ramps.sigma(), 2e-9 / std::numbers::sqrt3, 0.35e-9);
}

TEST(Oscillator, AJumpStaysAndChangesNothingBefore) {
  const World plain(steady(1));
  const World jumped(steady(1, event("clock_jump", "for_s = 1\njump_us = 3\njump_ppm = 0.5")));
  const Oscillator& oscillator = jumped.device(1).oscillator();
  const auto gain_s = [&](double t) { return oscillator.bias_s(t) - plain.device(1).oscillator().bias_s(t); };
  EXPECT_NEAR(gain_s(59.9), 0, 1e-15);
  EXPECT_NEAR(gain_s(100), 3e-6 + 40 * 0.5e-6, 1e-15);
  EXPECT_EQ(oscillator.true_s(oscillator.local_ns(60) - 1500), 60);
}

TEST(Random, DrawsHaveTheirDistributions) {
  Random random(Key(1));
  Moments uniform;
  Moments normal;
  Moments exponential;
  Moments wandering;
  for (int k = 0; k < 40000; ++k) {
    uniform.add(random.uniform());
    normal.add(random.normal());
    exponential.add(random.exponential(4));
    wandering.add(wander(Key(2), k * 7.3, 10));
  }
  EXPECT_NEAR(uniform.mean(), 0.5, 0.01);
  EXPECT_NEAR(normal.mean(), 0, 0.02);
  EXPECT_NEAR(normal.sigma(), 1, 0.02);
  EXPECT_NEAR(exponential.mean(), 4, 0.1);
  EXPECT_NEAR(wandering.rms(), 1, 0.02);
  EXPECT_NE(Key(1).with(2).with(3).bits(), Key(1).with(3).with(2).bits());
}

}  // namespace
}  // namespace canopy::world
