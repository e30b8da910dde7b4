#include "steering/ride_model.h"

#include <gtest/gtest.h>

#include "gnss/geodesy.h"

namespace canopy::device {
namespace {

// A device whose assistance puts it 200 m east of where it is.
class RideModelTest : public testing::Test {
 protected:
  RideModelTest() { reference_.ecef = origin_.ecef; }

  // One epoch, in which the assistance's place moves east by `assisted_m`.
  void epoch(double assisted_m, bool has_signal) {
    ++second_;
    assisted_east_m_ += assisted_m;
    hal::Assistance assistance;
    assistance.at = second_ * kNsPerSecond;
    assistance.time = {second_, kMiddleS};
    assistance.position = gnss::to_geodetic(origin_.moved({assisted_east_m_, 0, 0}).ecef);
    assistance.position_jumps = position_jumps_;
    assisted_.renew(assistance);
    ride_.roll(assisted_, true);
    reference_ = reference_.moved({ride_.velocity_m_s().x(), 0, 0});
    reference_.middle = assistance.at;
    if (has_signal) {
      ride_.anchor(reference_, assisted_);
    } else {
      ride_.follow_assistance(assisted_, reference_);
    }
  }
  void run(int epochs, double assisted_m, bool has_signal) {
    for (int i = 0; i < epochs; ++i) epoch(assisted_m, has_signal);
  }
  double east_m() const { return origin_.offset_to(reference_).x(); }

  RideModel ride_;
  bool position_jumps_ = false;

 private:
  const Reference origin_{.ecef = gnss::to_ecef({47.6, -122.3, 20})};
  Reference reference_;
  AssistedClock assisted_;
  double assisted_east_m_ = 200;
  Epoch second_ = 0;
};

TEST_F(RideModelTest, FollowsARideThatStartsAndStopsWithoutSignal) {
  run(3, 0, true);
  epoch(25, false);
  run(5, 60, false);
  EXPECT_NEAR(ride_.velocity_m_s().x(), 60, 0.1);
  EXPECT_NEAR(east_m(), 325, 1);
  run(2, 0, false);
  EXPECT_EQ(ride_.velocity_m_s().x(), 0);
  EXPECT_NEAR(east_m(), 325, 1);
}

TEST_F(RideModelTest, IgnoresAssistanceThatStoodStillThroughARide) {
  ride_.restart({30, 0});
  run(3, 0, true);
  run(3, 0, false);
  EXPECT_EQ(ride_.velocity_m_s().x(), 30);
}

TEST_F(RideModelTest, IgnoresAssistanceThatHasStepped) {
  run(3, 0, true);
  epoch(5000, false);
  run(2, 60, false);
  EXPECT_NEAR(east_m(), 0, 1);
}

TEST_F(RideModelTest, TakesNoRideFromAPlaceThatJumpsToAnotherAccessPoint) {
  position_jumps_ = true;
  run(3, 0, true);
  epoch(90, false);
  EXPECT_EQ(ride_.velocity_m_s().x(), 0);
  EXPECT_NEAR(east_m(), 0, 1);
}

}  // namespace
}  // namespace canopy::device
