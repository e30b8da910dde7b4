#include "relative_nav/layout/placement.h"

#include <gtest/gtest.h>

namespace canopy::relative_nav {
namespace {

struct Partner {
  Vec3 position_m;  // with the height that its barometer shows
  double excess_m = 0;
};

// This device is truly at `true_m`, shows a height of zero, and has ranged `repeats` times with each partner.
struct Star {
  Star(const Vec3& true_m, std::span<const Partner> partners, int repeats) {
    std::vector<Range> ranges;
    for (std::size_t i = 0; i < partners.size(); ++i) {
      const Vec3& at_m = partners[i].position_m;
      layout.places[i + 1] = {.placed = true, .position_m = at_m.head<2>()};
      const Range range{.to = static_cast<std::uint8_t>(i + 1),
                        .range_m = (at_m - true_m).norm() + partners[i].excess_m,
                        .height_m2 = square(at_m.z()),
                        .noise_m2 = 4,
                        .step_m = Vec2::Zero(),
                        .rise_m = at_m.z()};
      ranges.insert(ranges.end(), repeats, range);
    }
    graph = RangeGraph(std::move(ranges));
    layout.excess_m = 0;
  }

  double error_m(const Vec3& true_m) const {
    return (layout.places[kSelf].position_m - true_m.head<2>()).norm();
  }

  RangeGraph graph;
  Layout layout;
};

double level_m(const Ambiguity& ambiguity) {
  return ambiguity.distance_m + kSigmas * std::sqrt(ambiguity.variance_m2);
}

TEST(Locate, RepeatsOfABlockedPairDoNotRuleOutTheTruePlace) {
  // The first pair's excess makes the mirror image in the other three fit exactly.
  const Vec3 true_m(0, -80, 0);
  const std::array<Partner, 4> partners{{{{0, -26, 0}, 52}, {{-30, 0, 0}}, {{5, 0, 0}}, {{40, 0, 0}}}};
  for (const int repeats : {1, 14}) {
    Star star(true_m, partners, repeats);
    const Minima others = locate(kSelf, star.graph, star.layout);
    EXPECT_NEAR(star.error_m(true_m), 160, 2);
    EXPECT_GE(level_m(others.by_ranges), star.error_m(true_m)) << repeats;
  }
}

TEST(Locate, ASurroundedDeviceHasNoOtherPlace) {
  std::vector<Partner> partners(8);
  for (int i = 0; i < 8; ++i)
    partners[i] = {{50 * std::cos(0.8 * i), 50 * std::sin(0.8 * i), 0}, i == 2 ? 30.0 : 0};
  Star star(Vec3::Zero(), partners, 4);
  const Minima others = locate(kSelf, star.graph, star.layout);
  EXPECT_LT(star.error_m(Vec3::Zero()), 1);
  EXPECT_EQ(level_m(others.by_ranges) + level_m(others.biased_by_ranges), 0);
}

TEST(Locate, ADeviceFarBelowItsShownHeightMayBeUnderItsPeers) {
  const Vec3 true_m(20, 10, -250);
  const std::array<Partner, 5> partners{
      {{{0, 0, 0}}, {{25, 5, 15}}, {{-10, 30, 5}}, {{30, -25, 30}}, {{-20, -15, 0}}}};
  Star star(true_m, partners, 4);
  const Minima others = locate(kSelf, star.graph, star.layout);
  EXPECT_GT(star.error_m(true_m), 200);
  EXPECT_GE(level_m(others.biased_by_ranges), star.error_m(true_m) - kSamePlaceM);
}

}  // namespace
}  // namespace canopy::relative_nav
