#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "device/estimate/estimator.h"
#include "support/expected_failure.h"
#include "support/program.h"

namespace canopy::device {
namespace {

using Source = hal::Estimate::Source;

const gnss::Geodetic kOrigin{47.6, -122.34, 20};

Vec3 ecef_of(const Vec2& point_m) {
  return gnss::to_ecef(kOrigin) + gnss::enu_from_ecef(kOrigin).topRows<2>().transpose() * point_m;
}

// A device that walks and rides as the test says, with perfect sensors.
class Estimating : public ::testing::Test {
 protected:
  void place_anchors(const std::vector<Vec2>& places_m) {
    bulletin::Venues venues(1);
    for (const Vec2& place_m : places_m) {
      anchors_m_.push_back(place_m);
      venues[0].anchors.anchors.push_back({static_cast<DeviceId>(100 + anchors_m_.size()), ecef_of(place_m)});
    }
    venues_ = std::make_shared<const bulletin::Venues>(venues);
  }

  hal::Output pass(hal::Output output) {
    output.epoch = ++epoch_;
    at_m_ += walk_m_s_ + ride_m_s_;
    const LocalNs end = epoch_ * kNsPerSecond;
    hal::Readings readings;
    readings.motion.assign(10, {end, walk_m_s_.x(), walk_m_s_.y()});
    for (DeviceId id = 101; const Vec2& anchor_m : anchors_m_)
      readings.ranging.push_back({.peer = id++, .distance_m = (anchor_m - at_m_).norm(), .token = end});
    output.fix.position = gnss::to_geodetic(ecef_of(at_m_));
    output.fix.velocity_enu_m_s.head<2>() = walk_m_s_ + ride_m_s_;
    estimator_.add_readings(readings, venues_);
    estimator_.complete(output, end);
    return output;
  }
  void fix(double radius95_m = 5, bool has_velocity = true) {
    hal::Output output;
    output.status = hal::Status::kFix;
    output.fix.radius95_m = radius95_m;
    output.fix.has_velocity = has_velocity;
    EXPECT_FALSE(pass(output).estimate);
  }
  // The last of so many seconds without a fix, each of which must be within its radius.
  hal::Estimate lose_signal(int seconds, const Vec2& gain_m_s2 = Vec2::Zero()) {
    hal::Estimate estimate;
    for (int second = 0; second < seconds; ++second) {
      ride_m_s_ += gain_m_s2 / 2;
      estimate = pass(hal::no_fix(1, 0, hal::Reason::kWeakSignal)).estimate.value_or(hal::Estimate{});
      ride_m_s_ += gain_m_s2 / 2;
      EXPECT_LE(error_m(estimate), estimate.radius95_m) << second;
    }
    return estimate;
  }
  double error_m(const hal::Estimate& estimate) const {
    return (gnss::to_ecef({estimate.lat_deg, estimate.lon_deg, kOrigin.height_m}) - ecef_of(at_m_)).norm();
  }

