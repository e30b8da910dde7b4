// The own power beside a pool's solution, with each satellite's peak put where the test wants it.
#include "positioning/pool_check.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "gnss/geodesy.h"
#include "positioning/monitor.h"

namespace canopy::device {
namespace {

constexpr int kSatellites = 12;
constexpr int kWrong = 2;
constexpr double kPoolHeightM = 20;

Vec3 direction_of(int satellite) {
  constexpr double kGoldenAngle = 2.39996;
  const double rise = (satellite + 1.5) / (kSatellites + 1);
  const double level = std::sqrt(1 - square(rise));
  return {level * std::cos(kGoldenAngle * satellite), level * std::sin(kGoldenAngle * satellite), rise};
}

class OwnPowerTest : public ::testing::Test {
 protected:
  // The device is at `place_m` from the pool. The satellites in `wrong` show at the pool's place, and are as
  // strong as `wrong_sigmas`.
  OwnPower power_of(const Vec3& place_m, double sigmas, const std::vector<int>& wrong = {},
                    double wrong_sigmas = 0, double pool_height_m = kPoolHeightM) {
    constexpr double kHalfWidthM = 110;
    std::vector<OwnPower::Profile> profiles;
    for (int s = 0; s < kSatellites; ++s) {
      const bool is_wrong = std::ranges::count(wrong, s) > 0;
      OwnPower::Profile& profile = profiles.emplace_back();
      profile.id = {gnss::System::kGps, static_cast<std::uint8_t>(s + 1)};
      profile.direction = direction_of(s);
      profile.per_hz = profile.variance = 1;
      const double peak_m = is_wrong ? 0 : profile.direction.dot(place_m);
      const double phase = std::uniform_real_distribution(0.0, 2 * kPi)(random_);
      for (int k = 0; k < profile.sums.size(); ++k) {
        const double advance_m = (k - OwnPower::kReachSteps) * OwnPower::kStepM;
        const double shape = std::exp(-square((advance_m - peak_m) / kHalfWidthM));
        const double noise = std::sqrt(2) * std::cos(phase + advance_m / kHalfWidthM);
        profile.sums[k] = static_cast<float>((is_wrong ? wrong_sigmas : sigmas) * shape + noise);
      }
    }
    return {std::move(profiles), kWrong, pool_height_m};
  }

  void add_epoch(const Vec3& place_m, double sigmas, const std::vector<int>& wrong = {},
                 double wrong_sigmas = 0, double pool_height_m = kPoolHeightM) {
    Reference solved;
    solved.ecef = gnss::to_ecef({47.6, -122.3, pool_height_m});
    solved.middle = ++epochs_ * kNsPerSecond;
    check_.add({solved, 2, 2, power_of(place_m, sigmas, wrong, wrong_sigmas, pool_height_m)});
  }

  // The two whose sound peaks would lie furthest from the pool's.
  static std::vector<int> most_along(const Vec3& way) {
    std::vector<int> all(kSatellites);
    std::iota(all.begin(), all.end(), 0);
    std::ranges::sort(all, std::greater{}, [&](int s) { return std::abs(direction_of(s).dot(way)); });
    return {all[0], all[1]};
  }

  PoolCheck check_;
  std::mt19937 random_{1};
  int epochs_ = 0;
};

TEST_F(OwnPowerTest, ConfirmsASoundPoolInPlaceAndHeight) {
  for (int epoch = 0; epoch < 20; ++epoch) add_epoch(Vec3::Zero(), 10);
  EXPECT_TRUE(check_.is_settled());
  EXPECT_LT(check_.reach_m(), 75);
  EXPECT_LT(check_.vertical_m(), 150);
}

// The oscillator stands still in a suspend, so the next epoch seems to follow at once.
TEST_F(OwnPowerTest, ASuspendEndsTheConfirmation) {
  for (int epoch = 0; epoch < 20; ++epoch) add_epoch(Vec3::Zero(), 10);
  Monitor monitor(1);
  Monitor::Findings findings;
  findings.pool_check = check_;
  monitor.learn(findings);
  Reference solved;
  solved.ecef = gnss::to_ecef({47.6, -122.3, kPoolHeightM});
  solved.middle = (epochs_ + 1) * kNsPerSecond;
  const PoolCheck::Sighting next{solved, 2, 2, power_of(Vec3::Zero(), 4)};
  PoolCheck afresh;
  afresh.add(next);
  EXPECT_LT(monitor.pool_check_after(next).reach_m(), afresh.reach_m());
  monitor.note_suspend();
  EXPECT_GE(monitor.pool_check_after(next).reach_m(), afresh.reach_m());
}

TEST_F(OwnPowerTest, TwoWrongSatellitesHideNoMove) {
  for (const double move_m : {40.0, 60.0, 100.0}) {
    for (int heading = 0; heading < 6; ++heading) {
      check_ = {};
      const Vec3 place_m = move_m * Vec3(std::cos(heading), std::sin(heading), 0);
      for (int epoch = 0; epoch < 20; ++epoch) {
        add_epoch(place_m, 10, most_along(place_m), 30);
        EXPECT_GT(check_.reach_m(), move_m) << heading << " " << epoch;
      }
    }
  }
}

TEST_F(OwnPowerTest, TwoWrongSatellitesHideNoDeparture) {
  for (int epoch = 0; epoch < 30; ++epoch) add_epoch(Vec3::Zero(), 5);
  ASSERT_LT(check_.reach_m(), 150);
  for (int epoch = 1; epoch < 6; ++epoch) {
    const Vec3 place_m(100 * (epoch - 0.5), 0, 0);
    add_epoch(place_m, 0, most_along(place_m), 30);
    EXPECT_GT(check_.reach_m(), place_m.x()) << epoch;
  }
}

TEST_F(OwnPowerTest, TwoWrongSatellitesExcludeNoRide) {
  const OwnOffset known{.level_hz = 2};
  const std::vector<int> wrong = most_along(Vec3::UnitX());
  for (int epoch = 0; epoch < 20; ++epoch) {
    const OwnPower own = power_of(Vec3::Zero(), 0, wrong, 30);
    OwnPower::Fitter fit(own, known);
    const OwnPower::Fit riding = fit({50, 0}, {100, 0});
    EXPECT_GT(own.log_odds(riding, fit(Vec2::Zero(), Vec2::Zero())), -5.5) << epoch;
  }
}

TEST_F(OwnPowerTest, CoversAPoolAtAWrongHeight) {
  for (const double up_m : {-2000.0, -200.0, -80.0, 80.0, 200.0, 2000.0}) {
    check_ = {};
    for (int epoch = 0; epoch < 20; ++epoch) {
      add_epoch({0, 0, up_m}, 10);
      EXPECT_GT(check_.vertical_m(), std::abs(up_m)) << epoch;
    }
  }
}

TEST_F(OwnPowerTest, CoversAPoolThatClimbsAwayFromAFaintSignal) {
  for (int epoch = 0; epoch < 100; ++epoch) add_epoch(Vec3::Zero(), 2);
  ASSERT_LT(check_.vertical_m(), 150);
  for (double up_m = 20; up_m <= 300; up_m += 20) {
    add_epoch({0, 0, -up_m}, 2, {}, 0, kPoolHeightM + up_m);
    EXPECT_GT(check_.vertical_m(), up_m);
  }
}

}  // namespace
}  // namespace canopy::device
