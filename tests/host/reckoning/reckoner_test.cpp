#include "reckoning/reckoner.h"

#include <gtest/gtest.h>

#include <random>

#include "support/data.h"
#include "support/walks.h"

namespace canopy::reckoning {
namespace {

using Sensor = RawReading::Sensor;

// A phone at 50 Hz, with a little noise, in a field that dips by 63 degrees.
struct Phone {
  // `m_s2` gives the acceleration east, north and up at a time in the stretch.
  std::vector<Derived> run(double seconds, const std::function<Vec3(double)>& m_s2) {
    std::vector<Derived> derived;
    const auto noisy = [&](const Vec3& value, double sigma) {
      return Vec3(value + sigma * Vec3::NullaryExpr([&] { return normal(random); }));
    };
    const Vec3 field = Eigen::AngleAxisd(-declination_deg * kRadPerDeg, Vec3::UnitZ()) * Vec3(0, 20, -40);
    for (int step = 0; step < seconds * 50; ++step, now += 20 * kNsPerMs) {
      to_world = Eigen::AngleAxisd(curve_rate / 50, Vec3::UnitZ()) * to_world;
      const Mat3 to_body = to_world.transpose();
      const Vec3 rate = to_body * Vec3::UnitZ() * curve_rate + gyroscope_bias;
      if (has_gyroscope) reckoner.add({now, Sensor::kGyroscope, noisy(rate, tremor_rate)});
      reckoner.add({now, Sensor::kMagnetometer, noisy(to_body * field + own_field, 0.5), declination_deg});
      const Vec3 force = m_s2(step / 50.0) + kGravityMS2 * Vec3::UnitZ();
      derived.push_back(reckoner.add({now, Sensor::kAccelerometer, noisy(to_body * force, 0.03)}));
    }
    return derived;
  }
  std::vector<Derived> stand(double seconds) {
    return run(seconds, [](double) { return Vec3::Zero(); });
  }
  std::vector<Derived> walk(double seconds) {
    return run(seconds, [](double s) { return Vec3(0, 0, 3.5 * std::sin(4 * kPi * s)); });
  }

