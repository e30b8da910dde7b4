#include "fusion/sky_position.h"

#include <gtest/gtest.h>

#include <functional>

#include "gnss/geodesy.h"

namespace canopy::device {
namespace {

// Noiseless grids under 24 satellites of three systems.
class SkyPositions : public testing::Test {
 protected:
  using BySatellite = std::function<double(const Satellite&)>;

  SkyPositions() {
    origin_.ecef = gnss::to_ecef({47, 8, 400});
    origin_.middle = 100 * kNsPerSecond;
    for (int i = 0; i < 24; ++i) {
      const double elevation = 0.2 + 0.15 * (i % 7);
      const Vec3 direction(std::sin(2.4 * i) * std::cos(elevation), std::cos(2.4 * i) * std::cos(elevation),
                           std::sin(elevation));
      sky_.push_back({{static_cast<gnss::System>(i / 8), 20 + i % 8}, direction});
    }
  }

  // `state` is east, north and clock, from the reference.
  void add(
      const Vec3& state, const BySatellite& power = [](const Satellite&) { return 1; },
      const BySatellite& excess_m = [](const Satellite&) { return 0; }) {
    NamedGrid& named = grids_.emplace_back();
    named.id.device = static_cast<DeviceId>(grids_.size());
    named.grid = {
        .reference = origin_, .lock_state = LockState::kConfirmed, .time = {}, .looks = 43, .slices = {}};
    for (const Satellite& satellite : sky_) {
      const double advance_m =
          satellite.direction.head<2>().dot(state.head<2>()) + state.z() - excess_m(satellite);
      const Taps taps = static_cast<float>(2 * power(satellite)) *
                        shape_of(satellite.id.system, named.grid.band).slice_of(advance_m);
      named.grid.slices.push_back({.id = satellite.id, .taps = taps, .turn = {}, .level = 2, .looks = 43});
    }
  }

  std::vector<relative_nav::SkyPosition> locate() const {
    std::vector<const NamedGrid*> grids;
    grids.reserve(grids_.size());
    for (const NamedGrid& named : grids_) grids.push_back(&named);
    return sky_positions(grids, origin_, sky_);
  }

  void add_sound() {
    for (int i = 0; i < 4; ++i) add(Vec3::Zero());
  }

  Reference origin_;
  Sky sky_;
  std::vector<NamedGrid> grids_;
};

TEST_F(SkyPositions, GivePlaceAndClock) {
  add_sound();
  add({10, -6, 9});
  const auto positions = locate();
  ASSERT_EQ(positions.size(), 5);
  EXPECT_LT((positions[4].position_m - Vec2(10, -6)).norm(), 2.5);
  EXPECT_NEAR(static_cast<double>(positions[4].middle.value_or(0) - origin_.middle), -30, 8);
}

TEST_F(SkyPositions, FollowGpsToPilotsThatTheReferenceMisses) {
  add_sound();
  add({110, 0, 0});
  const auto positions = locate();
  ASSERT_EQ(positions.size(), 5);
  EXPECT_LT((positions[4].position_m - Vec2(110, 0)).norm(), 8);
}

TEST_F(SkyPositions, HardlyMoveWithOneReflection) {
  add_sound();
  add(
      Vec3::Zero(), [](const Satellite&) { return 1; },
      [&](const Satellite& s) { return s.id == sky_[0].id ? 100 : 0; });
  const auto positions = locate();
  ASSERT_EQ(positions.size(), 5);
  EXPECT_LT(positions[4].position_m.norm(), 3);
}

TEST_F(SkyPositions, AreNotTakenFromARiderWhoKeepsOnlyTheSatellitesAcrossItsWay) {
  add_sound();
  add({200, 0, 0}, [](const Satellite& s) { return std::abs(s.direction.x()) < 0.15 ? 1 : 0; });
  EXPECT_EQ(locate().size(), 4);
}

TEST_F(SkyPositions, StateNoErrorWhereTwoReflectionsWouldLeaveTooFewSatellites) {
  add_sound();
  add(Vec3::Zero());
  grids_.back().grid.slices.resize(4);
  const auto positions = locate();
  ASSERT_EQ(positions.size(), 5);
  EXPECT_TRUE(positions[0].error);
  EXPECT_FALSE(positions[4].error);
}

TEST_F(SkyPositions, AreNotVouchedForByTheEmptySlicesOfHiddenSatellites) {
  add_sound();
  add(Vec3::Zero());
  for (Slice& slice : std::span(grids_.back().grid.slices).subspan(4)) {
    slice.taps.setZero();
    slice.level = 0.1F;
  }
  const auto positions = locate();
  ASSERT_EQ(positions.size(), 5);
  EXPECT_FALSE(positions[4].error);
}

TEST_F(SkyPositions, CoverWhatAnyTwoReflectionsDoToANarrowSky) {
  std::erase_if(sky_, [](const Satellite& s) { return s.direction.x() < 0.3; });
  double worst_m = 0;
  for (const Satellite& first : sky_) {
    for (const Satellite& second : sky_) {
      grids_.clear();
      add(
          Vec3::Zero(), [](const Satellite&) { return 1; },
          [&](const Satellite& s) { return s.id == first.id || s.id == second.id ? 45 : 0; });
      const relative_nav::SkyPosition position = locate().at(0);
      const relative_nav::SkyError error = position.error.value_or(relative_nav::SkyError{});
      EXPECT_LT(position.position_m.norm(), 2 * error.lasting_m);
      worst_m = std::max(worst_m, position.position_m.norm() / position.sigma_m);
    }
  }
  EXPECT_GT(worst_m, 3) << "the expected deviation alone would have covered these reflections";
}

TEST_F(SkyPositions, AreUnconfirmedInASmallGroupIfHalfOfTheSkyIsDark) {
  add_sound();
  add(Vec3::Zero());
  for (Slice& slice : grids_.back().grid.slices) {
    if (slice.id.prn % 2 == 0) continue;
    slice.taps.setZero();
    slice.level = 0.2F;
  }
  EXPECT_TRUE(locate().at(0).is_confirmed);
  EXPECT_FALSE(locate().at(4).is_confirmed);
  add_sound();
  add_sound();
  EXPECT_TRUE(locate().at(4).is_confirmed);
}

TEST_F(SkyPositions, WidenForAHarshVenueBesideAMildOne) {
  add_sound();
  add(
      Vec3::Zero(), [](const Satellite&) { return 1; },
      [](const Satellite& s) { return 30 * std::sin(100 * s.direction.x()); });
  const auto positions = locate();
  ASSERT_EQ(positions.size(), 5);
  const auto lasting_m = [&](std::size_t i) {
    return positions[i].error.value_or(relative_nav::SkyError{}).lasting_m;
  };
  EXPECT_GT(lasting_m(0), 0);
  EXPECT_GT(lasting_m(4), 2 * lasting_m(0));
}

}  // namespace
}  // namespace canopy::device
