#include "check/formats.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "check/promises.h"
#include "check/text.h"

namespace canopy::check {
namespace {

using nlohmann::json;

constexpr std::array<std::string_view, 3> kAuditKinds = {"synced", "sent", "delivered"};
constexpr Epoch kMaxEpoch = 100'000'000'000;

const json& member(const json& object, const char* key) {
  const auto found = object.find(key);
  if (found == object.end()) throw InputError(fmt::format("\"{}\" is missing", key));
  return *found;
}

template <typename T>
T field(const json& object, const char* key) {
  const json& value = member(object, key);
  if (std::is_integral_v<T> && value.is_number_float()) {
    throw InputError(fmt::format("\"{}\" must be a whole number", key));
  }
  try {
    return value.get<T>();
  } catch (const json::exception&) {
    throw InputError(fmt::format("\"{}\" has the wrong type: {}", key, value.type_name()));
  }
}

bool has(const json& object, const char* key) { return object.contains(key) && !object[key].is_null(); }

template <typename T>
T field_or(const json& object, const char* key, T fallback) {
  return has(object, key) ? field<T>(object, key) : fallback;
}

// An absent list is an empty one.
const json& list(const json& object, const char* key) {
  static const json empty = json::array();
  if (!has(object, key)) return empty;
  if (!object[key].is_array()) throw InputError(fmt::format("\"{}\" must be a list", key));
  return object[key];
}

template <typename T>
T field_within(const json& object, const char* key, T low, T high) {
  const T value = field<T>(object, key);
  if (value < low || value > high)
    throw InputError(fmt::format("\"{}\" is outside {} to {}", key, low, high));
  return value;
}

Epoch epoch_field(const json& object, const char* key) {
  return field_within<Epoch>(object, key, 0, kMaxEpoch);
}

json parse_object(std::string_view line) {
  json object = json::parse(line, nullptr, false);
  if (!object.is_object()) throw InputError("not a JSON object: the line is cut off or malformed");
  return object;
}

DeviceId device_id(const json& value) {
  const auto id = parse_number<DeviceId>(value.is_string() ? value.get<std::string>() : "");
  if (!id) throw InputError("a device must be a number in quotes, such as \"17\"");
  return *id;
}

std::vector<SatelliteLine> parse_satellites(const json& object) {
  std::vector<SatelliteLine> satellites;
  for (const json& entry : list(object, "satellites")) {
    const auto id = field<std::string>(entry, "id");
    const auto prn = id.starts_with('G') ? parse_number<int>(std::string_view(id).substr(1)) : std::nullopt;
    if (!prn) throw InputError(fmt::format("satellite \"{}\" is not of the form G07", id));
    satellites.push_back({*prn, field<double>(entry, "code_phase_chips"), field<double>(entry, "doppler_hz"),
                          field<double>(entry, "cn0_dbhz")});
  }
  return satellites;
}

hal::Status parse_status(const std::string& text) {
  if (text == "fix") return hal::Status::kFix;
  if (text == "no_fix") return hal::Status::kNoFix;
  if (text == "missed") return hal::Status::kMissed;
  throw InputError(fmt::format("unknown status \"{}\"", text));
}

json event_to_json(const EventInfo& event) {
  json devices = json::array();
  for (const DeviceId device : event.devices) devices.push_back(std::to_string(device));
  json object = {{"kind", event.kind},
                 {"at_s", event.at_s},
                 {"for_s", event.for_s},
                 {"venue", event.venue},
                 {"devices", devices}};
  if (event.kbit_s > 0) object["kbit_s"] = event.kbit_s;
  return object;
}

EventInfo event_from_json(const json& object) {
  EventInfo event;
  event.kind = field<std::string>(object, "kind");
  event.at_s = field<double>(object, "at_s");
  event.for_s = field<double>(object, "for_s");
  event.venue = field_or<std::string>(object, "venue", "");
  event.kbit_s = field_or(object, "kbit_s", 0.0);
  for (const json& device : list(object, "devices")) event.devices.push_back(device_id(device));
  return event;
}

}  // namespace

std::string format_truth(const TruthLine& truth) {
  // Written by hand, to fix the number of digits: a run writes one of these for each device and second.
  std::string line = fmt::format(
      R"({{"epoch":{},"venue":{},"age_s":{:.3f},"running":{},"covered":{},"signal":{},"lat_deg":{:.9f},)"
      R"("lon_deg":{:.9f},"height_m":{:.3f},"link_bytes":{},"cluster":{},"satellites":[)",
      truth.epoch, json(truth.venue).dump(), truth.age_s, truth.running, truth.covered, truth.signal,
      truth.place.lat_deg, truth.place.lon_deg, truth.place.height_m, truth.link_bytes, truth.cluster);
  constexpr double kNoSignalDbHz = -999;  // JSON has no infinity
  for (const SatelliteLine& satellite : truth.satellites) {
    fmt::format_to(std::back_inserter(line),
                   R"({}{{"id":"G{:02}","code_phase_chips":{:.5f},"doppler_hz":{:.3f},"cn0_dbhz":{:.1f}}})",
                   line.back() == '[' ? "" : ",", satellite.prn, satellite.code_phase_chips,
                   satellite.doppler_hz, std::max(kNoSignalDbHz, satellite.cn0_dbhz));
  }
  return line + "]}\n";
}

TruthLine parse_truth(DeviceId device, std::string_view line) {
  const json object = parse_object(line);
  TruthLine truth;
  truth.device = device;
  truth.epoch = epoch_field(object, "epoch");
  truth.venue = field<std::string>(object, "venue");
  truth.age_s = field<double>(object, "age_s");
  truth.running = field<bool>(object, "running");
  truth.covered = field<bool>(object, "covered");
  truth.signal = field<bool>(object, "signal");
  truth.place = {field<double>(object, "lat_deg"), field<double>(object, "lon_deg"),
                 field<double>(object, "height_m")};
  truth.satellites = parse_satellites(object);
  truth.link_bytes = field<double>(object, "link_bytes");
  truth.cluster = field_or(object, "cluster", 0);
  return truth;
}

// What a fix lacks is read as not-a-number, so that it is a broken promise and not an unreadable file.
OutputLine parse_output(std::string_view line) {
  constexpr double kAbsent = std::numeric_limits<double>::quiet_NaN();
  const json object = parse_object(line);
  OutputLine output;
  output.device = device_id(member(object, "device"));
  output.epoch = epoch_field(object, "epoch");
  output.status = parse_status(field<std::string>(object, "status"));
  output.reason = field_or<std::string>(object, "reason", "");
  output.latency_ms = field_or(object, "latency_ms", kAbsent);
  output.pooled = field_or<std::string>(object, "mode", "") == "pooled";
  output.peers = field_or(object, "peers", 0);
  output.coherent =
      field_or(object, "coherent", false) || field_or<std::string>(object, "fusion", "") == "coherent";
  for (const json& grid : list(object, "grids")) {
    output.grids.push_back(parse_grid_name(grid.is_string() ? grid.get_ref<const std::string&>() : "?"));
  }
  if (has(object, "lat_deg") || has(object, "lon_deg") || has(object, "height_m")) {
    output.place = Place{field_or(object, "lat_deg", kAbsent), field_or(object, "lon_deg", kAbsent),
                         field_or(object, "height_m", kAbsent)};
  }
  output.bound_h_m = field_or(object, "bound_h_m", kAbsent);
  output.bound_v_m = field_or(object, "bound_v_m", kAbsent);
  output.confidence = field_or(object, "confidence", kAbsent);
  output.satellites = parse_satellites(object);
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

json run_to_json(const RunInfo& run) {
  json events = json::array();
  for (const EventInfo& event : run.events) events.push_back(event_to_json(event));
  json down = json::array();
  for (const Downtime& time : run.down) down.push_back({{"from", time.from}, {"to", time.to}});
  return {{"name", run.name},
          {"seed", run.seed},
          {"options",
           {{"signal", run.signal}, {"virtual", run.virtual_time}, {"solo", run.solo}, {"audit", run.audit}}},
          {"start_epoch", run.start_epoch},
          {"duration_s", run.duration_s},
          {"kbit_s", run.kbit_s},
          {"hosts", run.hosts},
          {"host_index", run.host_index},
          {"events", events},
          {"down", down},
          {"complete", run.complete},
          {"cpu",
           {{"device_seconds", run.cpu.device_seconds},
            {"canopyd_s", run.cpu.canopyd_s},
            {"world_s", run.cpu.world_s}}}};
}

RunInfo run_from_json(const json& object) {
  RunInfo run;
  run.name = field<std::string>(object, "name");
  run.seed = field<std::uint64_t>(object, "seed");
  const json& options = member(object, "options");
  run.signal = field<std::string>(options, "signal");
  run.virtual_time = field<bool>(options, "virtual");
  run.solo = field<bool>(options, "solo");
  run.audit = field<bool>(options, "audit");
  run.start_epoch = epoch_field(object, "start_epoch");
  run.duration_s = field_within(object, "duration_s", 0.0, kMaxDurationS);
  run.kbit_s = field<double>(object, "kbit_s");
  run.hosts = field<std::vector<std::string>>(object, "hosts");
  run.host_index = field_within(object, "host_index", 0, std::max(0, static_cast<int>(run.hosts.size()) - 1));
  for (const json& event : list(object, "events")) run.events.push_back(event_from_json(event));
  for (const json& time : list(object, "down")) {
    run.down.push_back({epoch_field(time, "from"), epoch_field(time, "to")});
  }
  run.complete = field<bool>(object, "complete");
  const json& cpu = member(object, "cpu");
  run.cpu = {field<double>(cpu, "device_seconds"), field<double>(cpu, "canopyd_s"),
             field<double>(cpu, "world_s")};
  return run;
}

}  // namespace canopy::check
