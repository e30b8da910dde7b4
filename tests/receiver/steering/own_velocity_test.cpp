#include "steering/own_velocity.h"

#include <gtest/gtest.h>

#include <random>

#include "steering/ride_model.h"

namespace canopy::device {
namespace {

// Ten GPS satellites and 16 pilots, whose blocks have this power over the noise's.
class Carriers {
 public:
  explicit Carriers(double power) : power_(power) {
    for (int index = 0; index < 26; ++index) {
      const gnss::SatelliteId id{index < 10 ? gnss::System::kGps : gnss::System::kGalileo, index + 1};
      sky_.push_back({id, Vec3(0.8 * std::sin(2.4 * index), 0.8 * std::cos(2.4 * index), 0.6)});
      Slice& slice = grid_.slices.emplace_back();
      slice.id = id;
      slice.level = 0.6F;
    }
  }

  // Observes a window at the last correction, and returns the reference's error in it.
  double observe(const Vec2& true_m_s, double clock_hz = 0) {
    grid_.reference.velocity_m_s = correction_m_s;
    const Vec2 error_m_s = true_m_s - correction_m_s;
    std::vector<BlockSeries> tracks;
    tracks.reserve(sky_.size());
    for (const Satellite& satellite : sky_) {
      const double hz = satellite.direction.head<2>().dot(error_m_s) / gnss::kWavelengthM + clock_hz;
      tracks.push_back({satellite.id, blocks_at(hz)});
    }
    velocity_.observe(grid_, tracks, sky_);
    if (!riders_m_s.empty()) velocity_.join_riders(correction_m_s, riders_m_s);
    correction_m_s = velocity_.next_correction_m_s(Vec2::Zero());
    return error_m_s.norm();
  }

  void find_at(const Vec2& found_m_s) {
    RideModel ride;
    ride.restart_at_find(found_m_s, Vec2::Zero());
    correction_m_s = found_m_s + ride.acceleration_m_s2();
    velocity_.restart(correction_m_s, ride.acceleration_m_s2());
  }

  std::vector<Vec2> riders_m_s;
  Vec2 correction_m_s = Vec2::Zero();

 private:
  std::vector<Block> blocks_at(double hz) {
    std::normal_distribution<double> noise(0, std::sqrt(0.5 / hal::kQuarters));
    std::vector<Block> blocks(gnss::kBitsPerSecond, Block{.fill = 1});
    for (double phase = 0; Block & block : blocks) {
      for (std::complex<float>& quarter : block.quarters) {
        phase += 2 * kPi * hz * gnss::kBitS / hal::kQuarters;
        quarter = std::polar(std::sqrt(power_) / hal::kQuarters, phase) +
                  std::complex(noise(random_), noise(random_));
        block.taps[hal::kPromptTap] += quarter;
      }
    }
    return blocks;
  }

  double power_;
  Sky sky_;
  Grid grid_;
  OwnVelocity velocity_;
  std::mt19937_64 random_{1};
};

TEST(OwnVelocity, FollowsATrainThatNothingElseNotices) {
  Carriers carriers(0.6);
  for (int second = 0; second < 20; ++second) {
    const double error_m_s = carriers.observe({1.2 * second, 0});
    EXPECT_LT(error_m_s, second < 5 ? 2.5 : 1.2) << second;
  }
}

TEST(OwnVelocity, FollowsATrainFromItsFindWhetherOrNotItBrakes) {
  for (const double braking_m_s2 : {0.0, 0.6, 1.3}) {
    Carriers carriers(0.6);
    carriers.find_at({0, 12});
    for (int second = 1; second < 7; ++second)
      EXPECT_LT(carriers.observe({0, 12 - braking_m_s2 * second}), 1) << braking_m_s2 << " at " << second;
  }
}

TEST(OwnVelocity, ARiderWithoutCarriersFollowsItsFellowRidersAndNoOneElse) {
  Carriers carriers(0);
  carriers.find_at({12, 2});
  for (int second = 1; second < 7; ++second) {
    const Vec2 true_m_s(12 - 1.2 * second, 0);
    carriers.riders_m_s.assign(3, true_m_s);
    carriers.riders_m_s.insert(carriers.riders_m_s.end(), 20, Vec2::Zero());  // on the platform
    carriers.riders_m_s.insert(carriers.riders_m_s.end(), 20, -true_m_s);     // on the other track
    EXPECT_LT(carriers.observe(true_m_s), second < 2 ? 2.5 : 1) << second;
  }
}

TEST(OwnVelocity, LeavesARightVelocityAloneWhateverTheClockRate) {
  Carriers carriers(0.6);
  for (int second = 0; second < 50; ++second) {
    carriers.observe(Vec2::Zero(), second % 3 * 5.0);
    EXPECT_TRUE(carriers.correction_m_s.isZero()) << second;
  }
}

TEST(OwnVelocity, FindsAnAbruptStartAndStopInOneWindow) {
  for (const Vec2& ride_m_s : {Vec2(12, 0), Vec2(-10, 17)}) {
    Carriers carriers(1);
    for (const Vec2& true_m_s : {Vec2(0, 0), ride_m_s, Vec2(0, 0)}) {
      carriers.observe(true_m_s);
      EXPECT_LT(carriers.observe(true_m_s), 3);
      for (int second = 0; second < 5; ++second) EXPECT_LT(carriers.observe(true_m_s), 1.5);
    }
  }
}

TEST(OwnVelocity, TakesNoStepOfTheOscillatorForARide) {
  Carriers carriers(3);
  for (const double clock_hz : {40.0, 70.0, 100.0, -130.0}) {
    carriers.observe(Vec2::Zero(), clock_hz);
    EXPECT_TRUE(carriers.correction_m_s.isZero()) << clock_hz;
  }
}

TEST(OwnVelocity, GivesUpWhenTheCarriersAreGone) {
  Carriers carriers(0);
  for (int second = 0; second < 50; ++second) {
    carriers.correction_m_s = {10, 0};
    carriers.observe({10, 0});
    EXPECT_TRUE(carriers.correction_m_s.isZero()) << second;
  }
}

}  // namespace
}  // namespace canopy::device
