// run.json, as far as the checker reads it.

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "records/formats.h"

namespace canopy::records {
namespace {

using nlohmann::json;

template <typename T>
T within(const json& object, const char* key, T low, T high) {
  const auto value = object.at(key).get<double>();
  if (!(value >= low && value <= high))
    throw InputError(fmt::format("\"{}\" is outside {} to {}", key, low, high));
  return static_cast<T>(value);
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
  if (event.time_s != 0) object["time_s"] = event.time_s;
  if (!event.group.empty()) object["group"] = event.group;
  if (event.only_bulletins) object["only_bulletins"] = true;
  if (event.factor > 0) object["factor"] = event.factor;
  if (event.counted_gap_ms > 0) object["counted_gap_ms"] = event.counted_gap_ms;
  return object;
}

EventInfo event_from_json(const json& object) {
  EventInfo event{object.at("kind"),
                  object.at("at_s"),
                  object.at("for_s"),
                  object.value("venue", ""),
                  {},
                  object.value("kbit_s", 0.0),
                  object.value("time_s", 0.0),
                  object.value("group", ""),
                  object.value("only_bulletins", false),
                  object.value("factor", 0.0),
                  object.value("counted_gap_ms", 0.0)};
  for (const json& device : object.at("devices"))
    event.devices.push_back(parse_device(device.get<std::string>()));
  return event;
}

RunInfo read_run(const json& object) {
  const auto epoch = [](const json& owner, const char* key) {
    return within<Epoch>(owner, key, 0, kMaxEpoch);
  };
  RunInfo run;
  object.at("name").get_to(run.name);
  object.at("seed").get_to(run.seed);
  const json& options = object.at("options");
  options.at("signal").get_to(run.signal);
  options.at("virtual").get_to(run.virtual_time);
  options.at("solo").get_to(run.solo);
  options.at("audit").get_to(run.audit);
  run.twin_rule = options.value("twin_rule", false);
  run.scored = object.value("scored", true);
  run.reason_codes = object.value("reason_codes", false);
  run.start_epoch = epoch(object, "start_epoch");
  run.duration_s = within(object, "duration_s", 0.0, kMaxDurationS);
  object.at("kbit_s").get_to(run.kbit_s);
  object.at("hosts").get_to(run.hosts);
  run.host_index = within(object, "host_index", 0, std::max(0, static_cast<int>(run.hosts.size()) - 1));
  run.run_id = object.value("/machine/run"_json_pointer, "");
  run.crashes = object.value("/machine/crashes"_json_pointer, 0);
  for (const json& stay : object.value("stays", json::array())) {
    run.stays.push_back({stay.at("device"), within<std::int64_t>(stay, "first_s", 0, kMaxEpoch),
                         within<std::int64_t>(stay, "end_s", 0, static_cast<std::int64_t>(kMaxDurationS)),
                         stay.value("ephemerides", true)});
  }
  run.dotted_venues = object.value("dotted_venues", std::vector<std::string>());
  for (const json& event : object.at("events")) run.events.push_back(event_from_json(event));
  for (const json& time : object.at("down")) run.down.push_back({epoch(time, "from"), epoch(time, "to")});
  for (const json& silence : object.value("silences", json::array()))
    run.silences.push_back({silence.at("from_s"), silence.at("to_s"), silence.at("devices")});
  object.at("complete").get_to(run.complete);
  if (const json zero = object.value("clock_zero_ns", json()); !zero.is_null())
    run.clock_zero_ns = zero.get<std::int64_t>();
  for (const json& lag : object.value("lags", json::array()))
    run.lag_ns[lag.at("device")] = within<std::int64_t>(lag, "lag_ns", 0, 1'000'000'000);
  const json& cpu = object.at("cpu");
  run.cpu = {cpu.at("device_seconds"), cpu.at("canopyd_s"), cpu.at("world_s")};
  return run;
}

}  // namespace

json run_to_json(const RunInfo& run) {
  json events = json::array();
  for (const EventInfo& event : run.events) events.push_back(event_to_json(event));
  json down = json::array();
  for (const Downtime& time : run.down) down.push_back({{"from", time.from}, {"to", time.to}});
  json silences = json::array();
  for (const auto& [from_s, to_s, devices] : run.silences)
    silences.push_back({{"from_s", from_s}, {"to_s", to_s}, {"devices", devices}});
  json stays = json::array();
  for (const auto& [device, first_s, end_s, has_ephemerides] : run.stays) {
    stays.push_back({{"device", device}, {"first_s", first_s}, {"end_s", end_s}});
    if (!has_ephemerides) stays.back()["ephemerides"] = false;
  }
  json object = {{"name", run.name},
                 {"seed", run.seed},
                 {"options",
                  {{"signal", run.signal},
                   {"virtual", run.virtual_time},
                   {"solo", run.solo},
                   {"audit", run.audit},
                   {"twin_rule", run.twin_rule}}},
                 {"scored", run.scored},
                 {"reason_codes", run.reason_codes},
                 {"start_epoch", run.start_epoch},
                 {"duration_s", run.duration_s},
                 {"kbit_s", run.kbit_s},
                 {"hosts", run.hosts},
                 {"host_index", run.host_index},
                 {"stays", stays},
                 {"dotted_venues", run.dotted_venues},
                 {"events", events},
                 {"down", down},
                 {"silences", silences},
                 {"complete", run.complete},
                 {"clock_zero_ns", run.clock_zero_ns ? json(*run.clock_zero_ns) : json()},
                 {"cpu",
                  {{"device_seconds", run.cpu.device_seconds},
                   {"canopyd_s", run.cpu.canopyd_s},
                   {"world_s", run.cpu.world_s}}}};
  for (const auto& [device, lag_ns] : run.lag_ns)
    object["lags"].push_back({{"device", device}, {"lag_ns", lag_ns}});
  if (!run.run_id.empty()) object["machine"]["run"] = run.run_id;
  if (run.crashes > 0) object["machine"]["crashes"] = run.crashes;
  return object;
}

RunInfo run_from_json(const json& object) {
  try {
    return read_run(object);
  } catch (const json::exception& error) {
    throw InputError(error.what());
  }
}

void to_json(nlohmann::json& json, const RunInfo& run) { json = run_to_json(run); }
void from_json(const nlohmann::json& json, RunInfo& run) { run = run_from_json(json); }

}  // namespace canopy::records
