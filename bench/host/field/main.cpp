// field_bench SCENARIO FOLDER [--audit] [--hold] [KEY=VALUE...]
//
// Plays a scenario under the present sky to daemons that are started as a user would start them: each in its
// own network namespace, with its own key, on live pipes, and at default settings but for the radio's delay.
// It leaves a run's folder for `canopy check`. compare.py holds that against the simulator, and
// tools/audit_promises.py against the promises.
//
// With --hold, the ranging driver holds a request until its radio has a turn, which took lone riders among
// anchors from 68% of bounds within 75 m to 90%. It is off because a driver may drop such requests, and that
// is the harder case. Turn it on to measure the driver that the manual advises. See
// journal/bugs/audit-bursts-lost-in-the-pipe.md.
#include <fmt/chrono.h>
#include <sched.h>

#include "air.h"
#include "daemon/version.h"
#include "realtime/host.h"
#include "realtime/recorder.h"
#include "run/manifest.h"
#include "truth/line.h"
#include "world/truth.h"

namespace canopy::field {
namespace {

constexpr double kTurnS = 0.004;
constexpr double kSensorTurnS = 0.02;
constexpr double kLongestHoldS = 0.03;
// To make the keys and the namespaces, and to start every gpsd.
constexpr int kLeadS = 10;

void require_playable(const world::Scenario& scenario) {
  const bool needs_runner = std::ranges::any_of(scenario.events, [](const world::Event& event) {
    return event.kind == world::EventKind::kBadAssist || event.beacons != world::Beacons::kHonest ||
           event.link.kbit_s || event.link.air_mbit_s;
  });
  if (needs_runner || scenario.ranging.timestamps || scenario.ranging.partners || scenario.device.used > 0) {
    throw InputError(
        "this plays new devices that range by distances with any peer. It cannot change a daemon's "
        "assistance, its link's rate or its beacons");
  }
}

// Starts and kills wait for the kernel and the disk, which must not hold up the air and the sensors.
bool follow_plans(const realtime::Stage& stage, Operator& provider, std::deque<Handheld>& hosts) {
  const double now_s = stage.clock.now_s();
  if (now_s >= 0) provider.turn(now_s);
  for (Handheld& host : hosts) host.follow_plan(now_s);
  stage.clock.sleep_until(now_s + kTurnS);
  return now_s <= stage.world.scenario().duration_s + run::kOverrunS;
}

void serve_hardware(const realtime::Stage& stage, std::deque<Handheld>& hosts, Air& air,
                    double& sensors_due_s) {
  const double now_s = stage.clock.now_s();
  const bool sensors_are_due = now_s >= sensors_due_s;
  if (sensors_are_due) sensors_due_s = now_s + kSensorTurnS;
  for (Handheld& host : hosts) {
    host.serve_ranging(now_s, [&](DeviceId peer) {
      const bool is_anchor = !stage.world.has_device(peer);
      return is_anchor || hosts[stage.world.population().index_of(peer)].link().charge_ranging(now_s);
    });
    if (!sensors_are_due) continue;
    host.write_sensors(now_s);
    host.record_syncs();
  }
  air.turn(now_s);
  stage.clock.sleep_until(now_s + kTurnS);
}

void write_records(const world::World& world, std::deque<Handheld>& hosts, run::Manifest& manifest) {
  records::CpuUse& cpu = manifest.info.cpu;
  int crashes = 0;
  for (Handheld& host : hosts) {
    const world::SecondSpan span = world::truth_seconds(world, host.id());
    for (std::int64_t second = span.first; second < span.end; ++second) {
      host.records()->add_truth(
          truth::line_at(world, false, host.id(), second, host.link().link_bytes(second)));
      ++cpu.device_seconds;
    }
    host.record_syncs();
    host.records()->flush();
    cpu.canopyd_s += host.cpu_s();
    crashes += host.crashes();
    manifest.machine["late_radio_seconds"][std::to_string(host.id())] = host.late_radio_seconds();
  }
  cpu.world_s = realtime::own_cpu_s();
  manifest.machine["crashes"] = crashes;
}

void run_field(const std::filesystem::path& file, const std::filesystem::path& out,
               const run::Options& options, bool holds, std::vector<world::Change> changes) {
  const std::time_t start = std::time(nullptr) + kLeadS;
  changes.push_back({"start", fmt::format("{:%FT%TZ}", fmt::gmtime(start))});
  const world::World world(world::load_scenario(file, changes));
  require_playable(world.scenario());
  // Otherwise gpsd would offer its time to this machine's NTP, through shared memory.
  if (unshare(CLONE_NEWIPC) != 0) os::fail("cannot make a namespace");
  realtime::reserve_room(2 * world.device_count(), 0);
  run::Manifest manifest(world, options, file.stem(), daemon::built_commit());
  const realtime::Clock clock(static_cast<double>(start));
  manifest.machine["by_hand"] = true;
  manifest.machine["start_unix_s"] = start;
  manifest.machine["start_monotonic_ns"] = clock.monotonic_ns(0);
  run::Folder folder(out);
  folder.clear();
  std::filesystem::remove_all(folder.work());
  folder.write_run(manifest.to_json());
  if (options.audit) run::make_folder(folder.path() / "audit");

  const run::StopSignals signals;
  run::Progress progress(world.scenario().duration_s, true);
  const realtime::Stage stage{world, options, folder, clock, progress};
  Operator provider(stage);
  realtime::Recorder recorder(stage);
  std::deque<Handheld> hosts;
  for (const world::Member& member : world.population().members) {
    const Handheld& host =
        hosts.emplace_back(stage, provider, member.id, kFirstIp + hosts.size(), holds ? kLongestHoldS : 0);
    recorder.add(
        {member.id, host.endpoint(), member.enter_s, run::departure_s(world, member.id), host.records()});
  }
  if (clock.now_s() > 0) throw InputError(fmt::format("setting up took over {} s", kLeadS));
  clock.sleep_until(0);
  Air air(hosts);
  double sensors_due_s = 0;
  realtime::Crew crew;
  crew.start("recorder", realtime::Crew::Urgency::kUrgent, [&] { return recorder.turn(); });
  crew.start("hardware", realtime::Crew::Urgency::kUrgent, [&] {
    serve_hardware(stage, hosts, air, sensors_due_s);
    return true;
  });
  while (!run::stop_requested() && follow_plans(stage, provider, hosts)) {
  }
  crew.finish();
  recorder.finish();

  write_records(world, hosts, manifest);
  manifest.info.complete = !run::stop_requested();
  manifest.machine["membership_bytes"] = air.membership_bytes();
  folder.write_run(manifest.to_json());
}

}  // namespace
}  // namespace canopy::field

int main(int count, char** words) try {
  if (count < 3)
    throw canopy::InputError("usage: field_bench SCENARIO FOLDER [--audit] [--hold] [KEY=VALUE...]");
  std::vector<canopy::world::Change> changes;
  int next = 3;
  const auto takes = [&](std::string_view flag) {
    const bool is_given = next < count && words[next] == flag;
    if (is_given) ++next;
    return is_given;
  };
  const canopy::run::Options options{.audit = takes("--audit")};
  const bool holds = takes("--hold");
  for (; next < count; ++next) changes.push_back(canopy::world::parse_changes(words[next]).front());
  canopy::field::run_field(words[1], words[2], options, holds, changes);
} catch (const std::exception& error) {
  std::fprintf(stderr, "field_bench: %s\n", error.what());
  return 2;
}
