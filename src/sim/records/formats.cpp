#include "records/formats.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <nlohmann/json.hpp>

#include "records/text.h"

namespace canopy::records {
namespace {

using Array = simdjson::dom::array;
using Element = simdjson::dom::element;
using Object = simdjson::dom::object;

constexpr std::array<std::string_view, 3> kAuditKinds = {"synced", "sent", "delivered"};

// Valid until this thread parses its next line.
Object parse_object(std::string_view line) {
  thread_local simdjson::dom::parser parser;
  Object object;
  if (parser.parse(line.data(), line.size()).get(object) != simdjson::SUCCESS) {
    throw InputError("not a JSON object: the line is cut off or malformed");
  }
  return object;
}

template <typename T>
T as(Element element, std::string_view key) {
  T value{};
  if (element.get(value) != simdjson::SUCCESS)
    throw InputError(fmt::format("\"{}\" has the wrong type", key));
  return value;
}

template <typename T>
std::optional<T> optional_field(Object object, std::string_view key) {
  Element element;
  if (object.at_key(key).get(element) != simdjson::SUCCESS || element.is_null()) return std::nullopt;
  return as<T>(element, key);
}

template <typename T>
T field(Object object, std::string_view key) {
  const std::optional<T> value = optional_field<T>(object, key);
  if (!value) throw InputError(fmt::format("\"{}\" is missing", key));
  return *value;
}

// An absent list is an empty one.
template <typename T, typename Parse>
auto list(Object object, std::string_view key, Parse parse) {
  std::vector<decltype(parse(T()))> items;
  if (const auto array = optional_field<Array>(object, key)) {
    items.reserve(array->size());
    for (const Element element : *array) items.push_back(parse(as<T>(element, key)));
  }
  return items;
}

Epoch epoch_field(Object object) {
  const auto epoch = field<Epoch>(object, "epoch");
  if (epoch < 0 || epoch > kMaxEpoch)
    throw InputError(fmt::format("\"epoch\" is outside 0 to {}", kMaxEpoch));
  return epoch;
}

int count_field(Object object, std::string_view key) {
  const std::uint64_t count = optional_field<std::uint64_t>(object, key).value_or(0);
  return static_cast<int>(std::min<std::uint64_t>(count, std::numeric_limits<int>::max()));
}

// The first `count` components of a vector, if the list is there. The others are not numbers.
std::optional<Vec3> vector_field(Object object, std::string_view key, int count = 3) {
  if (!optional_field<Array>(object, key)) return std::nullopt;
  const std::vector<double> values = list<double>(object, key, [](double value) { return value; });
  if (std::ssize(values) != count)
    throw InputError(fmt::format("\"{}\" does not have {} numbers", key, count));
  Vec3 vector = Vec3::Constant(NAN);
  std::ranges::copy(values, vector.begin());
  return vector;
}

SatelliteLine parse_satellite(Object entry) {
  const auto text = field<std::string_view>(entry, "id");
  const std::optional<gnss::SatelliteId> id = gnss::parse_satellite(text);
  if (!id) throw InputError(fmt::format("satellite \"{}\" is not of the form G07, E11 or C23", text));
  return {id->prn, field<double>(entry, "code_phase_chips"), field<double>(entry, "doppler_hz"),
          field<double>(entry, "cn0_dbhz"), id->system};
}

Place parse_place(Object object) {
  return {field<double>(object, "lat_deg"), field<double>(object, "lon_deg"),
          field<double>(object, "height_m")};
}

std::string format_place(const Place& place) {
  return fmt::format(R"("lat_deg":{:.9f},"lon_deg":{:.9f},"height_m":{:.3f})", place.lat_deg, place.lon_deg,
                     place.height_m);
}

hal::Status parse_status(std::string_view text) {
  if (text == "fix") return hal::Status::kFix;
  if (text == "no_fix") return hal::Status::kNoFix;
  if (text == "missed") return hal::Status::kMissed;
  throw InputError(fmt::format("unknown status \"{}\"", text));
}

}  // namespace

std::string format_truth(const TruthLine& truth) {
  // Written by hand, to fix the number of digits: a run writes one of these for each device and second.
  std::string line = fmt::format(
      R"({{"epoch":{},"venue":{},"age_s":{:.3f},"running":{},"covered":{},"signal":{},{},"link_bytes":{},)"
      R"("cluster":{},"peer_power":{:.3g},)",
      truth.epoch, nlohmann::json(truth.venue).dump(), truth.age_s, truth.running, truth.covered,
      truth.signal, format_place(truth.place), truth.link_bytes, truth.cluster, truth.peer_power);
  if (truth.guest) line += R"("guest":true,)";
  if (truth.before) line += fmt::format(R"("before":{{{}}},)", format_place(*truth.before));
  if (truth.after) line += fmt::format(R"("after":{{{}}},)", format_place(*truth.after));
  if (!truth.uncovering_peers.empty())
    line += fmt::format(R"("uncovering_peers":["{}"],)", fmt::join(truth.uncovering_peers, R"(",")"));
  if (truth.velocity) {
    line += fmt::format(R"("least_velocity_m_s":[{:.2f}],"most_velocity_m_s":[{:.2f}],)",
                        fmt::join(truth.velocity->least_m_s, ","), fmt::join(truth.velocity->most_m_s, ","));
  }
  if (!truth.floor.empty())
    line += fmt::format(R"("floor":{},"signed_floors":{},)", nlohmann::json(truth.floor).dump(),
                        truth.signed_floors);
  line += R"("satellites":[)";
  for (const SatelliteLine& satellite : truth.satellites) {
    fmt::format_to(std::back_inserter(line),
                   R"({}{{"id":"{}","code_phase_chips":{:.5f},"doppler_hz":{:.3f},"cn0_dbhz":{:.1f}}})",
                   line.back() == '[' ? "" : ",", gnss::to_string(satellite.id()), satellite.code_phase_chips,
                   satellite.doppler_hz, std::max(kNoSignalDbHz, satellite.cn0_dbhz));
  }
  return line + "]}\n";
}

TruthLine parse_truth(DeviceId device, std::string_view line) {
  const Object object = parse_object(line);
  TruthLine truth;
  truth.device = device;
  truth.epoch = epoch_field(object);
  truth.venue = field<std::string_view>(object, "venue");
  truth.age_s = field<double>(object, "age_s");
  truth.running = field<bool>(object, "running");
  truth.covered = field<bool>(object, "covered");
  truth.signal = field<bool>(object, "signal");
  truth.guest = optional_field<bool>(object, "guest").value_or(false);
  truth.place = parse_place(object);
  if (const auto place = optional_field<Object>(object, "before")) truth.before = parse_place(*place);
  if (const auto place = optional_field<Object>(object, "after")) truth.after = parse_place(*place);
  truth.satellites = list<Object>(object, "satellites", parse_satellite);
  truth.uncovering_peers = list<std::string_view>(object, "uncovering_peers", parse_device);
  const std::optional<Vec3> least_m_s = vector_field(object, "least_velocity_m_s");
  const std::optional<Vec3> most_m_s = vector_field(object, "most_velocity_m_s");
  if (least_m_s && most_m_s) truth.velocity = {*least_m_s, *most_m_s};
  truth.floor = optional_field<std::string_view>(object, "floor").value_or("");
  truth.signed_floors = count_field(object, "signed_floors");
  truth.link_bytes = field<double>(object, "link_bytes");
  truth.cluster = count_field(object, "cluster");
  truth.peer_power = optional_field<double>(object, "peer_power").value_or(0);
  return truth;
}

// What a fix lacks is read as not-a-number, so that it is a broken promise and not an unreadable file.
OutputLine parse_output(std::string_view line) {
  const Object object = parse_object(line);
  const auto text = [&](std::string_view key) {
    return optional_field<std::string_view>(object, key).value_or("");
  };
  const auto number = [&](std::string_view key) { return optional_field<double>(object, key).value_or(NAN); };
  OutputLine output;
  output.device = parse_device(field<std::string_view>(object, "device"));
  output.epoch = epoch_field(object);
  output.status = parse_status(field<std::string_view>(object, "status"));
  output.reason = text("reason");
  output.reason_code = text("reason_code");
  output.latency_ms = number("latency_ms");
  output.pooled = text("mode") == "pooled";
  output.peers = count_field(object, "peers");
  output.coherent = text("fusion") == "coherent";
  output.grids = list<std::string_view>(object, "grids", parse_grid_name);
  const Place place{number("lat_deg"), number("lon_deg"), number("height_m")};
  if (!std::isnan(place.lat_deg) || !std::isnan(place.lon_deg) || !std::isnan(place.height_m))
    output.place = place;
  output.bound_h_m = number("bound_h_m");
  output.bound_v_m = number("bound_v_m");
  output.sound_bound_h_m = optional_field<double>(object, "sound_bound_h_m").value_or(output.bound_h_m);
  output.sound_bound_v_m = optional_field<double>(object, "sound_bound_v_m").value_or(output.bound_v_m);
  output.bound_h_hypothesis = text("bound_h_hypothesis");
  output.bound_v_hypothesis = text("bound_v_hypothesis");
  output.sound_bound_h_hypothesis = text("sound_bound_h_hypothesis");
  output.bound_cause = text("bound_cause");
  output.floor = text("floor");
  output.confidence = number("confidence");
  output.radius95_m = number("radius95_m");
  if (const auto level_m_s = vector_field(object, "velocity_en_m_s", 2)) output.velocity_enu_m_s = *level_m_s;
  if (const auto whole_m_s = vector_field(object, "velocity_enu_m_s")) output.velocity_enu_m_s = *whole_m_s;
  output.satellites = list<Object>(object, "satellites", parse_satellite);
  if (const auto estimate = optional_field<Object>(object, "estimate")) {
    output.estimate = {field<double>(*estimate, "lat_deg"), field<double>(*estimate, "lon_deg"),
                       field<double>(*estimate, "radius95_m"), field<double>(*estimate, "age_s"),
                       field<std::string_view>(*estimate, "source") == "anchors"
                           ? hal::Estimate::Source::kAnchors
                           : hal::Estimate::Source::kDeadReckoning};
  }
  return output;
}

std::string format_audit(const AuditRecord& record) {
  return fmt::format("{:.6f},{},{},{},{:016x}\n", record.time_s,
                     kAuditKinds.at(static_cast<std::size_t>(record.kind)), record.peer,
                     to_string(record.grid), record.hash);
}

AuditRecord parse_audit(DeviceId device, std::string_view line) {
  constexpr std::size_t kHashDigits = 16;
  if (const auto fields = split<5>(line, ',')) {
    const auto time_s = parse_number<double>((*fields)[0]);
    const auto* kind = std::ranges::find(kAuditKinds, (*fields)[1]);
    const auto peer = parse_number<DeviceId>((*fields)[2]);
    const auto hash = parse_number<std::uint64_t>((*fields)[4], 16);
    if (time_s && kind != kAuditKinds.end() && peer && hash && (*fields)[4].size() == kHashDigits) {
      return {device,
              static_cast<AuditRecord::Kind>(kind - kAuditKinds.begin()),
              *time_s,
              *peer,
              parse_grid_name((*fields)[3]),
              *hash};
    }
  }
  throw InputError("not of the form time_s,kind,peer,grid,hash: the line is cut off or malformed");
}

}  // namespace canopy::records
