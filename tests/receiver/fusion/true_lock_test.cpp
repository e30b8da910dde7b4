#include "fusion/true_lock.h"

#include <gtest/gtest.h>

#include "fusion/position.h"
#include "support/cluster.h"

namespace canopy::device {
namespace {

// The share of a lone device's epochs with less than this doubt of the lock. Its ranges are as noisy as at 15
// to 20 dB-Hz. Under a false lock each peak lies anywhere in its image.
double share_passed(bool is_true, int trials, double most_doubt) {
  std::mt19937_64 random(1);
  Sky sky = some_sky(21);
  for (std::size_t s = 0; s < sky.size(); ++s) sky[s].id.system = gnss::kSystems[s % gnss::kSystems.size()];
  int passed = 0;
  for (int trial = 0; trial < trials; ++trial) {
    std::vector<JointImage> images(sky.size());
    RangeRows rows;
    for (std::size_t s = 0; s < sky.size(); ++s) {
      JointImage& image = images[s];
      const bool is_pilot = gnss::signal_of(sky[s].id).has_pilot();
      image.shape = &shape_of(sky[s].id.system, hal::Band::kWide);
      const double sigma_m = (is_pilot ? 6 : 12) * std::pow(4, std::uniform_real_distribution<>()(random));
      const double reach_m = image.shape->readable_reach_m();
      image.advance_m = is_true ? std::normal_distribution<>(0, sigma_m)(random)
                                : std::uniform_real_distribution<>(-reach_m, reach_m)(random);
      image.advance_m2 = {square(sigma_m), square(sigma_m)};
      rows.ranges.push_back(range_of(sky[s], image, venue_limits(sky)));
      rows.satellites.push_back(s);
    }
    passed += side_peak_doubt(sky, images, rows, integrity::best_fit(rows.ranges, 0)) < most_doubt ? 1 : 0;
  }
  return static_cast<double>(passed) / trials;
}

TEST(TrueLock, PeaksThatLieAnywhereInTheirImagesDoNotPass) { EXPECT_EQ(share_passed(false, 20'000, 0.5), 0); }

TEST(TrueLock, AFewNoisyRangesDoNotHideTheAgreementOfTheSharpOnes) {
  EXPECT_GT(share_passed(true, 1000, 1e-9), 0.95);
}

}  // namespace
}  // namespace canopy::device
