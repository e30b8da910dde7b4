#include "support.h"
#include "world/hardware/sensor_feed.h"
#include "world/hardware/sensors.h"

namespace canopy::world {
namespace {

struct RangingErrors {
  double range_m = 0;
  double clock_m = 0;
};

RangingErrors ranging_errors(const World& world, DeviceId a, DeviceId b, double time_s, Key noise) {
  const Device& asker = world.device(a);
  const Device& peer = world.device(b);
  const hal::RangingResult result = exchange_ranging(world, asker, peer, time_s, noise);
  const double out_s =
      peer.oscillator().true_s(result.peer_received) - asker.oscillator().true_s(result.sent);
  const double back_s =
      asker.oscillator().true_s(result.received) - peer.oscillator().true_s(result.peer_replied);
  return {(out_s + back_s) / 2 * kLightSpeed - (asker.ecef(time_s) - peer.ecef(time_s)).norm(),
          (out_s - back_s) / 2 * kLightSpeed};
}

TEST(Assistance, ErrorsFillTheirLimitsAndHalfIsCommon) {
  const World world(steady(20, "copies = 100" + event("clock_jump", "jump_ppm = 1\njump_us = 1e5")));
  Moments all;
  Moments venue_means;
  double venue_sum = 0;
  for (DeviceId id = 1; id <= world.device_count(); ++id) {
    const Device& device = world.device(id);
    const hal::Assistance given = read_assistance(world, device, 100);
    const double time_error_s = given.time - world.gps_time(device.oscillator().true_s(given.at));
    ASSERT_LE(std::abs(time_error_s), given.time_limit_s);
    ASSERT_LE((gnss::to_ecef(given.position) - device.ecef(100)).norm(), given.position_limit_m);
    ASSERT_NEAR(given.frequency_ppm, 1e6 * device.oscillator().frequency_error(100),
                given.frequency_limit_ppm);
    all.add(time_error_s);
    venue_sum += time_error_s;
    if (id % 20 == 0) venue_means.add(std::exchange(venue_sum, 0) / 20);
  }
  EXPECT_NEAR(all.rms(), 0.0078, 0.001);
  EXPECT_NEAR(venue_means.rms(), 0.0059, 0.001);
}

TEST(Assistance, BadAssistIsFarOffInOneDirectionAndClaimsTheUsualLimit) {
  const World world(steady(2, event("bad_assist", "position_m = 8000")));
  const auto error = [&](DeviceId id) -> Vec3 {
    return gnss::to_ecef(read_assistance(world, world.device(id), 61).position) - world.device(id).ecef(61);
  };
  EXPECT_NEAR(error(1).norm(), 8000, 150);
  EXPECT_LT((error(1) - error(2)).norm(), 300);
  EXPECT_GT((error(1) - error(2)).norm(), 10) << "assistance gives away the relative position";
  EXPECT_EQ(read_assistance(world, world.device(1), 61).position_limit_m, 300);
}

TEST(Assistance, OneThatDoesNotFollowKeepsItsFirstPlaceAndSaysSo) {
  for (const bool follows : {false, true}) {
    const std::string assist = follows ? "" : "[assist]\nfollows = false";
    const World world(steady(1, assist + event("carry", "speed_m_s = 100")));
    const hal::Assistance first = read_assistance(world, world.device(1), 0);
    const hal::Assistance later = read_assistance(world, world.device(1), 69);
    EXPECT_EQ(later.position_follows, follows);
    EXPECT_NEAR((gnss::to_ecef(later.position) - gnss::to_ecef(first.position)).norm(), follows ? 900 : 0,
                follows ? 150 : 0);
  }
}

// The readings of a device's barometer in the second before `time_s`.
std::vector<hal::BarometerSample> barometer_readings(const World& world, DeviceId id, double time_s) {
  LinkEnd link(world, id);
  SensorFeed feed(world, id, link);
  feed.poll(time_s - 1);
  return feed.poll(time_s).barometer;
}

TEST(Sensors, AShareOfTheDevicesHaveBarometersWhichReadAsTheyWouldAmongAll) {
  const World all(steady(200, ""));
  const World some(steady(200, "barometers = 0.3"));
  int fitted = 0;
  for (DeviceId id = 1; id <= some.device_count(); ++id) {
    const auto readings = barometer_readings(some, id, 5);
    EXPECT_EQ(barometer_readings(some, id, 9).size(), readings.size());
    if (readings.empty()) continue;
    ++fitted;
    EXPECT_EQ(readings.front().height_m, barometer_readings(all, id, 5).at(0).height_m);
  }
  EXPECT_NEAR(fitted, 60, 20);
}

TEST(Sensors, ALiftRaisesADeviceAndItsBarometerUnlessThatIsStuckOrSilent) {
  const std::string lift =
      "[[event]]\nkind = 'carry'\nat_s = 5\nfor_s = 10\nspeed_m_s = 6\nvertical = true\n";
  const auto with_barometer = [&](const std::string& fault) {
    return World(
        steady(1, "\n" + lift + "[[event]]\nkind = 'bad_barometer'\nat_s = 4\nfor_s = 16\n" + fault));
  };
  const auto rise_m = [](const World& world, double time_s) {
    return barometer_readings(world, 1, time_s).at(0).height_m -
           barometer_readings(world, 1, 3).at(0).height_m;
  };
  const World sound = with_barometer("offset_m = 0");
  EXPECT_TRUE(
      (sound.device(1).motion(18).position - sound.device(1).walk(18).position).isApprox(Vec3(0, 0, 60)));
  EXPECT_NEAR(rise_m(sound, 18), 60, 2);
  const World stuck = with_barometer("stuck = true");
  EXPECT_NEAR(rise_m(stuck, 18), 0, 2);
  EXPECT_NEAR(rise_m(stuck, 22), 60, 2);
  const World silent = with_barometer("silent = true");
  EXPECT_TRUE(barometer_readings(silent, 1, 18).empty());
  EXPECT_NEAR(rise_m(silent, 22), 60, 2);
}

TEST(Sensors, MotionAndBarometerHaveTheirErrorsAndMissACarry) {
  const World world(steady(2, "copies = 500\nwalking = 1" + event("carry", "at_s = 0\nspeed_m_s = 15")));
  Moments along;
  Moments across;
  Moments height;
  Moments height_difference;
  double last_height_error_m = 0;
  for (DeviceId id = 1; id <= world.device_count(); ++id) {
    const Device& device = world.device(id);
    const double error_m =
        read_barometer(world, device, 1, Key(id)).height_m - gnss::to_geodetic(device.ecef(1)).height_m;
    height.add(error_m);
    if (id % 2 == 0) height_difference.add(error_m - last_height_error_m);
    last_height_error_m = error_m;
    const Vec2 walk = device.walk(0.2).velocity.head<2>();
    if (walk.norm() < 1.4) continue;
    const hal::MotionSample sample = read_motion(world, device, 0.2, Key(id));
    along.add(walk.dot(Vec2(sample.east_m_s, sample.north_m_s)) / walk.squaredNorm());
    across.add(walk.dot(Vec2(sample.north_m_s, -sample.east_m_s)) / walk.squaredNorm());
  }
  EXPECT_NEAR(along.mean(), 0.985, 0.02);
  EXPECT_NEAR(along.sigma(), std::hypot(0.05, 0.1 / 1.6), 0.015);
  EXPECT_NEAR(across.rms(), std::hypot(10 * kRadPerDeg, 0.1 / 1.6), 0.03);
  EXPECT_NEAR(height.rms(), 8.07, 0.8);
  EXPECT_NEAR(height_difference.rms(), std::numbers::sqrt2 * std::hypot(1, 0.3), 0.15);
}

TEST(Accelerometer, ItsTiltDriftsByATenthOfADegreeASecond) {
  const World world(steady(400, "walking = 0"));
  Moments level;
  Moments drift;
  for (DeviceId id = 1; id <= world.device_count(); ++id) {
    const auto east_m_s2 = [&](double time_s) {
      return read_acceleration(world, world.device(id), time_s, Key(id)).east_m_s2;
    };
    level.add(east_m_s2(10));
    drift.add((east_m_s2(12) - east_m_s2(10)) / 2);
  }
  EXPECT_NEAR(drift.rms() / 9.81 / kRadPerDeg, 0.1, 0.01);
  EXPECT_NEAR(level.rms(), 0.66, 0.07);
}

TEST(Accelerometer, FeelsARideUpToItsFullScale) {
  const auto felt_m_s2 = [](const std::string& ride, double time_s) {
    const auto read = [&](const std::string& events) {
      const World world(steady(1, "walking = 0" + events));
      const hal::AccelerationSample sample = read_acceleration(world, world.device(1), time_s, Key(1));
      return Vec2(sample.east_m_s2, sample.north_m_s2);
    };
    return Vec2(read(event("carry", "at_s = 10\nfor_s = 30\n" + ride)) - read(""));
  };
  EXPECT_NEAR(felt_m_s2("speed_m_s = 20\naccel_m_s2 = 1.2", 15).norm(), 1.2, 0.05);
  EXPECT_NEAR(felt_m_s2("speed_m_s = 5", 10.05).norm(), 50, 2);
  EXPECT_EQ(felt_m_s2("speed_m_s = 5", 15).norm(), 0);
  EXPECT_NEAR(felt_m_s2("speed_m_s = 100", 40.05).x(), -16 * 9.81, 3);
}

TEST(Accelerometer, SaturatesOnAHopBetweenTwoReadings) {
  const World world(steady(1, "walking = 0" + event("carry", "at_s = 10.01\nfor_s = 0.08\nspeed_m_s = 100")));
  EXPECT_GT(read_acceleration(world, world.device(1), 10.1, Key(1)).east_m_s2, 150);
  EXPECT_LT(read_acceleration(world, world.device(1), 10.2, Key(1)).east_m_s2, 5);
}

TEST(Accelerometer, IsThereOnlyIfTheScenarioSaysSo) {
  for (const bool has_one : {false, true}) {
    Scenario scenario = steady(1);
    scenario.device.accelerometer = has_one;
    const World world(scenario);
    LinkEnd link(world, 1);
    EXPECT_EQ(SensorFeed(world, 1, link).poll(2).acceleration.size(), has_one ? 20 : 0);
  }
}

TEST(Ranging, NoiseIsAlikeInRangeAndClock) {
  const World world(steady(2, "walking = 0\n[ranging]\nblocked = 0"));
  const double sigma_m = 1 + 0.01 * (world.device(1).ecef(0) - world.device(2).ecef(0)).norm();
  Moments range;
  Moments clock;
  for (int k = 0; k < 4000; ++k) {
    const RangingErrors errors = ranging_errors(world, 1, 2, k * 0.025, Key(k));
    range.add(errors.range_m / sigma_m);
    clock.add(errors.clock_m / sigma_m);
  }
  EXPECT_NEAR(range.mean(), 0, 0.05);
  EXPECT_NEAR(range.rms(), 1, 0.05);
  EXPECT_NEAR(clock.rms(), 1, 0.05);
}

TEST(Ranging, BlockedPairsAndBadDevicesReadLong) {
  const World world(steady(60, "radius_m = 1\nfloors = 1\n[ranging]\nsigma_m = 0" +
                                   event("bad_ranging", "excess_m = 25\nshare = 0.02")));
  Moments excess;
  Moments persists;
  for (DeviceId a = 1; a <= 60; ++a) {
    for (DeviceId b = 1; b < a; ++b) {
      const double error_m = ranging_errors(world, a, b, 20, Key(a)).range_m;
      excess.add(error_m);
      if (error_m > 1)
        persists.add(std::abs(ranging_errors(world, b, a, 21, Key(b)).range_m - error_m) < 0.5);
    }
  }
  EXPECT_NEAR(excess.mean(), 0.3 * 4, 0.2);
  EXPECT_NEAR(persists.mean(), 0.9, 0.05);
  EXPECT_GT(
      ranging_errors(world, first_not_drawn(world, 0), world.population().drawn[0][0], 61, Key(1)).range_m,
      24.5);
}

TEST(Ranging, AnEventThatDrewBothEndsCountsOnceAndEventsAddUp) {
  const World world(steady(2, "radius_m = 1\nfloors = 1\n[ranging]\nsigma_m = 0\nblocked = 0" +
                                  event("bad_ranging", "excess_m = 25") +
                                  event("bad_ranging", "at_s = 65\nexcess_m = 10\nshare = 0.5")));
  EXPECT_NEAR(ranging_errors(world, 1, 2, 61, Key(1)).range_m, 25, 0.5);
  EXPECT_NEAR(ranging_errors(world, 1, 2, 66, Key(1)).range_m, 35, 0.5);
  EXPECT_NEAR(ranging_errors(world, 2, 1, 66, Key(1)).range_m, 35, 0.5);
}

TEST(SensorFeed, DeliversEachInputAtItsRate) {
  const World world(steady(5));
  LinkEnd link(world, 1);
  SensorFeed feed(world, 1, link);
  std::array<std::size_t, 5> counts{};
  for (int step = 0; step < 100; ++step) {
    const hal::Readings readings = feed.poll(0.099 + step * 0.1);
    counts[0] += readings.navigation ? 1 : 0;
    counts[1] += readings.assistance ? 1 : 0;
    counts[2] += readings.neighbours.value_or(std::vector<DeviceId>{}).size();
    counts[3] += readings.motion.size();
    counts[4] += readings.barometer.size();
  }
  EXPECT_THAT(counts, testing::ElementsAre(1, 10, 40, 100, 10));
  EXPECT_LE(feed.poll(50).motion.size(), 31);
  feed.restart(50.1);
  const hal::Readings readings = feed.poll(50.1);
  EXPECT_TRUE(readings.navigation && readings.assistance && readings.neighbours);
}

TEST(SensorFeed, RangingIsLimitedDelayedAndCharged) {
  const World world(steady(2, "[link]\nloss = 0"));
  LinkEnd link(world, 1);
  SensorFeed feed(world, 1, link);
  for (int k = 0; k < 12; ++k) EXPECT_EQ(feed.request_ranging(2, 5, k), k < 8);
  EXPECT_EQ(link.link_bytes(5), 800);
  EXPECT_TRUE(feed.poll(5.049).ranging.empty());
  std::multiset<std::optional<hal::RangingToken>> tokens;
  for (const hal::RangingResult& result : feed.poll(5.302).ranging) tokens.insert(result.token);
  EXPECT_EQ(tokens, (decltype(tokens){0, 1, 2, 3, 4, 5, 6, 7}));
  EXPECT_FALSE(feed.request_ranging(2, 5.9));
  EXPECT_TRUE(feed.request_ranging(2, 6));
  EXPECT_FALSE(feed.request_ranging(999, 6));
}

TEST(SensorFeed, ADeadOrCutOffPeerIsStillListedButDoesNotAnswer) {
  for (const std::string& fault :
       {event("kill", "share = 0.5"), event("partition", "share = 0.5\none_way = true")}) {
    const World world(steady(2, "[link]\nloss = 0" + fault));
    const DeviceId self = first_not_drawn(world, 0);
    LinkEnd link(world, self);
    SensorFeed feed(world, self, link);
    EXPECT_TRUE(feed.request_ranging(3 - self, 65));
    const hal::Readings readings = feed.poll(66);
    EXPECT_TRUE(readings.ranging.empty());
    EXPECT_EQ(readings.neighbours, std::vector<DeviceId>{3 - self});
  }
}

TEST(SensorFeed, AFixedListIsExactAndHasThoseOutOfRangeToo) {
  for (const bool is_fixed : {false, true}) {
    const World world(
        steady(3, std::string("[link]\nrange_m = 0\nfixed_list = ") + (is_fixed ? "true" : "false")));
    LinkEnd link(world, 2);
    const hal::Readings readings = SensorFeed(world, 2, link).poll(1);
    EXPECT_EQ(readings.neighbours, (is_fixed ? std::vector<DeviceId>{1, 3} : std::vector<DeviceId>{}));
    EXPECT_EQ(readings.neighbours_are_exact, is_fixed);
  }
}

TEST(SensorFeed, SoloHasNoNeighboursAndNoRanging) {
  const World world(steady(2));
  LinkEnd link(world, 1);
  SensorFeed feed(world, 1, link, true);
  EXPECT_EQ(feed.poll(1).neighbours, std::vector<DeviceId>{});
  EXPECT_FALSE(feed.request_ranging(2, 1));
}

}  // namespace
}  // namespace canopy::world