  Mat3 to_world =
      Eigen::AngleAxisd(30 * kRadPerDeg, Vec3::UnitX()).matrix();  // held to be read, facing north
  double declination_deg = 0;
  Vec3 gyroscope_bias = Vec3::Zero();
  Vec3 own_field = Vec3::Zero();
  double curve_rate = 0;
  double tremor_rate = 0.002;
  bool has_gyroscope = true;
  Reckoner reckoner;
  LocalNs now = 0;
  std::mt19937_64 random{1};
  std::normal_distribution<> normal;
};

std::vector<Vec2> motions(const std::vector<Derived>& all) {
  std::vector<Vec2> found;
  for (const Derived& each : all) {
    for (const hal::MotionSample& motion : each.motion) found.emplace_back(motion.east_m_s, motion.north_m_s);
  }
  return found;
}

std::vector<hal::AccelerationSample> accelerations(const std::vector<Derived>& all) {
  std::vector<hal::AccelerationSample> found;
  for (const Derived& each : all) {
    std::ranges::copy(each.acceleration, std::back_inserter(found));
  }
  return found;
}

TEST(Reckoner, AWalkerGoesWhereThePhonePointsAgainstTrueNorthAndStopsWithinTwoSeconds) {
  Phone phone;
  phone.declination_deg = 15;
  phone.to_world = Eigen::AngleAxisd(-60 * kRadPerDeg, Vec3::UnitZ()) * phone.to_world;
  phone.walk(5);
  const std::vector<Vec2> walking = motions(phone.walk(1));
  ASSERT_EQ(walking.size(), 10);
  EXPECT_NEAR(std::atan2(walking.back().x(), walking.back().y()) / kRadPerDeg, 60, 2);
  EXPECT_NEAR(walking.back().norm(), 1.2, 0.2);
  EXPECT_TRUE(motions(phone.stand(2)).back().isZero(0));
}

double heading_error_deg(const Phone& phone, const Vec2& motion) {
  const Vec3 ahead = phone.to_world * Vec3::UnitY();
  return std::abs(std::arg(std::complex(motion.x(), motion.y()) / std::complex(ahead.x(), ahead.y()))) /
         kRadPerDeg;
}

TEST(Reckoner, AVehiclesEvenCurveIsNoBiasOfTheGyroscope) {
  Phone phone;
  phone.stand(20);
  phone.curve_rate = 3 * kRadPerDeg;
  phone.stand(8);
  phone.curve_rate = 0;
  phone.tremor_rate = 0.03;
  EXPECT_LT(heading_error_deg(phone, motions(phone.walk(60)).back()), 4);
}

TEST(Reckoner, TheCompassTakesOutADriftOfTheHeading) {
  Phone phone;
  phone.gyroscope_bias = phone.to_world.transpose() * Vec3::UnitZ() * 2 * kRadPerDeg;
  phone.tremor_rate = 0.03;
  EXPECT_LT(heading_error_deg(phone, motions(phone.walk(120)).back()), 8);
}

TEST(Reckoner, TakesEachSensorsReadingsInBatches) {
  Reckoner reckoner;
  std::vector<Derived> derived;
  for (int batch = 0; batch < 100; ++batch) {
    for (const Sensor sensor : {Sensor::kAccelerometer, Sensor::kMagnetometer, Sensor::kGyroscope}) {
      for (int step = 10 * batch; step < 10 * (batch + 1); ++step) {
        const std::array values{Vec3(0, 0, kGravityMS2 + 3 * std::sin(0.08 * kPi * step)), Vec3(0, 0, 0),
                                Vec3(0, 20, -40)};
        derived.push_back(reckoner.add(
            {LocalNs{20} * step * kNsPerMs, sensor, values.at(static_cast<std::size_t>(sensor))}));
      }
    }
  }
  ASSERT_GT(motions(derived).size(), 190);
  EXPECT_NEAR(motions(derived).back().y(), 1.1, 0.2);
  EXPECT_GT(accelerations(derived).size(), 350);
}

TEST(Reckoner, AVehiclesRattleIsNoWalk) {
  Phone phone;
  const auto rattle = [](double s) { return Vec3(0, 0, 3 * std::sin(2 * kPi * 9 * s)); };
  phone.run(2, rattle);
  for (const Vec2& motion : motions(phone.run(3, rattle))) EXPECT_TRUE(motion.isZero(0));
}

TEST(Reckoner, StatesNoWalkWhoseHeadingItCannotKnow) {
  Phone pocketed;
  pocketed.to_world = Eigen::AngleAxisd(-90 * kRadPerDeg, Vec3::UnitX()).matrix();
  Phone magnetic;
  magnetic.own_field = {150, 0, 0};
  Phone bare;
  bare.has_gyroscope = false;
  for (Phone* phone : {&pocketed, &magnetic, &bare}) {
    phone->walk(3);
    EXPECT_TRUE(motions(phone->walk(3)).empty());
  }
}

// The bounds allow an error of 4.4 m/s^2.
TEST(Reckoner, NoRideOfUpTo200MetresASecondPassesForATilt) {
  for (const double m_s2 : {0.5, 1.3, 2.0, 3.0, 4.5, 6.0, 12.0}) {
    for (const double calm_s : {0, 20}) {
      Phone phone;
      phone.stand(calm_s);
      auto ride = accelerations(phone.run(200 / m_s2, [&](double) { return Vec3(m_s2, 0, 0); }));
      const LocalNs end = phone.now;
      auto after = accelerations(phone.stand(60));
      // A span across the ride's start or end has a mean between the two.
      const auto straddles = [&](const hal::AccelerationSample& felt) {
        return felt.at - felt.span < std::llround(calm_s * kNsPerSecond) ||
               (felt.at >= end && felt.at - felt.span < end);
      };
      std::erase_if(ride, straddles);
      std::erase_if(after, straddles);
      double worst = 0;
      for (const auto& felt : ride)
        worst = std::max(worst, std::hypot(felt.east_m_s2 - m_s2, felt.north_m_s2));
      for (const auto& felt : after) worst = std::max(worst, std::hypot(felt.east_m_s2, felt.north_m_s2));
      EXPECT_LT(worst, 3.5) << m_s2 << " after " << calm_s;
      EXPECT_FALSE(after.empty()) << m_s2 << " after " << calm_s;
    }
  }
}

TEST(Reckoner, FeelsATrainStartInSpansThatJoin) {
  Phone phone;
  phone.gyroscope_bias = Vec3(2, -1, 1) * kRadPerDeg;
  phone.stand(30);
  const auto felt = accelerations(phone.run(2, [](double) { return Vec3(1.2, 0, 0); }));
  ASSERT_EQ(felt.size(), 100);
  EXPECT_NEAR(std::hypot(felt.back().east_m_s2, felt.back().north_m_s2), 1.2, 0.25);
  for (std::size_t k = 1; k < felt.size(); ++k) EXPECT_EQ(felt[k].at - felt[k].span, felt[k - 1].at);
}

TEST(Reckoner, LeavesOutASaturatedSpanAndWaitsAfterAGap) {
  Phone phone;
  phone.stand(20);
  EXPECT_TRUE(accelerations(phone.run(0.06, [](double) { return Vec3(19.5, 0, 0); })).empty());
  EXPECT_FALSE(accelerations(phone.stand(1)).empty());
  phone.now += 200 * kNsPerMs;
  EXPECT_TRUE(accelerations(phone.stand(11)).empty());
  EXPECT_FALSE(accelerations(phone.stand(2)).empty());
}

using RealWalks = testing::NeedsOutsideData;

// Nothing was fitted to these. A plain count of steps has 12% and 40%.
TEST_F(RealWalks, AreReckonedWithinTheStatedErrors) {
  using testing::LegErrors;
  LegErrors errors;
  for (const auto& file : std::filesystem::directory_iterator(testing::outside_data("walks")))
    errors.add(testing::read_walk(file.path()));
  ASSERT_GE(errors.scale.size(), 50);
  EXPECT_LT(LegErrors::size_at(errors.heading_deg, 0.68), 9);
  EXPECT_LT(LegErrors::size_at(errors.heading_deg, 0.95), 26);
  EXPECT_LT(LegErrors::size_at(errors.scale, 0.68), 0.1);
  EXPECT_LT(LegErrors::size_at(errors.scale, 0.95), 0.33);
}

}  // namespace
}  // namespace canopy::reckoning
