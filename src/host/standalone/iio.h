// Reads the inertial sensors, the compass and the barometer that Linux's Industrial I/O shows in sysfs.
#pragma once

#include <filesystem>

#include "reckoning/raw_reading.h"

namespace canopy::standalone {

class IioSensors {
 public:
  // Takes the first sensor of each kind among the folder's devices. Throws InputError.
  explicit IioSensors(const std::filesystem::path& devices);

  bool has(reckoning::RawReading::Sensor sensor) const { return !triad(sensor).axes.front().file.empty(); }
  bool has_barometer() const { return !pressure_.file.empty(); }

  // In the units and axes of a RawReading. These throw InputError if the sensor does not answer.
  Vec3 read(reckoning::RawReading::Sensor sensor) const;
  double read_pressure_pa() const;

 private:
  struct Channel {
    static Channel find(const std::filesystem::path& device, const std::string& type,
                        const std::string& axis);
    double read() const;

    std::filesystem::path file;
    double offset = 0;
    double scale = 1;
  };
  struct Triad {
    std::array<Channel, 3> axes;
    Mat3 mount = Mat3::Identity();  // from the chip's axes to the device's
  };

  const Triad& triad(reckoning::RawReading::Sensor sensor) const {
    return triads_.at(static_cast<std::size_t>(sensor));
  }

  std::array<Triad, 3> triads_;
  Channel pressure_;
};

}  // namespace canopy::standalone
