#include "steering/clock_model.h"

#include <gtest/gtest.h>

#include "gnss/signal.h"

namespace canopy::device {
namespace {

// The tuner's offset after epochs in which the code was this far off, under harsh echoes.
double offset_hz_after(std::initializer_list<double> biases_m) {
  ClockModel model;
  Reference reference;
  for (const double bias_m : biases_m) {
    ++reference.epoch;
    model.correct({bias_m, 0, 1, 40}, true, reference);
  }
  return reference.carrier_offset_hz;
}

TEST(ClockModel, ASteadyDriftShowsTheTunerThoughEachSolutionIsVague) {
  EXPECT_NEAR(offset_hz_after({-33, -34, -36, -35, -37}), 35.5 / gnss::kWavelengthM, 1);
  EXPECT_EQ(offset_hz_after({-33, -34, -36, 20, -37}), 0);
}

TEST(ClockModel, ACrowdTakesUpADriftInStepsThatKeepItsGridsTogether) {
  constexpr double kTunerHz = 110;
  ClockModel model;
  Reference reference;
  for (; reference.epoch < 8; ++reference.epoch) {
    const double before_hz = reference.carrier_offset_hz;
    model.correct({(before_hz - kTunerHz) * gnss::kWavelengthM, 0, 1, 3, true}, true, reference);
    EXPECT_LT(std::abs(reference.carrier_offset_hz - before_hz), 25);
  }
  EXPECT_NEAR(reference.carrier_offset_hz, kTunerHz, 20);
}

}  // namespace
}  // namespace canopy::device
