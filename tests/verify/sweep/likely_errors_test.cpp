#include "sweep/likely_errors.h"

#include <gtest/gtest.h>

namespace canopy::sweep {
namespace {

// Of 100 fixes, the first `wrong` err by 20 m and the rest by 1 m.
std::uint64_t breaches(int wrong, double radius95_m, double confidence) {
  SecondsByDevice devices;
  for (Epoch epoch = 0; epoch < 100; ++epoch) {
    check::Second& second = devices[1][epoch];
    second.fix = second.covered = true;
    second.error_h_m = epoch < wrong ? 20 : 1;
    second.radius95_m = radius95_m;
    second.confidence = confidence;
  }
  check::Tally tally;
  check_likely_errors({}, devices, tally);
  return tally.breaches();
}

TEST(LikelyErrors, AScenarioFailsIfMostOfItsFixesAreFarTooSure) {
  EXPECT_EQ(breaches(60, 9, 0.9), 1);
  EXPECT_EQ(breaches(60, 11, 0.995), 1);
  EXPECT_EQ(breaches(60, 11, 0.9), 0);
  EXPECT_EQ(breaches(40, 9, 0.995), 0);
}

}  // namespace
}  // namespace canopy::sweep
