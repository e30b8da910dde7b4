// canopy sensors.
#include <fmt/core.h>

#include <thread>

#include "cli/commands.h"
#include "standalone/iio.h"
#include "standalone/sensor_gate.h"

namespace canopy::cli {
namespace {

using Sensor = reckoning::RawReading::Sensor;

constexpr int kRateHz = 50;

struct Options {
  std::filesystem::path devices = "/sys/bus/iio/devices";
  std::optional<double> declination_deg;
  std::vector<double> own_field_ut{0, 0, 0};
  std::optional<double> seconds;
};

std::vector<Sensor> usable(const standalone::IioSensors& sensors, const Options& options) {
  std::vector<Sensor> found;
  // The gyroscope comes first, so that the attitude is new when the force is read.
  for (const Sensor sensor : {Sensor::kGyroscope, Sensor::kMagnetometer, Sensor::kAccelerometer}) {
    if (sensors.has(sensor)) found.push_back(sensor);
  }
  if (found.empty() && !sensors.has_barometer())
    throw InputError(options.devices.string() + " has no accelerometer, gyroscope, compass or barometer");
  if (sensors.has(Sensor::kMagnetometer) && !options.declination_deg)
    throw InputError(
        "the compass needs --declination-deg: by how much magnetic north lies east of true north here");
  if (found.size() < 3)
    fmt::print(stderr, "canopy: a walker's motion needs an accelerometer, a gyroscope and a compass\n");
  return found;
}

std::string lines_of_turn(const standalone::IioSensors& sensors, std::span<const Sensor> kinds,
                          bool with_pressure, const Options& options) {
  static const standalone::Boot boot = standalone::Boot::present();
  std::string lines;
  for (const Sensor sensor : kinds) {
    reckoning::RawReading reading{boot.now_ns(), sensor, sensors.read(sensor),
                                  options.declination_deg.value_or(0)};
    if (sensor == Sensor::kMagnetometer) reading.value -= Vec3(options.own_field_ut.data());
    lines += standalone::sensor_json({reading.at, reading, boot.id});
  }
  if (!with_pressure) return lines;
  return lines + fmt::format(R"({{"boot_id":"{}","boottime_ns":{},"kind":"barometer","pressure_pa":{:.2f}}})"
                             "\n",
                             boot.id, boot.now_ns(), sensors.read_pressure_pa());
}

// One write for each turn, so that other drivers can share the pipe. A busy sensor costs only its turn.
void write_readings(const Options& options) {
  constexpr int kMostFailedTurns = 5 * kRateHz;
  const standalone::IioSensors sensors(options.devices);
  const std::vector<Sensor> kinds = usable(sensors, options);
  auto due = std::chrono::steady_clock::now();
  int failed = 0;
  for (std::int64_t turn = 0; static_cast<double>(turn) < options.seconds.value_or(INFINITY) * kRateHz;
       ++turn) {
    try {
      fmt::print("{}",
                 lines_of_turn(sensors, kinds, sensors.has_barometer() && turn % kRateHz == 0, options));
      failed = 0;
    } catch (const InputError& error) {
      if (++failed == kMostFailedTurns) throw;
      if (failed == 1) fmt::print(stderr, "canopy: {}\n", error.what());
    }
    if (std::fflush(stdout) != 0) return;
    due = std::max(due + std::chrono::microseconds(1'000'000 / kRateHz), std::chrono::steady_clock::now());
    std::this_thread::sleep_until(due);
  }
}

}  // namespace

void add_sensors_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand(
      "sensors", "Print this machine's motion sensors and barometer, for canopyd --sensors");
  const auto options = std::make_shared<Options>();
  command->add_option("--devices", options->devices, "The folder of Linux's IIO devices")
      ->capture_default_str();
  command->add_option("--declination-deg", options->declination_deg, "Magnetic north, east of true north")
      ->check(CLI::Range(-180.0, 180.0).description(""));
  command
      ->add_option("--own-field-ut", options->own_field_ut, "X,Y,Z of the field of the device's own magnets")
      ->delimiter(',')
      ->expected(3)
      ->check(CLI::Range(-5000.0, 5000.0).description(""));
  command->add_option("--seconds", options->seconds, "Stop after this long")->check(CLI::PositiveNumber);
  command->callback([options] { write_readings(*options); });
}

}  // namespace canopy::cli
