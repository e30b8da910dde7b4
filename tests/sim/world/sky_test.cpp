#include "gnss/atmosphere.h"
#include "gnss/orbit.h"
#include "support.h"
#include "support/data.h"
#include "world/constellation.h"

namespace canopy::world {
namespace {

Scenario with_systems(gnss::SystemSet systems) {
  Scenario scenario = steady(1);
  scenario.systems = systems;
  return scenario;
}

// What is left of the true path after the broadcast orbit, the true ionosphere and the standard troposphere.
struct Leftover {
  double metres;
  double troposphere_m;
};

Leftover leftover(const World& world, gnss::SatelliteId id, double time_s, const Vec3& enu) {
  const Site& site = world.population().sites[0];
  const gnss::GpsTime time = world.gps_time(time_s);
  const gnss::Sight sight =
      gnss::sight(*gnss::select_ephemeris(world.flown_navigation(), id, time), site.to_ecef(enu), time);
  const DirectPath path = world.sky(0).path(id, time_s, {enu, Vec3::Zero()});
  const double troposphere_m = gnss::troposphere_delay_m(site.centre, path.direction);
  return {path.pseudorange_m - path.ionosphere_m - sight.pseudorange_m - troposphere_m, troposphere_m};
}

TEST(Sky, PathsDifferFromTheBroadcastModelByTroposphereSystemTimeAndOrbit) {
  Moments troposphere;
  Moments offsets_m;
  Moments orbit_m;
  for (int seed = 0; seed < 100; ++seed) {
    Scenario scenario = with_systems(gnss::SystemSet::all());
    scenario.seed = seed;
    const World world(scenario);
    const std::vector<gnss::SatelliteId>& satellites = world.sky(0).satellites();
    // A satellite's orbit error is fixed, so the change in what is left tells the troposphere's error.
    const gnss::SatelliteId low = std::ranges::max(satellites, {}, [&](gnss::SatelliteId id) {
      return leftover(world, id, 0, Vec3::Zero()).troposphere_m;
    });
    const Leftover early = leftover(world, low, 0, Vec3::Zero());
    const Leftover late = leftover(world, low, 120, Vec3::Zero());
    const double share = (late.metres - early.metres) / (late.troposphere_m - early.troposphere_m);
    troposphere.add(share);

    std::array<Moments, gnss::kSystems.size()> by_system;
    for (const gnss::SatelliteId id : satellites) {
      const auto error_m = [&](double time_s, const Vec3& enu) {
        const Leftover left = leftover(world, id, time_s, enu);
        return left.metres - share * left.troposphere_m;
      };
      by_system[index_of(id.system)].add(error_m(0, Vec3::Zero()));
      if (id.system == gnss::System::kGps) orbit_m.add(error_m(0, Vec3::Zero()));
      EXPECT_NEAR(error_m(53.3, Vec3(120, -70, 10)), error_m(0, Vec3::Zero()), 0.002);
      EXPECT_NEAR(error_m(121, Vec3(5000, 0, 0)), error_m(0, Vec3::Zero()), 0.05);
    }
    offsets_m.add(by_system[1].mean());
    offsets_m.add(by_system[2].mean());
  }
  EXPECT_NEAR(troposphere.mean(), 0, 0.015);
  EXPECT_NEAR(troposphere.sigma(), 0.05, 0.01);
  EXPECT_NEAR(offsets_m.rms(), 3, 0.45);
  EXPECT_NEAR(orbit_m.rms(), 0.6, 0.05);
}

TEST(Sky, OtherSystemsLeaveGpsAsItIs) {
  const World alone(with_systems({gnss::System::kGps}));
  const World all(with_systems(gnss::SystemSet::all()));
  for (const gnss::SatelliteId id : alone.sky(0).satellites()) {
    EXPECT_EQ(id.system, gnss::System::kGps);
    EXPECT_EQ(all.sky(0).path(id, 9, {}).pseudorange_m, alone.sky(0).path(id, 9, {}).pseudorange_m);
    EXPECT_EQ(all.device(1).drawn_cn0_dbhz(id), alone.device(1).drawn_cn0_dbhz(id));
  }
}

TEST(Sky, DevicesDelayEachSystemAndHearBeidouWeaker) {
  const World world(steady(500, "cn0_dbhz = [20, 20]"));
  Moments difference_m;
  for (DeviceId id = 1; id <= 500; ++id) {
    difference_m.add(world.device(id).signal_delay_m(gnss::System::kGalileo) -
                     world.device(id).signal_delay_m(gnss::System::kGps));
  }
  EXPECT_NEAR(difference_m.rms(), std::sqrt(2), 0.13);
  EXPECT_EQ(world.device(1).drawn_cn0_dbhz({gnss::System::kGalileo, 20}), 20);
  EXPECT_EQ(world.device(1).drawn_cn0_dbhz({gnss::System::kBeidou, 20}), 18.5);
}

TEST(Sky, RateIsTheSlopeOfThePathEvenAcrossANewRecord) {
  Scenario scenario = with_systems(gnss::SystemSet::all());
  scenario.start_unix_s += 3500;
  const World world(scenario);
  const auto antenna = [](double t) { return Motion{Vec3(15 * t, 40, 5), Vec3(15, 0, 0)}; };
  for (const gnss::SatelliteId id : world.sky(0).satellites()) {
    for (int second = 0; second < 120; ++second) {
      const auto path = [&](double t) { return world.sky(0).path(id, t, antenna(t)); };
      ASSERT_NEAR(path(second + 0.5).pseudorange_m - path(second - 0.5).pseudorange_m, path(second).rate_m_s,
                  0.002);
    }
  }
}

TEST(Sky, MaskAndBlockedSectorHideSatellites) {
  const World open(steady(1));
  const World blocked(steady(1, "sky_blocked_deg = [270, 90]"));
  for (const gnss::SatelliteId id : open.sky(0).satellites()) {
    const Vec3 direction = open.sky(0).path(id, 60, {}).direction;
    EXPECT_EQ(open.sky(0).visible(id, 60), direction.z() >= std::sin(7 * kRadPerDeg));
    EXPECT_EQ(blocked.sky(0).visible(id, 60), open.sky(0).visible(id, 60) && direction.y() < 0);
  }
  EXPECT_TRUE(World(steady(1, "sky_blocked_deg = [0, 360]")).sky(0).satellites().empty());
}

TEST(Constellation, EachCoversTheEarthAtAnyDate) {
  for (const auto& [system, least, mean] :
       {std::tuple(gnss::System::kGps, 6, 10.5), std::tuple(gnss::System::kGalileo, 5, 8.3),
        std::tuple(gnss::System::kBeidou, 5, 9.3)}) {
    Random random(Key(5));
    Moments in_view;
    for (int trial = 0; trial < 200; ++trial) {
      Scenario scenario = with_systems({system});
      scenario.duration_s = 1;
      scenario.start_unix_s = static_cast<std::int64_t>(random.uniform(4e8, 4e9));
      scenario.origin = {random.uniform(-90, 90), random.uniform(-180, 180), 0};
      const std::size_t count = World(scenario).sky(0).satellites().size();
      ASSERT_GE(count, least);
      in_view.add(static_cast<double>(count));
    }
    EXPECT_NEAR(in_view.mean(), mean, 1);
  }
}

TEST(Constellation, RecordsAgreeWithEachOtherAndPassVetting) {
  constexpr std::size_t kSatellites = 31 + 24 + 27;
  const gnss::GpsTime week_end{2304 * gnss::kSecondsPerWeek, 0};
  const gnss::NavigationData data =
      built_in_constellation(week_end - 8000, week_end + 8000, gnss::SystemSet::all());
  EXPECT_EQ(gnss::vetted(data).ephemerides.size(), data.ephemerides.size());
  for (int second = -8000; second <= 8000; second += 500)
    EXPECT_EQ(gnss::select_ephemerides(data, week_end + second).size(), kSatellites);
  for (std::size_t k = 0; k + kSatellites < data.ephemerides.size(); ++k) {
    const gnss::GpsTime between = data.ephemerides[k].toe + 3600;
    const gnss::SatelliteState before = gnss::satellite_state(data.ephemerides[k], between);
    const gnss::SatelliteState after = gnss::satellite_state(data.ephemerides[k + kSatellites], between);
    EXPECT_LT((before.position - after.position).norm(), 0.15);
    EXPECT_LT(std::abs(before.clock_s - after.clock_s) * kLightSpeed, 0.15);
  }
}

TEST(Constellation, GalileosCodesAreBalanced) {
  const gnss::CodeBook codes = built_in_codes();
  for (const gnss::Code& code : codes.galileo()->pilot) {
    int sum = 0;
    for (int chip = 0; chip < code.size(); ++chip) sum += code[chip];
    EXPECT_EQ(sum, 0);
  }
}

class Rinex : public ::testing::Test {
 protected:
  void SetUp() override {
    scenario_.navigation = canopy::testing::outside_data("nav/brdc1820.10n");
    if (!exists(scenario_.navigation)) GTEST_SKIP() << "no " << scenario_.navigation;
  }
  Scenario scenario_ = steady(1);
};

TEST_F(Rinex, DevicesGetTheWrongRecordButTheWorldDoesNotFlyIt) {
  scenario_.start_unix_s = 1277964000;  // 2010-07-01T06:00:00Z
  const World world(scenario_);
  const auto healthy_g01 = ::testing::Contains(
      ::testing::Truly([](const gnss::Ephemeris& record) { return record.prn == 1 && record.health == 0; }));
  EXPECT_THAT(world.broadcast_navigation()->ephemerides, healthy_g01);
  EXPECT_THAT(world.flown_navigation().ephemerides, ::testing::Not(healthy_g01));
  EXPECT_GE(world.sky(0).satellites().size(), 6);
}

TEST_F(Rinex, AFileOfAnotherDayIsRefused) {
  EXPECT_THAT([&] { World{scenario_}; },
              ::testing::ThrowsMessage<InputError>(::testing::HasSubstr("brdc1820.10n")));
}

}  // namespace
}  // namespace canopy::world
