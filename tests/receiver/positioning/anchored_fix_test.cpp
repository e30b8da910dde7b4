#include "positioning/anchored_fix.h"

#include <gtest/gtest.h>

#include "integrity/place.h"

namespace canopy::device {
namespace {

Vec3 place(double east_m, double north_m = 0) {
  const Vec3 origin = gnss::to_ecef({-33.9, 151.2, 10});
  return origin + integrity::from_east_north(origin, {east_m, north_m});
}

// The device stands at the origin, amid four anchors.
class AnchoredFix : public ::testing::Test {
 protected:
  AnchorFinding hold(double east_m, double bound_m) {
    fix_.position = gnss::to_geodetic(place(east_m));
    fix_.bound_h_m = fix_.bound_v_m = bound_m;
    fix_.sound_bound_h_m = fix_.sound_bound_v_m = 25;
    fix_.bound_h_hypothesis = "peers";
    fix_.confidence = 0.9;
    return hold_to_anchors(evidence_, fix_, true);
  }

  AnchorEvidence evidence_{
      {{place(20), 20}, {place(-20), 20}, {place(0, 20), 20}, {place(0, -20), 20}}, 0.1, 10};
  hal::Fix fix_;
};

TEST_F(AnchoredFix, TakesTheNarrowerOfTheTwoBounds) {
  const AnchorFinding finding = hold(3, 10'000);
  EXPECT_EQ(name_of(finding.state), "agree");
  EXPECT_NEAR(finding.level_m, 36, 2);
  EXPECT_EQ(fix_.bound_h_m, finding.level_m);
  EXPECT_EQ(fix_.sound_bound_h_m, 25);
  EXPECT_EQ(fix_.claims.regions.back().horizontal_m, finding.level_m);
  hold(3, 30);
  EXPECT_EQ(fix_.bound_h_m, 30);
  EXPECT_EQ(fix_.bound_h_hypothesis, "peers");
}

TEST_F(AnchoredFix, WidensABoundThatMayBeFalseUnseen) {
  evidence_.stands_alone = true;
  EXPECT_GT(hold(3, 30).level_m, 30);
  EXPECT_GT(fix_.bound_h_m, 30);
  EXPECT_EQ(fix_.confidence, 0.9);
}

TEST_F(AnchoredFix, DoesNotBelieveABoundThatOnlyOverlapsTheRegion) {
  EXPECT_EQ(name_of(hold(38, 30).state), "disagree");
  EXPECT_GT(fix_.bound_h_m, 38);
}

TEST_F(AnchoredFix, ShowsAMovedSignalAndGivesUpItsConfidence) {
  EXPECT_EQ(name_of(hold(400, 30).state), "signal_moved");
  EXPECT_GT(fix_.bound_h_m, 400);
  EXPECT_GT(fix_.sound_bound_h_m, 400);
  EXPECT_EQ(fix_.confidence, 0);
}

TEST_F(AnchoredFix, HoldsAFixHoweverFarItIsOff) {
  for (const double east_m : {10'100.0, 90'000.0}) {
    EXPECT_EQ(name_of(hold(east_m, 30).state), "signal_moved");
    EXPECT_GT(fix_.bound_h_m, east_m);
  }
}

TEST_F(AnchoredFix, IgnoresAnchorsThatShareNoPoint) {
  evidence_.discs[0].ecef = evidence_.discs[1].ecef = place(500);
  evidence_.stands_alone = true;
  EXPECT_EQ(name_of(hold(3, 10'000).state), "inconsistent");
  EXPECT_EQ(fix_.bound_h_m, 10'000);
  EXPECT_TRUE(fix_.claims.regions.empty());
}

}  // namespace
}  // namespace canopy::device
