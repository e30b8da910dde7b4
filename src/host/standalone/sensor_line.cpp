#include "standalone/sensor_line.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <charconv>
#include <cmath>

namespace canopy::standalone {
namespace {

using Neighbours = std::vector<frontend::Neighbour>;
using Object = simdjson::dom::object;

constexpr std::int64_t kMaxNs = std::int64_t{1} << 60;
constexpr double kMaxSpeedMS = 1000;
constexpr double kMaxAccelerationMS2 = 100'000;
constexpr double kMaxHeightM = 100'000;
constexpr double kMostPositionLimitM = 30'000;
constexpr double kLeastDistanceM = -20;  // noise can make a distance negative
constexpr double kMostDistanceM = 50'000;

// JSON has one kind of number, and some writers give a whole one a point or an exponent. Such a number has
// been through a double, so it counts only up to `exact_up_to`.
bool read(simdjson::simdjson_result<simdjson::dom::element> member, std::int64_t& value, double exact_up_to) {
  if (member.get(value) == simdjson::SUCCESS) return true;
  double real = 0;
  if (member.get(real) != simdjson::SUCCESS || real != std::trunc(real) || std::abs(real) > exact_up_to)
    return false;
  value = static_cast<std::int64_t>(real);
  return true;
}

bool read(simdjson::simdjson_result<simdjson::dom::element> member, double& value, double /*exact_up_to*/) {
  return member.get(value) == simdjson::SUCCESS;
}

template <typename T>
T number(Object object, std::string_view name, T least, T most, double exact_up_to = 0x1p53) {
  T value{};
  if (!read(object.at_key(name), value, exact_up_to) || value < least || value > most) {
    throw InputError(fmt::format("`{}` must be {} from {} to {}", name,
                                 std::is_integral_v<T> ? "an integer" : "a number", least, most));
  }
  return value;
}

// A double rounds it by 128 ns at most. That would spoil a ranging timestamp, but not the date of a reading.
LocalNs instant(Object object, std::string_view name) {
  return number<std::int64_t>(object, name, 0, kMaxNs, kMaxNs);
}

// A writer that has no value for an optional member may give null.
bool has(Object object, std::string_view name) {
  const auto member = object.at_key(name);
  return member.error() == simdjson::SUCCESS && !member.is_null();
}

// It is text, because many tools round a large number.
std::optional<hal::RangingToken> parse_token(Object object) {
  if (!has(object, "token")) return std::nullopt;
  std::string_view text;
  if (object.at_key("token").get(text) == simdjson::SUCCESS) {
    hal::RangingToken token = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), token);
    if (error == std::errc() && end == text.data() + text.size()) return token;
  }
  throw InputError("`token` must be the string that the request had");
}

std::string parse_boot_id(Object object) {
  if (!has(object, "boot_id") && !has(object, "boottime_ns")) return "";
  std::string_view text;
  if (object.at_key("boot_id").get(text) != simdjson::SUCCESS || text.empty() ||
      text.find_first_not_of("0123456789abcdef-") != std::string_view::npos)
    throw InputError("`boot_id` must be the text of /proc/sys/kernel/random/boot_id, without its newline");
  return std::string(text);
}

// In a recording, a result without a token is on the recording's own count.
hal::RangingResult parse_ranging(Object object, LocalNs at, bool is_live) {
  hal::RangingResult result{.peer = static_cast<DeviceId>(number<std::int64_t>(
                                object, "peer", 1, std::numeric_limits<DeviceId>::max())),
                            .token = parse_token(object)};
  const bool is_recorded = !is_live && !result.token;
  if (has(object, "distance_m")) {
    result.sent = has(object, "sent_ns") ? instant(object, "sent_ns") : is_recorded ? at : 0;
    result.distance_m = number(object, "distance_m", kLeastDistanceM, kMostDistanceM);
    return result;
  }
  const auto stamp = [&](std::string_view name) {
    return number<std::int64_t>(object, name, 0, std::numeric_limits<std::int64_t>::max());
  };
  result.sent = stamp("sent_ns");
  result.peer_received = stamp("peer_received_ns");
  result.peer_replied = stamp("peer_replied_ns");
  result.received = stamp("received_ns");
  if (result.received < result.sent || result.peer_replied < result.peer_received) {
    throw InputError("the timestamps of a ranging exchange run backwards");
  }
  if (has(object, "sent_is_local") &&
      object.at_key("sent_is_local").get(result.sent_is_local) != simdjson::SUCCESS)
    throw InputError("`sent_is_local` must be true or false");
  result.sent_is_local |= is_recorded;
  return frontend::with_short_counts(result);
}