  Estimator estimator_;
  std::shared_ptr<const bulletin::Venues> venues_;
  std::vector<Vec2> anchors_m_;
  Epoch epoch_ = 0;
  Vec2 at_m_ = Vec2::Zero();
  Vec2 walk_m_s_ = Vec2::Zero();
  Vec2 ride_m_s_ = Vec2::Zero();
};

TEST_F(Estimating, NeedsAFixOrAnchorsAndIsOnlyOnANoFixLine) {
  EXPECT_FALSE(pass(hal::no_fix(1, 0, hal::Reason::kSearching)).estimate);
  fix();
  EXPECT_FALSE(pass(hal::missed(1, 0, hal::Reason::kLate)).estimate);
  EXPECT_EQ(lose_signal(1).age_s, 2);
  epoch_ += 600;
  EXPECT_FALSE(pass(hal::no_fix(1, 0, hal::Reason::kSearching)).estimate);
}

TEST_F(Estimating, FollowsAWalkThatTurns) {
  walk_m_s_ = {1.3, 0};
  fix();
  fix();
  walk_m_s_ = {0, 1.3};
  const hal::Estimate estimate = lose_signal(4);
  EXPECT_EQ(estimate.source, Source::kDeadReckoning);
  EXPECT_LT(error_m(estimate), 0.5);
  EXPECT_LT(estimate.radius95_m, 20);
}

TEST_F(Estimating, AllowsForATrainThatLeavesUnfeltAsTheSignalGoes) {
  fix();
  lose_signal(22, {1.25, 0});
  EXPECT_GT(error_m(lose_signal(40)), 1000);
}

TEST_F(Estimating, KeepsARidesSpeedThroughTheLastPoorFixesAndAllowsForItsStop) {
  ride_m_s_ = {0, 24};
  fix();
  fix(8, false);
  fix(200, false);
  const hal::Estimate estimate = lose_signal(5);
  EXPECT_LT(error_m(estimate), 5);
  EXPECT_LT(estimate.radius95_m, 60);
  lose_signal(20, {0, -1.2});
  lose_signal(30);
}

TEST_F(Estimating, AnchorsPlaceADeviceThatHasNeverHadAFix) {
  place_anchors({{-30, -30}, {30, -30}, {30, 30}, {-30, 30}});
  walk_m_s_ = {1, 0.5};
  const hal::Estimate estimate = lose_signal(10);
  EXPECT_EQ(estimate.source, Source::kAnchors);
  EXPECT_LT(error_m(estimate), 2);
  EXPECT_LT(estimate.radius95_m, 12);
  anchors_m_.clear();
  EXPECT_EQ(lose_signal(3).age_s, 3);
}

TEST_F(Estimating, FiveAnchorsOutvoteOneThatHasBeenMoved) {
  place_anchors({{-30, -30}, {30, -30}, {30, 30}, {-30, 30}, {0, 45}, {45, 0}});
  anchors_m_.back() = {8, 0};
  EXPECT_LT(error_m(lose_signal(5)), 4);
}

// The anchors stand to one side, so blocked paths to the others would explain a nearer place too.
class AnchorMovedNearer : public Estimating {
 protected:
  AnchorMovedNearer() {
    place_anchors({{-10, 30}, {20, 0}, {30, 50}});
    anchors_m_.back() = {17, 29};
  }
};

TEST_F(AnchorMovedNearer, IsLeftOutOnceFixesHaveShownIt) {
  for (int second = 0; second < 4; ++second) fix();
  lose_signal(20);
}

TEST_F(AnchorMovedNearer, OpenMisleadsNoDeviceThatHasHadNoFixBesideIt) {
  testing::expect_failure("radius95_m", [&] { lose_signal(20); });
}

TEST_F(Estimating, ARowOfAnchorsLeavesBothOfItsSidesOpen) {
  place_anchors({{-40, 0}, {0, 0}, {40, 0}});
  at_m_ = {10, 25};
  EXPECT_GT(lose_signal(10).radius95_m, 20);
}

TEST(Estimates, AreWithinTheirRadiusAmongAnchorsAndOnTheTrainThatLeavesThem) {
  const testing::Scratch dir;
  const auto scenario = dir.write("platform.toml", R"(
    duration_s = 60
    bulletin.reach = 1
    link.range_m = 100
    venue = [{devices = 4, guests = 1, anchors = 6, radius_m = 30, cn0_dbhz = 30, churn_per_min = 0}]
    event = [{kind = "fade", at_s = 12, for_s = 48, db = 99},
             {kind = "carry", at_s = 30, for_s = 30, speed_m_s = 20, accel_m_s2 = 1.2}])");
  const testing::Outcome run = testing::run_canopy(
      {"run", scenario, "--virtual", "--signal", "correlator", "--jobs", "1", "--out", dir / "run"});
  ASSERT_EQ(run.status, 0) << run.out << run.err;
  EXPECT_THAT(run.out, ::testing::HasSubstr("estimates by anchors"));
  const auto all =
      nlohmann::json::parse(testing::run_canopy({"check", "--json", dir / "run"}).out)["estimates"];
  for (const char* source : {"anchors", "dead_reckoning"}) {
    EXPECT_GE(all.at(source)["within_radius"], 0.95) << source;
    EXPECT_GE(all.at(source)["error_m"]["count"], 30) << source;
  }
  EXPECT_LT(all["anchors"]["radius95_m"]["p50"], 15);
}

}  // namespace
}  // namespace canopy::device
