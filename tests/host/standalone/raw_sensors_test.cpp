// From a folder like Linux's IIO, through `canopy sensors` and the lines, to the device's readings.
#include <gmock/gmock.h>

#include "frontend/receiver.h"
#include "standalone/sensor_feed.h"
#include "support/program.h"
#include "support/refusal.h"

namespace canopy::standalone {
namespace {

using reckoning::RawReading;
using ::testing::HasSubstr;

class Iio : public ::testing::Test {
 protected:
  void add_device(const std::string& name,
                  const std::vector<std::pair<std::string, std::string>>& files) const {
    std::filesystem::create_directories(dir_ / name);
    for (const auto& [file, text] : files) dir_.write(std::filesystem::path(name) / file, text + "\n");
  }
  testing::Outcome run(const std::string& option = "--declination-deg=15") const {
    return testing::run_canopy({"sensors", "--devices", dir_.path(), "--seconds", "0.01", option});
  }

  testing::Scratch dir_;
};

TEST_F(Iio, GivesEachSensorInThePhonesUnitsAndAxes) {
  add_device("iio:device0", {{"in_accel_x_raw", "100"},
                             {"in_accel_y_raw", "-200"},
                             {"in_accel_z_raw", "16000"},
                             {"in_accel_scale", "0.0005"},
                             {"in_accel_mount_matrix", "0, 1, 0; -1, 0, 0; 0, 0, 1"},
                             {"in_anglvel_x_raw", "12"},
                             {"in_anglvel_y_raw", "2"},
                             {"in_anglvel_z_raw", "2"},
                             {"in_anglvel_offset", "-2"},
                             {"in_anglvel_scale", "0.001"}});
  add_device("iio:device1", {{"in_magn_x_raw", "100"},
                             {"in_magn_y_raw", "100"},
                             {"in_magn_z_raw", "-100"},
                             {"in_magn_x_scale", "0.001"},
                             {"in_magn_y_scale", "0.002"},
                             {"in_magn_z_scale", "0.004"}});
  add_device("iio:device2", {{"in_pressure_input", "101.325"}});
  const testing::Outcome outcome = run();
  ASSERT_EQ(outcome.status, 0) << outcome.err;
  std::istringstream text(outcome.out);
  std::vector<SensorLine> lines;
  for (std::string line; std::getline(text, line);) lines.push_back(parse_sensor_line(line));
  ASSERT_EQ(lines.size(), 4);
  EXPECT_EQ(lines[0].boot_id, Boot::present().id);
  EXPECT_TRUE(std::get<RawReading>(lines[0].reading).value.isApprox(Vec3(0.01, 0, 0)));
  EXPECT_TRUE(std::get<RawReading>(lines[1].reading).value.isApprox(Vec3(10, 20, -40)));
  EXPECT_EQ(std::get<RawReading>(lines[1].reading).declination_deg, 15);
  EXPECT_TRUE(std::get<RawReading>(lines[2].reading).value.isApprox(Vec3(-0.1, -0.05, 8)));
  EXPECT_NEAR(std::get<hal::BarometerSample>(lines[3].reading).height_m, 0, 0.01);
}

TEST_F(Iio, NamesWhatItLacks) {
  EXPECT_THAT(run().err, HasSubstr("has no accelerometer"));
  add_device("iio:device0", {{"in_magn_x_raw", "1"}, {"in_magn_y_raw", "busy"}, {"in_magn_z_raw", "1"}});
  EXPECT_THAT(run("--own-field-ut=1,2,3").err, HasSubstr("--declination-deg"));
  EXPECT_THAT(run().err, HasSubstr("in_magn_y_raw should hold"));
  add_device("iio:device1", {{"in_accel_x_raw", "1"},
                             {"in_accel_y_raw", "1"},
                             {"in_accel_z_raw", "1"},
                             {"sampling_frequency", "1"}});
  EXPECT_THAT(run().err, HasSubstr("at 1 Hz"));
}

TEST(RawLines, ACompassMustStateItsDeclination) {
  EXPECT_THAT(
      testing::refusal([] { parse_sensor_line(R"({"at_ns":1,"kind":"magnetometer","x":1,"y":2,"z":3})"); }),
      HasSubstr("declination_deg"));
}

TEST(RawLines, OfAWalkerReachTheDeviceAsMotion) {
  const testing::Scratch dir;
  std::string text;
  for (LocalNs at = 0; at < 4 * kNsPerSecond; at += 20 * kNsPerMs) {
    const double bounce = 3 * std::sin(4 * kPi * static_cast<double>(at) * 1e-9);
    for (const RawReading& reading :
         {RawReading{at, RawReading::Sensor::kGyroscope},
          RawReading{at, RawReading::Sensor::kMagnetometer, {-20, 0, -40}},
          RawReading{at, RawReading::Sensor::kAccelerometer, {0, 0, 9.8 + bounce}}})
      text += sensor_json({at, reading});
  }
  Settings settings;
  settings.samples.start = gnss::GpsTime{};
  settings.sensors = dir.write("sensors", text);
  frontend::Feeder feeder(hal::kSamplesPerMs);
  LocalNs now = 0;
  feeder.set_clock(0, 0);
  frontend::Receiver receiver(feeder.path(), [&] { return now; });
  now = 4 * kNsPerSecond;
  const Warn warn = [](const std::string& warning) { ADD_FAILURE() << warning; };
  SensorFeed(settings, warn, feeder).pump(now);
  const std::vector<hal::MotionSample> motion = receiver.poll().motion;
  ASSERT_FALSE(motion.empty());
  EXPECT_NEAR(motion.back().east_m_s, 1.1, 0.2);
  EXPECT_NEAR(motion.back().north_m_s, 0, 0.02);
}

}  // namespace
}  // namespace canopy::standalone
