// Ranging, neighbours, motion, height and a rough position as lines of JSON, as docs/hardware.md describes
// them.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "frontend/feeder.h"
#include "reckoning/raw_reading.h"
#include "standalone/rough_position.h"

namespace canopy::standalone {

inline constexpr std::size_t kMaxSensorLineBytes = 256 << 10;
// A recording's lines are in order to within this.
inline constexpr LocalNs kMostDisorderNs = 2 * kNsPerSecond;

// The times of a recording's line count from its first sample. Those of a live line are on CLOCK_BOOTTIME.
struct SensorLine {
  LocalNs at = 0;  // when the device may first know it
  std::variant<hal::MotionSample, hal::AccelerationSample, hal::BarometerSample, hal::RangingResult,
               reckoning::RawReading, RoughPosition, std::vector<frontend::Neighbour>>
      reading;
  std::string boot_id{};  // of a live line

  bool is_live() const { return !boot_id.empty(); }
  bool is_position() const { return std::holds_alternative<RoughPosition>(reading); }
  bool is_list() const { return std::holds_alternative<std::vector<frontend::Neighbour>>(reading); }
};

inline bool is_blank_line(std::string_view text) {
  return text.find_first_not_of(" \t\r") == std::string_view::npos;
}
// Throws InputError.
SensorLine parse_sensor_line(std::string_view text);
// A driver that is killed in mid-line leaves its successor's first line joined to the stump. This gives the
// whole line or else that successor's, if either can be read.
std::optional<SensorLine> salvage_sensor_line(std::string_view text);
// Each with its newline.
std::string sensor_json(const SensorLine& line);
std::string request_json(const frontend::RangingRequest& request);

// From "7=192.0.2.7:4710". Throws InputError.
frontend::Neighbour parse_neighbour(std::string_view text, os::NoInterface rule = os::NoInterface::kRefuse);

}  // namespace canopy::standalone
