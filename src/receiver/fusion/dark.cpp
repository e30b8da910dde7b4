#include "fusion/dark.h"

#include "base/statistics.h"

namespace canopy::device {
namespace {

// A hidden satellite's level falls to its floor, which is 0.3 of a typical one's.
constexpr double kDarkShare = 0.5;

}  // namespace

// Pilots are weaker, so each kind is held against its own. Walls may hide most of them.
Darkness dark_in(std::span<const JointImage> images) {
  Darkness dark;
  for (const bool pilots : {false, true}) {
    const auto counts = [&](const JointImage& image) {
      return image.expected_power > 0 && image.shape->has_side_peaks() == pilots;
    };
    std::vector<double> powers;
    for (const JointImage& image : images) {
      if (counts(image)) powers.push_back(image.expected_power);
    }
    const double typical = powers.empty() ? 0 : ranked(powers, powers.size() * 3 / 4);
    for (std::size_t s = 0; s < images.size(); ++s) {
      if (counts(images[s]) && images[s].expected_power < kDarkShare * typical) dark.set(s);
    }
  }
  return dark;
}

}  // namespace canopy::device
