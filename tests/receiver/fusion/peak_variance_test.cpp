#include "fusion/peak_variance.h"

#include <gtest/gtest.h>

namespace canopy::device {
namespace {

// A lone device's image of a GPS satellite. Its power is split evenly between two paths, `apart_m` apart.
JointImage image_of(double expected_power, double apart_m) {
  JointImage image;
  const Shape& shape = *image.shape;
  const auto path = [&](double advance_m) { return Taps(shape.shifted(shape.peak(), advance_m)); };
  image.taps = (path(apart_m / 2) + path(-apart_m / 2)) * static_cast<float>(expected_power / 2);
  image.power = shape.value_weights(0).dot(image.taps);
  image.expected_power = expected_power;
  image.noise_sigma = 0.14;
  image.readable = true;
  return image;
}

constexpr double kApartM = 200;

TEST(CommonSecondPeak, AnEchoOnTheStrongestSatelliteIsNoStepOfTheOscillator) {
  std::vector<JointImage> images(8, image_of(12, 0));
  images.push_back(image_of(180, kApartM));
  EXPECT_EQ(common_second_peak_m2(images), 0);
}

TEST(CommonSecondPeak, AStepShowsThoughAnEchoSharpensTheStrongestSatellite) {
  std::vector<JointImage> images(8, image_of(12, kApartM));
  images.push_back(image_of(180, 0));
  EXPECT_GT(common_second_peak_m2(images), square(kApartM / 4));
}

}  // namespace
}  // namespace canopy::device