hal::AccelerationSample parse_acceleration(Object object, LocalNs at) {
  using Sample = hal::AccelerationSample;
  Sample sample{at, number(object, "east_m_s2", -kMaxAccelerationMS2, kMaxAccelerationMS2),
                number(object, "north_m_s2", -kMaxAccelerationMS2, kMaxAccelerationMS2)};
  if (has(object, "span_ns"))
    sample.span = number(object, "span_ns", Sample::kShortestSpanNs, Sample::kLongestSpanNs);
  return sample;
}

// In the order of RawReading::Sensor.
constexpr std::array<std::string_view, 3> kRawKinds{"accelerometer", "gyroscope", "magnetometer"};

reckoning::RawReading parse_raw(Object object, LocalNs at, reckoning::RawReading::Sensor sensor) {
  constexpr double kMost = 10'000;
  reckoning::RawReading reading{at, sensor};
  for (int axis = 0; axis < 3; ++axis)
    reading.value[axis] = number(object, std::string_view("xyz").substr(axis, 1), -kMost, kMost);
  if (sensor == reckoning::RawReading::Sensor::kMagnetometer)
    reading.declination_deg = number(object, "declination_deg", -180.0, 180.0);
  return reading;
}

// From the highest summit to the deepest mine.
double pressure_pa(Object object, std::string_view name) try {
  return number(object, name, 3e4, 2e5);
} catch (const InputError& error) {
  throw InputError(fmt::format("{} pascals. A hectopascal is 100 of them", error.what()));
}

// The height at which the International Standard Atmosphere has this pressure.
double pressure_height_m(Object object, std::string_view name) {
  return 44330.8 * (1 - std::pow(pressure_pa(object, name) / 101325, 0.190263));
}

// A difference of pressure spans a height in proportion to the air's absolute temperature. A building's air
// is warmer than the standard atmosphere, by 6% in a city at 1,600 m.
double reference_error_m(Object object, double own_m) {
  constexpr double kRoomC = 22;
  const double air_k =
      273.15 + (has(object, "temperature_c") ? number(object, "temperature_c", -60.0, 60.0) : kRoomC);
  const double surveyed_m = number(object, "reference_height_m", -kMaxHeightM, kMaxHeightM);
  const double reference_m = has(object, "reference_error_m") && !has(object, "reference_pressure_pa")
                                 ? surveyed_m + number(object, "reference_error_m", -kMaxHeightM, kMaxHeightM)
                                 : pressure_height_m(object, "reference_pressure_pa");
  const double standard_k = 288.15 - 0.0065 * (own_m + reference_m) / 2;
  const double stretch = air_k / standard_k;
  return own_m - stretch * (own_m - reference_m) - surveyed_m;
}

