#include "realtime/session.h"

#include <fmt/format.h>

#include <algorithm>

#include "realtime/host.h"
#include "realtime/machine.h"
#include "realtime/network/rejoin.h"
#include "realtime/placement.h"
#include "records/formats.h"
#include "simulation/used_disks.h"

namespace canopy::realtime {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxHosts = 10000;
constexpr double kLongestWaitS = 86400;
// Of the packets between machines and of the placement. Machines that differ in it ignore each other.
constexpr int kMeshVersion = 4;

// From a run.json: what the machines of a run must agree on. The scenario's files may be in another folder on
// each, so their content stands for them.
json agreed_terms(const json& run) {
  json scenario = run.at("scenario");
  scenario.update(run.value("/machine/inputs"_json_pointer, json::object()));
  return {{"scenario", scenario},
          {"options", run.at("options")},
          {"--hosts", run.at("hosts")},
          {"--start-at", run.value("/machine/start_unix_s"_json_pointer, json())}};
}

std::string text_of(const json& value) { return value.dump(-1, ' ', false, json::error_handler_t::replace); }

std::uint64_t run_hash(const json& run) {
  const json terms = agreed_terms(run);
  const json agreed = {kMeshVersion, terms["scenario"], terms["options"], terms["--hosts"],
                       terms["--start-at"]};
  return world::Key().with(text_of(agreed)).bits();
}

// Empty if a machine that wrote `earlier` may carry on as `present`.
std::string differences(const json& earlier, const json& present) {
  constexpr std::size_t kMostNamed = 5;
  const bool is_over = earlier.at("complete");
  const auto flat = [&](const json& run) {
    json terms = agreed_terms(run);
    terms.update({{"name of the scenario", run.at("name")}, {"--host-index", run.at("host_index")}});
    if (!is_over) terms["build"] = run.value("commit", json());
    // As it would be read back from the file.
    return json::parse(text_of(terms)).flatten();
  };
  const json before = flat(earlier);
  const json now = flat(present);
  json either = before;
  either.update(now);
  std::vector<std::string> named;
  for (const auto& [key, unused] : either.items()) {
    const auto value = [&key = key](const json& terms) {
      return terms.value(key, json()).is_null() ? "absent" : text_of(terms[key]);
    };
    if (value(before) == value(now) || named.size() == kMostNamed) continue;
    named.push_back(fmt::format("{} was {} and is now {}", key.substr(1), value(before), value(now)));
  }
  return fmt::format("{}", fmt::join(named, "; "));
}

json machine_json(const MachineSettings& settings) {
  return {{"run", fmt::format("{:016x}", settings.run)},
          {"start_monotonic_ns", settings.clock.monotonic_ns(0)},
          {"processor", processor_name()},
          {"threads", settings.threads}};
}

void add_outcome(const Outcome& outcome, run::Manifest& manifest) {
  manifest.info.complete = outcome.complete;
  manifest.info.cpu = {outcome.daemons.device_seconds, outcome.daemons.cpu_s, outcome.world_cpu_s};
  manifest.machine.update({{"signal_ms_made", outcome.signal.made},
                           {"signal_ms_lost", outcome.signal.lost},
                           {"packets_sent", outcome.network.packets_sent},
                           {"bytes_sent", outcome.network.bytes_sent},
                           {"datagrams_received", outcome.network.datagrams_received},
                           {"datagrams_late", outcome.network.datagrams_late},
                           {"world_peak_mb", own_peak_mb()}});
}

// A machine rewrites its run.json while it serves, so that must not grow with the city.
void keep_to_machine(const world::World& world, const Placement& placement, int machine,
                     run::Manifest& manifest) {
  const auto is_elsewhere = [&](DeviceId id) { return placement.machine_of(id) != machine; };
  std::erase_if(manifest.info.stays, [&](const records::Stay& stay) { return is_elsewhere(stay.device); });
  std::erase_if(manifest.used_devices,
                [&](const std::string& id) { return is_elsewhere(static_cast<DeviceId>(std::stoul(id))); });
  const std::set<int> near = placement.sites_near(machine);
  for (records::EventInfo& event : manifest.info.events)
    std::erase_if(event.devices, [&](DeviceId id) { return !near.contains(world.member(id).site); });
}

// Nothing if the folder holds no run, or one that is over and may be replaced.
std::optional<records::RunInfo> earlier_part(const run::Folder& folder, const json& present) {
  const std::optional<json>& earlier = folder.earlier_run();
  if (!earlier) return {};
  records::RunInfo info = records::run_from_json(*earlier);
  const bool same_start = agreed_terms(*earlier)["--start-at"] == agreed_terms(present)["--start-at"];
  if (info.hosts.empty() || (info.complete && !same_start)) return {};
  const std::string different = differences(*earlier, present);
  if (different.empty()) return info;
  throw InputError(fmt::format(
      "{} holds machine {} of {} run, and this command differs from that run's: {}. Repeat that command to "
      "rejoin. For anything else choose another --out, or delete the folder",
      folder.path().string(), info.host_index, info.complete ? "a finished" : "an unfinished", different));
}

// The records that the machine lacks, from `from` until it serves again.
void note_downtime(records::RunInfo& info, Epoch from, double until_s) {
  const Epoch to = info.start_epoch + static_cast<Epoch>(std::ceil(std::min(until_s, info.duration_s)));
  for (; !info.down.empty() && info.down.back().to >= from; info.down.pop_back()) {
    from = std::min(from, info.down.back().from);
  }
  info.down.push_back({std::min(from, to), to});
}

}  // namespace

