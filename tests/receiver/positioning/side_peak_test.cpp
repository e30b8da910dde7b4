#include <gtest/gtest.h>

#include "fusion/accuracy.h"

namespace canopy::device {
namespace {

// Eight satellites of each system with clear peaks at the reference, but for `astray` pilots whose peaks are
// at the ends of their images.
Bounds bounds_with(std::size_t astray) {
  constexpr int kEach = 8;
  Sky sky;
  std::vector<JointImage> images;
  for (const gnss::System system : gnss::kSystems) {
    for (int prn = 1; prn <= kEach; ++prn) {
      const double azimuth = 2.4 * static_cast<double>(sky.size());
      const double elevation = 0.15 + 0.17 * prn;
      Satellite& satellite = sky.emplace_back();
      satellite.id = {system, prn};
      satellite.direction = {std::sin(azimuth) * std::cos(elevation), std::cos(azimuth) * std::cos(elevation),
                             std::sin(elevation)};
      JointImage& image = images.emplace_back();
      image.deflection = 30;
      image.readable = true;
      image.advance_m2 = {9, 16};
      image.doppler_hz2 = 1;
    }
  }
  for (JointImage& image : std::span(images).last(astray)) {
    image.readable = false;
    image.advance_m = 117;
  }
  return bound_error(solve_position(sky, images, {}).value_or(Solution{}));
}

TEST(SidePeaks, TwoPilotsAstrayAreOnlyReflections) { EXPECT_LT(bounds_with(2).horizontal_m, 60); }

TEST(SidePeaks, AThirdLeavesTheBoundToGps) {
  EXPECT_GT(bounds_with(3).horizontal_m, 2 * bounds_with(2).horizontal_m);
}

}  // namespace
}  // namespace canopy::device
