#include "gnss/atmosphere.h"
#include "gnss/orbit.h"
#include "support.h"
#include "world/constellation.h"

namespace canopy::world {
namespace {

// What is left of the true path after the broadcast model, with the true ionosphere.
double model_error_m(const World& world, int prn, double time_s, const Vec3& enu) {
  const Site& site = world.population().sites[0];
  const gnss::GpsTime time = world.gps_time(time_s);
  const gnss::Sight sight =
      gnss::sight(*gnss::select_ephemeris(world.flown_navigation(), prn, time), site.to_ecef(enu), time);
  const DirectPath path = world.sky(0).path(prn, time_s, {enu, Vec3::Zero()});
  return path.pseudorange_m - path.ionosphere_m - sight.pseudorange_m -
         gnss::troposphere_delay_m(site.centre, path.direction);
}

TEST(Sky, PathsAreTheBroadcastModelPlusAFixedErrorPerSatellite) {
  Moments errors;
  for (int seed = 0; seed < 20; ++seed) {
    Scenario scenario = steady(1);
    scenario.seed = seed;
    const World world(scenario);
    for (const int prn : world.sky(0).prns()) {
      const double error_m = model_error_m(world, prn, 0, Vec3::Zero());
      errors.add(error_m);
      EXPECT_NEAR(model_error_m(world, prn, 53.3, Vec3(120, -70, 10)), error_m, 0.002);
      EXPECT_NEAR(model_error_m(world, prn, 121, Vec3(5000, 0, 0)), error_m, 0.05);
    }
  }
  EXPECT_NEAR(errors.rms(), 0.6, 0.1);
}

TEST(Sky, RateIsTheSlopeOfThePathEvenAcrossANewRecord) {
  Scenario scenario = steady(1);
  scenario.start_unix_s += 3500;
  const World world(scenario);
  const auto antenna = [](double t) { return Motion{Vec3(15 * t, 40, 5), Vec3(15, 0, 0)}; };
  for (const int prn : world.sky(0).prns()) {
    for (int second = 0; second < 120; ++second) {
      const auto path = [&](double t) { return world.sky(0).path(prn, t, antenna(t)); };
      ASSERT_NEAR(path(second + 0.5).pseudorange_m - path(second - 0.5).pseudorange_m, path(second).rate_m_s,
                  0.002);
    }
  }
}

TEST(Sky, MaskAndBlockedSectorHideSatellites) {
  const World open(steady(1));
  const World blocked(steady(1, "sky_blocked_deg = [270, 90]"));
  for (const int prn : open.sky(0).prns()) {
    const Vec3 direction = open.sky(0).path(prn, 60, {}).direction;
    EXPECT_EQ(open.sky(0).visible(prn, 60), direction.z() >= std::sin(7 * kRadPerDeg));
    EXPECT_EQ(blocked.sky(0).visible(prn, 60), open.sky(0).visible(prn, 60) && direction.y() < 0);
  }
  EXPECT_TRUE(World(steady(1, "sky_blocked_deg = [0, 360]")).sky(0).prns().empty());
}

TEST(Constellation, CoversTheEarthAtAnyDate) {
  Random random(Key(5));
  Moments in_view;
  for (int trial = 0; trial < 200; ++trial) {
    Scenario scenario = steady(1);
    scenario.duration_s = 1;
    scenario.start_unix_s = static_cast<std::int64_t>(random.uniform(4e8, 4e9));
    scenario.origin = {random.uniform(-90, 90), random.uniform(-180, 180), 0};
    const std::size_t count = World(scenario).sky(0).prns().size();
    ASSERT_GE(count, 6);
    in_view.add(static_cast<double>(count));
  }
  EXPECT_NEAR(in_view.mean(), 10.5, 1);
}

TEST(Constellation, RecordsAgreeWithEachOtherAndPassVetting) {
  const gnss::GpsTime week_end{2304 * gnss::kSecondsPerWeek, 0};
  const gnss::NavigationData data = built_in_constellation(week_end - 8000, week_end + 8000);
  EXPECT_EQ(gnss::vetted(data).ephemerides.size(), data.ephemerides.size());
  for (std::size_t k = 0; k + 31 < data.ephemerides.size(); ++k) {
    const gnss::GpsTime between = data.ephemerides[k].toe + 3600;
    const gnss::SatelliteState before = gnss::satellite_state(data.ephemerides[k], between);
    const gnss::SatelliteState after = gnss::satellite_state(data.ephemerides[k + 31], between);
    EXPECT_LT((before.position - after.position).norm(), 0.15);
    EXPECT_LT(std::abs(before.clock_s - after.clock_s) * kLightSpeed, 0.15);
  }
}

class Rinex : public testing::Test {
 protected:
  void SetUp() override {
    scenario_.navigation = CANOPY_SOURCE_DIR "/../shared/data/nav/brdc1820.10n";
    if (!exists(scenario_.navigation)) GTEST_SKIP() << "no " << scenario_.navigation;
  }
  Scenario scenario_ = steady(1);
};

TEST_F(Rinex, DevicesGetTheWrongRecordButTheWorldDoesNotFlyIt) {
  scenario_.start_unix_s = 1277964000;  // 2010-07-01T06:00:00Z
  const World world(scenario_);
  const auto healthy_g01 = testing::Contains(
      testing::Truly([](const gnss::Ephemeris& record) { return record.prn == 1 && record.health == 0; }));
  EXPECT_THAT(world.broadcast_navigation()->ephemerides, healthy_g01);
  EXPECT_THAT(world.flown_navigation().ephemerides, testing::Not(healthy_g01));
  EXPECT_GE(world.sky(0).prns().size(), 6);
}

TEST_F(Rinex, AFileOfAnotherDayIsRefused) {
  EXPECT_THAT([&] { World{scenario_}; },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("brdc1820.10n")));
}

}  // namespace
}  // namespace canopy::world