void validate(const Share& share) {
  const std::size_t count = share.hosts.size();
  if (count > kMaxHosts)
    throw InputError(fmt::format("--hosts has {} names; the limit is {}", count, kMaxHosts));
  if (share.host_index < 0 || share.host_index >= std::max<int>(1, std::ssize(share.hosts))) {
    throw InputError(
        fmt::format("--host-index is {}, but the {} hosts are numbered from 0", share.host_index, count));
  }
  std::vector<std::string> names = share.hosts;
  std::ranges::sort(names);
  if (const auto twice = std::ranges::adjacent_find(names); twice != names.end()) {
    throw InputError(
        fmt::format("--hosts names '{}' twice: two shares on one machine need NAME:PORT", *twice));
  }
  if (share.start_unix_s && !(std::abs(*share.start_unix_s - unix_now_s()) < 1e9)) {
    throw InputError("--start-at is not a time near the present, in seconds since 1970");
  }
  if (share.start_unix_s && *share.start_unix_s > unix_now_s() + kLongestWaitS) {
    throw InputError("--start-at is more than a day from now");
  }
}

int run_share(const world::World& world, const run::Options& options, const Share& share, int threads,
              run::Manifest& manifest, run::Folder& folder, run::Progress& progress) {
  records::RunInfo& info = manifest.info;
  info.hosts = share.hosts;
  info.host_index = share.host_index;
  const Placement placement(world.population(), std::max<int>(1, std::ssize(share.hosts)), options.stagger);
  keep_to_machine(world, placement, share.host_index, manifest);
  for (const records::Stay& stay : info.stays) {
    if (const int shift = placement.shift_of(stay.device))
      info.lag_ns[stay.device] = std::llround(Placement::lag_s(shift) * 1e9);
  }
  // Removing a large run takes seconds.
  if (!share.start_unix_s) {
    Machine::require_room_alone(world, options);
    folder.clear();
  }
  // Before the clock is read, since this takes seconds. A machine that rejoins has its folders already. One
  // that comes to a run that has begun cannot spare those seconds, so its devices start empty.
  const std::optional<json>& held = folder.earlier_run();
  const bool rejoins = share.start_unix_s && !share.hosts.empty() && held &&
                       agreed_terms(*held)["--start-at"] == *share.start_unix_s;
  const bool is_late = share.start_unix_s && *share.start_unix_s < unix_now_s();
  if (rejoins || is_late)
    manifest.used_devices =
        rejoins ? held->value("used_devices", manifest.used_devices) : std::vector<std::string>();
  const simulation::Disks used =
      rejoins || is_late ? simulation::Disks()
                         : simulation::used_disks(world, placement.devices_on(share.host_index), threads);
  const double ready_unix_s = unix_now_s() + Machine::kLeadS;
  const double start_unix_s = share.start_unix_s.value_or(ready_unix_s);
  manifest.machine["start_unix_s"] = start_unix_s;
  const MachineSettings settings{.hosts = share.hosts,
                                 .host_index = share.host_index,
                                 .start_unix_s = start_unix_s,
                                 .from_s = std::max(0.0, ready_unix_s - start_unix_s),
                                 .run = run_hash(manifest.to_json()),
                                 .threads = threads};
  manifest.machine.update(machine_json(settings));
  manifest.machine["partners"] = placement.partners_of(share.host_index).size();
  info.clock_zero_ns = settings.clock.monotonic_ns(0);
  const std::optional<records::RunInfo> earlier = earlier_part(folder, manifest.to_json());
  if (earlier && earlier->complete) {
    info = *earlier;
    return 0;
  }
  if (!earlier && settings.from_s >= info.duration_s) {
    throw InputError(fmt::format("--start-at was {:.0f} s ago, and the scenario lasts {} s",
                                 unix_now_s() - start_unix_s, info.duration_s));
  }

  Machine machine(world, options, settings, folder, progress);
  if (earlier) {
    info.down = earlier->down;
    info.crashes = earlier->crashes;
    info.silences = earlier->silences;
    for (records::Silence& silence : info.silences) silence.to_s = std::min(silence.to_s, settings.from_s);
    repair_records(folder);
  } else {
    folder.clear();
    for (const auto& [id, disk] : used) disk.dump(folder.device(id));
    if (!used.empty() && !share.hosts.empty()) folder.sync();
  }
  if (settings.from_s > 0) {
    note_downtime(info, read_checkpoint(folder).value_or(info.start_epoch), settings.from_s);
    progress.say(fmt::format("{} the run at {:.1f} s", earlier ? "rejoining" : "joining", settings.from_s));
  } else if (start_unix_s > ready_unix_s + 1) {
    progress.say(fmt::format("the run starts in {:.0f} s", start_unix_s - unix_now_s()));
  }
  manifest.machine["crashes"] = info.crashes;
  folder.write_run(manifest.to_json());
  const Outcome outcome =
      machine.run([&, before = info](const std::vector<records::Silence>& silences, int crashes) {
        info.silences = before.silences;
        info.silences.insert(info.silences.end(), silences.begin(), silences.end());
        manifest.machine["crashes"] = info.crashes = before.crashes + crashes;
        folder.write_run(manifest.to_json());
      });
  add_outcome(outcome, manifest);
  if (!share.hosts.empty()) folder.sync();
  folder.write_run(manifest.to_json());
  return info.crashes;
}

}  // namespace canopy::realtime
