#include "fusion/dark.h"

#include "base/statistics.h"

namespace canopy::device {
namespace {

// A hidden satellite's level falls to its floor, which is 0.3 of a typical one's.
constexpr double kDarkShare = 0.5;

struct Level {
  double power = 0;  // zero without a usable slice
  bool is_pilot = false;
};

// Pilots are weaker, so each kind is held against its own. Walls may hide most of them.
Darkness dark_among(std::span<const Level> levels) {
  Darkness dark;
  for (const bool pilots : {false, true}) {
    const auto counts = [&](const Level& level) { return level.power > 0 && level.is_pilot == pilots; };
    std::vector<double> powers;
    for (const Level& level : levels) {
      if (counts(level)) powers.push_back(level.power);
    }
    const double typical = powers.empty() ? 0 : ranked(powers, powers.size() * 3 / 4);
    for (std::size_t s = 0; s < levels.size(); ++s) {
      if (counts(levels[s]) && levels[s].power < kDarkShare * typical) dark.set(s);
    }
  }
  return dark;
}

}  // namespace

Darkness dark_in(std::span<const JointImage> images) {
  std::array<Level, kMaxSatellites> levels;
  std::ranges::transform(images, levels.begin(), [](const JointImage& image) {
    return Level{image.expected_power, image.shape->has_side_peaks()};
  });
  return dark_among(levels);
}

Darkness dark_in(const Contribution& contribution) {
  std::array<Level, kMaxSatellites> levels;
  std::ranges::transform(contribution.slices, levels.begin(), [](const ShiftedSlice& slice) {
    return slice.usable ? Level{slice.level, slice.shape->has_side_peaks()} : Level{};
  });
  return dark_among(levels);
}

}  // namespace canopy::device
