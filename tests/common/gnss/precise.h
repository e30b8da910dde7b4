// Precise orbits, from an SP3 file on GPS time.
#pragma once

#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "base/types.h"
#include "gnss/satellite.h"
#include "gnss/time.h"
#include "support/data.h"

namespace canopy::gnss {

struct Precise {
  GpsTime time;
  SatelliteId id;
  Vec3 position;
};

inline std::vector<Precise> read_precise(const char* name) {
  std::ifstream file(testing::outside_data(name));
  std::vector<Precise> records;
  GpsTime time;
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("* ")) {
      std::array<int, 5> parts{};
      std::istringstream(line.substr(2)) >> parts[0] >> parts[1] >> parts[2] >> parts[3] >> parts[4];
      time = parse_utc(
          fmt::format("{}-{:02}-{:02}T{:02}:{:02}:00Z", parts[0], parts[1], parts[2], parts[3], parts[4]));
      time.seconds -= leap_seconds_at(time);
    }
    const std::optional<SatelliteId> id =
        line.starts_with('P') ? parse_satellite(line.substr(1, 3)) : std::nullopt;
    if (!id) continue;
    Vec3 kilometres;
    std::istringstream(line.substr(4)) >> kilometres.x() >> kilometres.y() >> kilometres.z();
    if (!kilometres.isZero()) records.push_back({time, *id, 1000 * kilometres});
  }
  return records;
}

}  // namespace canopy::gnss
