#include "relative_nav/bound/sky_pull.h"

#include <gtest/gtest.h>

#include <memory>

#include "relative_nav/layout/ambiguity.h"

namespace canopy::relative_nav {
namespace {

// Two rooms to the east and west, with arms of 1. Each of 25 satellites moves a position by a tenth of its
// error.
class SkyPull : public testing::Test {
 protected:
  static constexpr int kSatellites = 25;
  static constexpr double kIndependent = 1;
  static constexpr double kByEnvelope = 25;  // of an excess of 10 m on each satellite

  SkyPull() {
    for (const int slot : {0, 1}) {
      evidence_->venue_m[slot] = 5;
      evidence_->satellites[slot].excess_m.head<kSatellites>() = 1;
    }
  }
  void show_in_east_room(float excess_m) {
    evidence_->satellites[0].shown_m.head<kSatellites>() = excess_m / 10;
  }
  double variance() const {
    const std::array arms{WeightedArm{0, {1, 0}}, WeightedArm{1, {-1, 0}}};
    return pull_variance(arms, kIndependent, *evidence_);
  }

  std::unique_ptr<RotationEvidence> evidence_ = std::make_unique<RotationEvidence>();
};

TEST_F(SkyPull, RoomsThatShowNoDifferenceKeepOnlyTheirIndependentErrors) {
  EXPECT_DOUBLE_EQ(variance(), kIndependent);
}

TEST_F(SkyPull, AMildDifferenceIsWidenedByStudentsFactor) {
  show_in_east_room(4);
  EXPECT_NEAR(variance(), student_factor(kSatellites - 3) * 4, 1e-3);
}

TEST_F(SkyPull, AHarshDifferenceIsLimitedByTheEnvelope) {
  show_in_east_room(9);
  EXPECT_NEAR(variance(), kIndependent + kByEnvelope, 1e-3);
}

TEST_F(SkyPull, AReflectionInOneRoomCountsBeyondTheEnvelope) {
  evidence_->satellites[0].shown_m[3] = 8;
  EXPECT_NEAR(variance(), 64, 1e-3);
}

TEST_F(SkyPull, RoomsWithDifferentSkiesShowNothingOfEachOther) {
  SatelliteErrors::Bins& west = evidence_->satellites[1].excess_m;
  west.setZero();
  west.tail<kSatellites>() = 1;
  EXPECT_NEAR(variance(), kIndependent + kByEnvelope, 1e-3);
}

}  // namespace
}  // namespace canopy::relative_nav
