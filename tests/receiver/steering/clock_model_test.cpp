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

}  // namespace
}  // namespace canopy::device
