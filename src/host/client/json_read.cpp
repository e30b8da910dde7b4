#include <fmt/core.h>
#include <simdjson.h>

#include <charconv>

#include "client/json.h"

namespace canopy::client {
namespace {

using Array = simdjson::dom::array;
using Object = simdjson::dom::object;

// The year 2265. It keeps arithmetic on epochs in nanoseconds from overflowing.
constexpr Epoch kMaxEpoch = 9'000'000'000;
constexpr std::int64_t kMaxLeapSeconds = 1000;
constexpr std::int64_t kMaxMonotonicNs = std::int64_t{1} << 61;

[[noreturn]] void refuse(std::string_view name) {
  throw InputError(fmt::format("an output's `{}` is missing or malformed", name));
}

template <typename T>
std::optional<T> optional_member(Object object, std::string_view name) {
  simdjson::dom::element element;
  if (object.at_key(name).get(element) != simdjson::SUCCESS) return {};
  T value{};
  if (element.get(value) != simdjson::SUCCESS) refuse(name);
  return value;
}

template <typename T>
T member(Object object, std::string_view name) {
  const std::optional<T> value = optional_member<T>(object, name);
  if (!value) refuse(name);
  return *value;
}

std::int64_t in_range(std::int64_t value, std::int64_t low, std::int64_t high, std::string_view name) {
  if (value < low || value > high) refuse(name);
  return value;
}

template <typename T>
T decimal(std::string_view text, std::string_view name) {
  T value{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size()) refuse(name);
  return value;
}

gnss::SatelliteId parse_id(std::string_view text, std::string_view name) {
  const std::optional<gnss::SatelliteId> id = gnss::parse_satellite(text);
  if (!id) refuse(name);
  return *id;
}

hal::GridId parse_grid(std::string_view name) {
  const std::size_t first = name.find('/');
  const std::size_t last = name.rfind('/');
  if (first == last || last + 2 != name.size()) refuse("grids");
  return {decimal<DeviceId>(name.substr(0, first), "grids"),
          decimal<Epoch>(name.substr(first + 1, last - first - 1), "grids"), name.back()};
}

// A member that a fix can do without. It is zero if absent.
double extra(Object object, std::string_view name) {
  return optional_member<double>(object, name).value_or(0);
}

Vec3 extra_vector(Object object, std::string_view name) {
  const std::optional<Array> array = optional_member<Array>(object, name);
  if (!array) return Vec3::Zero();
  return {double(array->at(0)), double(array->at(1)), double(array->at(2))};
}

hal::SatelliteReading parse_satellite(Object object) {
  const gnss::SatelliteId id = parse_id(member<std::string_view>(object, "id"), "id");
  return {.prn = id.prn,
          .code_phase_chips = member<double>(object, "code_phase_chips"),
          .doppler_hz = member<double>(object, "doppler_hz"),
          .cn0_dbhz = member<double>(object, "cn0_dbhz"),
          .pseudorange_m = extra(object, "pseudorange_m"),
          .elevation_deg = extra(object, "elevation_deg"),
          .azimuth_deg = extra(object, "azimuth_deg"),
          .system = id.system};
}

hal::Fix parse_fix(Object object) {
  hal::Fix fix;
  fix.peers = static_cast<int>(in_range(member<std::int64_t>(object, "peers"), 0, 1'000'000, "peers"));
  fix.coherent = optional_member<std::string_view>(object, "fusion") == "coherent";
  fix.position = {member<double>(object, "lat_deg"), member<double>(object, "lon_deg"),
                  member<double>(object, "height_m")};
  if (std::abs(fix.position.lat_deg) > 90) refuse("lat_deg");
  if (std::abs(fix.position.lon_deg) > 180) refuse("lon_deg");
  fix.bound_h_m = member<double>(object, "bound_h_m");
  fix.bound_v_m = member<double>(object, "bound_v_m");
  fix.sound_bound_h_m = extra(object, "sound_bound_h_m");
  fix.sound_bound_v_m = extra(object, "sound_bound_v_m");
  fix.radius95_m = extra(object, "radius95_m");
  fix.height95_m = extra(object, "height95_m");
  fix.floor = optional_member<std::string_view>(object, "floor").value_or("");
  fix.confidence = member<double>(object, "confidence");
  fix.sigma_enu_m = extra_vector(object, "sigma_enu_m");
  fix.velocity_enu_m_s = extra_vector(object, "velocity_enu_m_s");
  fix.has_velocity = optional_member<Array>(object, "velocity_enu_m_s").has_value();
  if (const auto level = optional_member<Array>(object, "velocity_en_m_s"); level && !fix.has_velocity) {
    fix.velocity_enu_m_s = {double(level->at(0)), double(level->at(1)), 0};
    fix.lacks_only_climb = true;
  }
  fix.bound_h_hypothesis = optional_member<std::string_view>(object, "bound_h_hypothesis").value_or("");
  fix.bound_v_hypothesis = optional_member<std::string_view>(object, "bound_v_hypothesis").value_or("");
  fix.sound_bound_h_hypothesis =
      optional_member<std::string_view>(object, "sound_bound_h_hypothesis").value_or("");
  if (const auto id = optional_member<std::string_view>(object, "excluded"))
    fix.exclude(parse_id(*id, "excluded"));
  if (const auto others = optional_member<Array>(object, "also_excluded")) {
    for (const auto id : *others) fix.exclude(parse_id(std::string_view(id), "also_excluded"));
  }
  for (const auto satellite : member<Array>(object, "satellites")) {
    fix.satellites.push_back(parse_satellite(Object(satellite)));
  }
  for (const auto name : member<Array>(object, "grids"))
    fix.grids.push_back(parse_grid(std::string_view(name)));
  return fix;
}

hal::Estimate parse_estimate(Object object) {
  const hal::Estimate estimate{member<double>(object, "lat_deg"), member<double>(object, "lon_deg"),
                               member<double>(object, "radius95_m"), member<double>(object, "age_s"),
                               member<std::string_view>(object, "source") == "anchors"
                                   ? hal::Estimate::Source::kAnchors
                                   : hal::Estimate::Source::kDeadReckoning};
  if (std::abs(estimate.lat_deg) > 90 || std::abs(estimate.lon_deg) > 180 ||
      !(estimate.radius95_m >= 0 && estimate.radius95_m < 1e9) || !(std::abs(estimate.age_s) < 1e9))
    refuse("estimate");
  return estimate;
}

hal::Status parse_status(std::string_view name) {
  for (const hal::Status status : {hal::Status::kFix, hal::Status::kNoFix, hal::Status::kMissed}) {
    if (name == status_name(status)) return status;
  }
  refuse("status");
}

std::optional<std::int64_t> optional_instant(Object object, std::string_view name) {
  const std::optional<std::int64_t> instant_ns = optional_member<std::int64_t>(object, name);
  if (!instant_ns) return {};
  return in_range(*instant_ns, -kMaxMonotonicNs, kMaxMonotonicNs, name);
}

Line parse_line(Object object) {
  Line line;
  hal::Output& output = line.output;
  output.device = decimal<DeviceId>(member<std::string_view>(object, "device"), "device");
  output.epoch = in_range(member<std::int64_t>(object, "epoch"), 0, kMaxEpoch, "epoch");
  output.status = parse_status(member<std::string_view>(object, "status"));
  if (output.status == hal::Status::kFix) {
    output.fix = parse_fix(object);
    output.bound_cause = optional_member<std::string_view>(object, "bound_cause").value_or("");
  } else {
    output.reason = member<std::string_view>(object, "reason");
    output.reason_code =
        hal::parse_reason(optional_member<std::string_view>(object, "reason_code").value_or(""));
    if (const auto estimate = optional_member<Object>(object, "estimate");
        estimate && output.status == hal::Status::kNoFix)
      output.estimate = parse_estimate(*estimate);
  }
  output.unlisted_leap_seconds =
      static_cast<int>(in_range(optional_member<std::int64_t>(object, "unlisted_leap_seconds").value_or(0),
                                -kMaxLeapSeconds, kMaxLeapSeconds, "unlisted_leap_seconds"));
  output.in_unlisted_leap_second =
      output.unlisted_leap_seconds > 0 &&
      optional_member<std::string_view>(object, "utc").value_or("").ends_with(":60Z");
  line.latency_ms = optional_member<double>(object, "latency_ms");
  line.due_monotonic_ns = optional_instant(object, "due_monotonic_ns");
  line.due_boottime_ns = optional_instant(object, "due_boottime_ns");
  line.due_doubt_ns = optional_instant(object, "due_doubt_ns").value_or(0);
  return line;
}

}  // namespace

std::optional<std::string> parse_refusal(std::string_view text) {
  simdjson::dom::parser parser;
  std::string_view why;
  if (text.empty() || parser.parse(text.data(), text.size())["refused"].get(why) != simdjson::SUCCESS)
    return {};
  return std::string(why);
}

std::optional<Line> parse_starting(std::string_view text) try {
  simdjson::dom::parser parser;
  Object object;
  if (text.empty() || parser.parse(text.data(), text.size()).get(object) != simdjson::SUCCESS ||
      member<std::string_view>(object, "status") != "starting")
    return {};
  Line line;
  line.output = hal::missed(decimal<DeviceId>(member<std::string_view>(object, "device"), "device"), 0,
                            hal::parse_reason(member<std::string_view>(object, "reason_code")));
  line.is_notice = true;
  return line;
} catch (const InputError&) {
  return {};
}

Line parse_json(std::string_view text) {
  thread_local simdjson::dom::parser parser;
  if (text.empty()) throw InputError("not an output line: it is empty");
  try {
    return parse_line(Object(parser.parse(text.data(), text.size())));
  } catch (const simdjson::simdjson_error& error) {
    throw InputError(fmt::format("not an output line: {}", error.what()));
  }
}

}  // namespace canopy::client
