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

}  // namespace
}  // namespace canopy::device
