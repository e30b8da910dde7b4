#include "relative_nav/layout/placement.h"

#include <gtest/gtest.h>

#include "relative_nav/layout/paths.h"
#include "support/expected_failure.h"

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

// The layout still has this device at its origin, and two partners in a line beside it.
bool seems_to_have_stayed(const Vec3& true_m) {
  const std::array partners{Partner{{-10, 35, 0}}, Partner{{10, 35, 0}}};
  Star star(true_m, partners, 1);
  star.layout.places[kSelf].placed = true;
  const BySlot<int> parties = parties_of(star.graph, star.layout);
  return parties[kSelf] == parties[1];
}

TEST(Parties, ARiderWhoseNewRangesMissHasItsOwn) {
  EXPECT_TRUE(seems_to_have_stayed({0, 0, 0}));
  EXPECT_FALSE(seems_to_have_stayed({0, -70, 0}));
}

TEST(Parties, OpenSoHasOneThatRodeToWhereItsNewRangesFitAgain) {
  testing::expect_failure("seems_to_have_stayed", [] { EXPECT_FALSE(seems_to_have_stayed({0, 70, 0})); });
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

// Six partners stand around this device, and claim to be 60 m further north. Four others stand truly near.
TEST(DisputedPlace, CountsOnlyIfThoseWhoHoldTheDeviceCanAllBeWrong) {
  std::vector<Partner> partners(10);
  for (int i = 0; i < 10; ++i) partners[i] = {{15 * std::cos(1.7 * i), 15 * std::sin(1.7 * i), 0}};
  Star star(Vec3::Zero(), partners, 2);
  star.layout.places[kSelf].placed = true;
  for (int slot = kSelf; slot <= 6; ++slot) star.layout.places[slot].position_m.y() += 60;
  const auto level_with_m = [&](int wrong) {
    return level_m(PlaceSearch(kSelf, star.graph, star.layout, {})
                       .place_if_disputes_hold(star.layout.places[kSelf], wrong, Radio::kSound));
  };
  EXPECT_NEAR(level_with_m(6), 60, 1);
  for (int slot = kSelf; slot <= 6; ++slot) star.layout.places[slot].position_m.y() -= 60;
  EXPECT_EQ(level_with_m(6), 0);
  // One partner that claims to be elsewhere moves nobody.
  star.layout.places[1].position_m *= 5;
  EXPECT_EQ(level_with_m(2), 0);
}

TEST(DisputedPlace, LongRangesDoNotRuleItOutIfTheRadioIsInQuestion) {
  // All partners lie to the north, and all ranges but one are 80 m too long.
  std::vector<Partner> partners(16);
  for (int i = 0; i < 16; ++i) partners[i] = {{10 * std::sin(1.7 * i), 50.0 + 4 * i, 0}, i == 0 ? 0.0 : 80};
  Star star(Vec3::Zero(), partners, 2);
  const Place outside{.placed = true, .position_m = {0, -80}};
  PlaceSearch search(kSelf, star.graph, star.layout, {});
  EXPECT_EQ(level_m(search.place_if_disputes_hold(outside, 2, Radio::kSound)), 0);
  EXPECT_NEAR(level_m(search.place_if_disputes_hold(outside, 2, Radio::kInQuestion)), 80, 1);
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
