#include "relative_nav/bound/site.h"

#include <gtest/gtest.h>

namespace canopy::relative_nav {
namespace {

// Device 1 at the origin, with peers 100 m east and north of it. The ranges alone allow an error of 60 m.
class SurveyedSite : public ::testing::Test {
 protected:
  SurveyedSite() { by_ranges_.ambiguity_m = by_ranges_.ride_m = 60; }

  GeometryError narrowed(const Faults& faults = {}) const {
    return narrow_by_site(by_ranges_, site_, 1, shares_, faults, [&](DeviceId peer) {
      Relative relative;
      relative.offset_m = ranged_m_.at(peer);
      return relative;
    });
  }

  std::map<DeviceId, Vec3> ranged_m_{{1, {0, 0, 0}}, {2, {100, 0, 0}}, {3, {0, 100, 0}}};
  hal::Site site_{ranged_m_, 1, 3};
  std::vector<Share> shares_{{1, 0.2}, {2, 0.4}, {3, 0.4}};
  GeometryError by_ranges_;
};

TEST_F(SurveyedSite, LayoutThatAgreesIsBoundedByTheSurveysOwnLimits) {
  const double each_m = 2 + 100 * 3 * kRadPerDeg;
  EXPECT_NEAR(narrowed().ambiguity_m, 0.8 * each_m, 1e-9);
  EXPECT_NEAR(narrowed({.own_signal = true}).ambiguity_m, each_m, 1e-9);
  EXPECT_NEAR(narrowed().ride_m, 0.8 * each_m, 1e-9);
}

TEST_F(SurveyedSite, MisplacedPeerCountsInFullOnceTheOthersMayBeLeftOut) {
  ranged_m_[2].y() = 30;
  EXPECT_GT(narrowed().ambiguity_m, 0.4 * 30);
  EXPECT_LT(narrowed().ambiguity_m, 30);
  EXPECT_GT(narrowed({.peers = 1, .own_signal = true}).ambiguity_m, 30);
}

TEST_F(SurveyedSite, AHeightThatIsInDoubtWidensOnlyAPoolsBound) {
  const double sure_m = narrowed().vertical_bias_m;
  site_.height_doubts_m[1] = 70;
  EXPECT_EQ(narrowed().vertical_bias_m, sure_m + 70);
  shares_ = {{1, 1}};
  EXPECT_EQ(narrowed().vertical_bias_m, 0);
}

TEST_F(SurveyedSite, MirroredSurveyOrAnUnsurveyedPeerChangesNothing) {
  std::swap(site_.offsets_m[2], site_.offsets_m[3]);
  EXPECT_EQ(narrowed().ambiguity_m, 60);
  site_.offsets_m = ranged_m_;
  site_.offsets_m.erase(3);
  EXPECT_EQ(narrowed().ambiguity_m, 60);
}

}  // namespace
}  // namespace canopy::relative_nav