hal::BarometerSample parse_barometer(Object object, LocalNs at) {
  hal::BarometerSample sample{at, has(object, "pressure_pa")
                                      ? pressure_height_m(object, "pressure_pa")
                                      : number(object, "height_m", -kMaxHeightM, kMaxHeightM)};
  sample.is_pressure_height = has(object, "pressure_pa") || has(object, "reference_height_m");
  // A pressure's error grows with the height over the reference, so it needs that reference's height.
  if (has(object, "reference_pressure_pa") || has(object, "reference_height_m")) {
    sample.reference_error_m = reference_error_m(object, sample.height_m);
  } else if (has(object, "reference_error_m") && !sample.is_pressure_height) {
    sample.reference_error_m = number(object, "reference_error_m", -kMaxHeightM, kMaxHeightM);
  }
  // A recording keeps a pressure as its height.
  if (bool is_so = false; object.at_key("is_pressure_height").get(is_so) == simdjson::SUCCESS)
    sample.is_pressure_height |= is_so;
  return sample;
}

RoughPosition parse_position(Object object, LocalNs at) {
  RoughPosition position{.at = at,
                         .lat_deg = number(object, "lat_deg", -90.0, 90.0),
                         .lon_deg = number(object, "lon_deg", -180.0, 180.0),
                         .limit_m = number(object, "limit_m", 1.0, kMostPositionLimitM)};
  if (has(object, "height_m")) position.height_m = number(object, "height_m", -kMaxHeightM, kMaxHeightM);
  return position;
}

Neighbours parse_neighbours(Object object) {
  simdjson::dom::array list;
  if (object.at_key("peers").get(list) != simdjson::SUCCESS || list.size() > frontend::kMaxNeighbours) {
    throw InputError(fmt::format("`peers` must be a list of at most {}", frontend::kMaxNeighbours));
  }
  Neighbours neighbours;
  // A neighbour behind an interface that has just gone is still in reach, and the others can be heard.
  for (const auto entry : list)
    neighbours.push_back(parse_neighbour(std::string_view(entry), os::NoInterface::kUnreachable));
  return neighbours;
}

SensorLine parse_object(Object object) {
  std::string_view kind;
  if (object.at_key("kind").get(kind) != simdjson::SUCCESS) kind = "";
  const std::string boot_id = parse_boot_id(object);
  const LocalNs at = instant(object, boot_id.empty() ? "at_ns" : "boottime_ns");
  if (kind == "motion") {
    return {at,
            hal::MotionSample{at, number(object, "east_m_s", -kMaxSpeedMS, kMaxSpeedMS),
                              number(object, "north_m_s", -kMaxSpeedMS, kMaxSpeedMS)},
            boot_id};
  }
  if (kind == "acceleration") return {at, parse_acceleration(object, at), boot_id};
  if (kind == "barometer") return {at, parse_barometer(object, at), boot_id};
  if (kind == "ranging") return {at, parse_ranging(object, at, !boot_id.empty()), boot_id};
  if (kind == "position") return {at, parse_position(object, at), boot_id};
  if (kind == "neighbours") return {at, parse_neighbours(object), boot_id};
  if (const auto* raw = std::ranges::find(kRawKinds, kind); raw != kRawKinds.end())
    return {at, parse_raw(object, at, static_cast<reckoning::RawReading::Sensor>(raw - kRawKinds.begin())),
            boot_id};
  throw InputError(
      "`kind` must be motion, acceleration, barometer, ranging, position or neighbours, or for raw readings "
      "accelerometer, gyroscope or magnetometer");
}

std::string members(const hal::MotionSample& sample) {
  return fmt::format(R"("motion","east_m_s":{:.4f},"north_m_s":{:.4f})", sample.east_m_s, sample.north_m_s);
}

std::string members(const hal::AccelerationSample& sample) {
  return fmt::format(R"("acceleration","east_m_s2":{:.4f},"north_m_s2":{:.4f},"span_ns":{})",
                     sample.east_m_s2, sample.north_m_s2, sample.span);
}

std::string members(const hal::BarometerSample& sample) {
  return fmt::format(R"("barometer","height_m":{:.3f})", sample.height_m) +
         (sample.reference_error_m ? fmt::format(R"(,"reference_error_m":{:.3f})", *sample.reference_error_m)
                                   : "") +
         (sample.is_pressure_height ? R"(,"is_pressure_height":true)" : "");
}

