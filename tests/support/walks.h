// Real walks with a phone, as Android logged them, and how far dead reckoning errs on their straight legs.
#pragma once

#include <zlib.h>

#include <array>
#include <complex>
#include <filesystem>
#include <memory>
#include <sstream>

#include "reckoning/reckoner.h"

namespace canopy::testing {

struct Waypoint {
  LocalNs at = 0;
  std::complex<double> place_m;  // east and north, on a map whose north is the compass's
};

struct Walk {
  std::vector<reckoning::RawReading> readings;
  std::vector<Waypoint> waypoints;
};

// The file may be compressed. Lines of other kinds are passed over.
inline Walk read_walk(const std::filesystem::path& file) {
  using Sensor = reckoning::RawReading::Sensor;
  const std::unique_ptr<gzFile_s, int (*)(gzFile)> in(gzopen(file.c_str(), "r"), gzclose);
  if (!in) throw std::runtime_error("cannot read " + file.string());
  Walk walk;
  for (std::array<char, 512> line{}; gzgets(in.get(), line.data(), line.size()) != nullptr;) {
    std::int64_t ms = 0;
    std::string kind;
    Vec3 value = Vec3::Zero();
    std::istringstream(line.data()) >> ms >> kind >> value.x() >> value.y() >> value.z();
    const LocalNs at = ms * kNsPerMs;
    if (kind == "TYPE_WAYPOINT") walk.waypoints.push_back({at, {value.x(), value.y()}});
    if (kind == "TYPE_ACCELEROMETER") walk.readings.push_back({at, Sensor::kAccelerometer, value});
    if (kind == "TYPE_GYROSCOPE") walk.readings.push_back({at, Sensor::kGyroscope, value});
    if (kind == "TYPE_MAGNETIC_FIELD") walk.readings.push_back({at, Sensor::kMagnetometer, value});
  }
  return walk;
}

struct LegErrors {
  std::vector<double> heading_deg;  // clockwise
  std::vector<double> scale;        // 0.1 if the leg is reckoned a tenth too long

  static double size_at(std::vector<double> errors, double share) {
    for (double& error : errors) error = std::abs(error);
    std::ranges::sort(errors);
    return errors.at(static_cast<std::size_t>(share * static_cast<double>(errors.size())));
  }

  // Takes every leg of 8 m or more between two waypoints.
  void add(const Walk& walk) {
    constexpr double kLeastM = 8;
    reckoning::Reckoner reckoner;
    std::vector<hal::MotionSample> motions;
    for (const reckoning::RawReading& reading : walk.readings) {
      for (const hal::MotionSample& motion : reckoner.add(reading).motion) motions.push_back(motion);
    }
    for (std::size_t k = 1; k < walk.waypoints.size(); ++k) {
      const Waypoint& from = walk.waypoints[k - 1];
      const Waypoint& to = walk.waypoints[k];
      if (std::abs(to.place_m - from.place_m) < kLeastM) continue;
      std::complex<double> moved_m;
      for (const hal::MotionSample& motion : motions) {
        if (motion.at > from.at && motion.at <= to.at)
          moved_m += std::complex(motion.east_m_s, motion.north_m_s) * 0.1;
      }
      const std::complex<double> ratio = moved_m / (to.place_m - from.place_m);
      heading_deg.push_back(-std::arg(ratio) / kRadPerDeg);
      scale.push_back(std::abs(ratio) - 1);
    }
  }
};

}  // namespace canopy::testing
