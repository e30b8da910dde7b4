// What the events do to a device's signal, motion, clock and sensors.
#include "support.h"
#include "world/hardware/sensors.h"

namespace canopy::world {
namespace {

TEST(Events, ARepeaterGivesAllOneAntennaLaterByTheirDistanceFromTheCentre) {
  const World world(steady(2, "cn0_dbhz = 15" + event("repeater", "offset_m = 200")));
  EXPECT_NEAR(world.device(1).antenna(65).position.norm(), 200, 1e-9);
  for (const DeviceId id : {1, 2}) {
    const Device& device = world.device(id);
    EXPECT_EQ(device.antenna(65).position, world.device(1).antenna(61).position);
    EXPECT_EQ(device.antenna(65).velocity, Vec3::Zero());
    EXPECT_NEAR(device.antenna(65).relay_m, (device.ecef(65) - device.site().centre_ecef).norm(), 1e-6);
    EXPECT_NEAR(device.median_cn0_dbhz(65) - device.median_cn0_dbhz(59), 20, 1e-9);
    EXPECT_EQ(device.antenna(70).relay_m, 0);
  }
}

TEST(Events, ARideReachesAndLeavesItsSpeedAtItsRate) {
  const Event ride = steady(1, event("carry", "speed_m_s = -20\naccel_m_s2 = 4")).events[0];
  for (const auto [time_s, east_m, speed_m_s] : std::vector<std::array<double, 3>>{
           {59, 0, 0}, {62, -8, -8}, {70, -150, -20}, {74, -198, -4}, {99, -200, 0}}) {
    EXPECT_NEAR(carried(ride, time_s).position.x(), east_m, 1e-9) << time_s;
    EXPECT_NEAR(carried(ride, time_s).velocity.x(), speed_m_s, 1e-9) << time_s;
  }
  const Event brief = steady(1, event("carry", "speed_m_s = 20\naccel_m_s2 = 1")).events[0];
  EXPECT_NEAR(carried(brief, 70).velocity.x(), 10, 1e-9);
  EXPECT_NEAR(carried(brief, 99).position.x(), 100, 1e-9);
}

TEST(Events, ASilentGapTakesTimeOffTheCountAndShowsNothingElse) {
  const World world(steady(1, event("sample_gap", "gap_ms = 200\nsilent = true")));
  const World sound(steady(1));
  EXPECT_NEAR(world.device(1).oscillator().bias_s(80) - sound.device(1).oscillator().bias_s(80), -2, 1e-9);
  for (int ms = 0; ms < 1000; ++ms) EXPECT_FALSE(world.device(1).sample_dropped(65 + ms * 1e-3));
}

TEST(Events, WrongTimeAndWrongPressureChangeNothingElse) {
  const World world(steady(1, event("bad_assist", "time_s = -7") + event("bad_barometer", "offset_m = 200")));
  const World sound(steady(1));
  for (const double time_s : {59, 65, 70}) {
    const double in_force = time_s == 65 ? 1 : 0;
    const hal::Assistance told = read_assistance(world, world.device(1), time_s);
    const hal::Assistance usual = read_assistance(sound, sound.device(1), time_s);
    EXPECT_NEAR(told.time - usual.time, -7 * in_force, 1e-9);
    EXPECT_EQ(told.time_limit_s, usual.time_limit_s);
    EXPECT_EQ(told.position.lat_deg, usual.position.lat_deg);
    EXPECT_NEAR(read_barometer(world, world.device(1), time_s, Key(1)).height_m -
                    read_barometer(sound, sound.device(1), time_s, Key(1)).height_m,
                200 * in_force, 1e-6);
  }
}

}  // namespace
}  // namespace canopy::world