std::string members(const reckoning::RawReading& raw) {
  return fmt::format(R"("{}","x":{:.5f},"y":{:.5f},"z":{:.5f})",
                     kRawKinds.at(static_cast<std::size_t>(raw.sensor)), raw.value.x(), raw.value.y(),
                     raw.value.z()) +
         (raw.sensor == reckoning::RawReading::Sensor::kMagnetometer
              ? fmt::format(R"(,"declination_deg":{})", raw.declination_deg)
              : "");
}

std::string members(const hal::RangingResult& r) {
  if (r.distance_m) {
    return fmt::format(R"("ranging","peer":{},"sent_ns":{},"distance_m":{:.3f})", r.peer, r.sent,
                       *r.distance_m);
  }
  return fmt::format(
      R"("ranging","peer":{},"sent_ns":{},"peer_received_ns":{},"peer_replied_ns":{},"received_ns":{})",
      r.peer, r.sent, r.peer_received, r.peer_replied, r.received);
}

std::string members(const RoughPosition& position) {
  return fmt::format(R"("position","lat_deg":{:.7f},"lon_deg":{:.7f},"limit_m":{})", position.lat_deg,
                     position.lon_deg, position.limit_m) +
         (position.height_m ? fmt::format(R"(,"height_m":{:.3f})", *position.height_m) : "");
}

std::string members(const Neighbours& neighbours) {
  std::vector<std::string> entries;
  for (const auto& [id, address] : neighbours)
    entries.push_back(fmt::format(R"("{}={}")", id, os::to_text(address)));
  return fmt::format(R"("neighbours","peers":[{}])", fmt::join(entries, ","));
}

}  // namespace

SensorLine parse_sensor_line(std::string_view text) {
  thread_local simdjson::dom::parser parser;
  if (text.empty()) throw InputError("the line is empty");
  try {
    return parse_object(Object(parser.parse(text.data(), text.size())));
  } catch (const simdjson::simdjson_error& error) {
    throw InputError(error.what());
  }
}

std::optional<SensorLine> salvage_sensor_line(std::string_view text) {
  for (const std::size_t start : {text.find('{'), text.rfind('{')}) {
    try {
      if (start != std::string_view::npos) return parse_sensor_line(text.substr(start));
    } catch (const InputError&) {
      continue;
    }
  }
  return std::nullopt;
}

std::string sensor_json(const SensorLine& line) {
  std::string text = line.is_live()
                         ? fmt::format(R"({{"boot_id":"{}","boottime_ns":{})", line.boot_id, line.at)
                         : fmt::format(R"({{"at_ns":{})", line.at);
  text += R"(,"kind":)" + std::visit([](const auto& reading) { return members(reading); }, line.reading);
  if (const auto* ranging = std::get_if<hal::RangingResult>(&line.reading)) {
    if (ranging->token) text += fmt::format(R"(,"token":"{}")", *ranging->token);
    if (ranging->sent_is_local && line.is_live()) text += R"(,"sent_is_local":true)";
  }
  return text + "}\n";
}

std::string request_json(const frontend::RangingRequest& request) {
  return fmt::format(R"({{"at_ns":{},"peer":{},"token":"{}"}})", request.at, request.peer, request.token) +
         "\n";
}

frontend::Neighbour parse_neighbour(std::string_view text, os::NoInterface rule) {
  const std::size_t equals = std::min(text.find('='), text.size());
  frontend::Neighbour neighbour;
  const auto [end, error] = std::from_chars(text.data(), text.data() + equals, neighbour.id);
  if (error != std::errc() || end != text.data() + equals || equals == text.size() || neighbour.id == 0) {
    throw InputError(fmt::format("'{}' is not a peer's id and address, like 7=192.0.2.7:4710", text));
  }
  neighbour.address = os::parse_udp_address(std::string(text.substr(equals + 1)), rule);
  return neighbour;
}

}  // namespace canopy::standalone
