// field_bench SCENARIO FOLDER
//
// Plays a scenario under the present sky to daemons that are started as a user would start them: each in its
// own network namespace, with its own key, on live pipes, and at default settings but for the radio's delay.
// It leaves a run's folder for `canopy check`. compare.py holds that against the simulator.
#include <fmt/chrono.h>
#include <fmt/ranges.h>
#include <sched.h>

#include "air.h"
#include "os/file.h"
#include "realtime/host.h"
#include "realtime/recorder.h"
#include "run/manifest.h"
#include "truth/line.h"
#include "world/truth.h"

namespace canopy::field {
namespace {

constexpr double kTurnS = 0.004;
constexpr double kSensorTurnS = 0.02;
// To make the keys and the namespaces, and to start every gpsd.
constexpr int kLeadS = 10;

void require_playable(const world::Scenario& scenario) {
  const bool needs_runner = std::ranges::any_of(scenario.events, [](const world::Event& event) {
    return event.kind == world::EventKind::kForge || event.kind == world::EventKind::kDisk ||
           event.kind == world::EventKind::kBadAssist || event.disk != world::DiskDamage::kKeep ||
           event.clock_step_s != 0;
  });
  if (needs_runner || scenario.ranging.timestamps || scenario.ranging.partners || scenario.device.used > 0) {
    throw InputError(
        "this plays new devices that range by distances with any peer, and no fault of a disk, a wall clock, "
        "the assistance or a message");
  }
}

void certify(const world::World& world, const std::filesystem::path& folder) {
  std::vector<std::string> words{realtime::find_daemon().replace_filename("canopy"), "keys", "certify",
                                 folder};
  for (const world::Member& member : world.population().members) words.push_back(std::to_string(member.id));
  realtime::Child child(words, {}, os::Descriptor(dup(STDERR_FILENO)));
  while (!child.ended()) std::this_thread::sleep_for(std::chrono::milliseconds(10));
}

void play(const realtime::Stage& stage, std::deque<Handheld>& hosts, Air& air) {
  double sensors_due_s = 0;
  stage.clock.sleep_until(0);
  for (double now_s = 0;
       now_s <= stage.world.scenario().duration_s + run::kOverrunS && !run::stop_requested();) {
    now_s = stage.clock.now_s();
    const bool sensors_are_due = now_s >= sensors_due_s;
    if (sensors_are_due) sensors_due_s = now_s + kSensorTurnS;
    for (Handheld& host : hosts) {
      host.follow_plan(now_s);
      host.serve_ranging(now_s, [&](DeviceId peer) {
        return hosts[stage.world.population().index_of(peer)].link().charge_ranging(now_s);
      });
      if (sensors_are_due) host.write_sensors(now_s);
    }
    air.turn(now_s);
    stage.clock.sleep_until(now_s + kTurnS);
  }
}

void run_field(const std::filesystem::path& file, const std::filesystem::path& out) {
  const std::time_t start = std::time(nullptr) + kLeadS;
  const world::World world(world::load_scenario(
      file, std::array{world::Change{"start", fmt::format("{:%FT%TZ}", fmt::gmtime(start))}}));
  require_playable(world.scenario());
  // Otherwise gpsd would offer its time to this machine's NTP, through shared memory.
  if (unshare(CLONE_NEWIPC) != 0) os::fail("cannot make a namespace");
  realtime::reserve_room(2 * world.device_count(), 0);
  const run::Options options;
  run::Manifest manifest(world, options, file.stem(), "");
  run::Folder folder(out);
  folder.clear();
  folder.write_run(manifest.to_json());
  run::make_folder(folder.work());
  certify(world, folder.work() / "keys");
  if (const gnss::GalileoTable* table = world.codes().galileo())
    os::replace_file(folder.work() / "galileo_codes.txt", gnss::to_text(*table));

  const run::StopSignals signals;
  const realtime::Clock clock(static_cast<double>(start));
  run::Progress progress(world.scenario().duration_s, true);
  const realtime::Stage stage{world, options, folder, clock, progress};
  realtime::Recorder recorder(stage);
  std::deque<Handheld> hosts;
  std::vector<std::shared_ptr<run::FileRecords>> records;
  for (const world::Member& member : world.population().members) {
    const Handheld& host = hosts.emplace_back(stage, member.id, kFirstIp + hosts.size());
    records.push_back(std::make_shared<run::FileRecords>(folder, member.id, progress));
    recorder.add(
        {member.id, host.endpoint(), member.enter_s, run::departure_s(world, member.id), records.back()});
  }
  if (clock.now_s() > 0) throw InputError(fmt::format("setting up took over {} s", kLeadS));
  Air air(hosts);
  realtime::Crew crew;
  crew.start("recorder", realtime::Crew::Urgency::kUrgent, [&] { return recorder.turn(); });
  play(stage, hosts, air);
  crew.finish();
  recorder.finish();

  records::CpuUse& cpu = manifest.info.cpu;
  for (std::size_t k = 0; k < hosts.size(); ++k) {
    const world::SecondSpan span = world::truth_seconds(world, hosts[k].id());
    for (std::int64_t second = span.first; second < span.end; ++second) {
      records[k]->add_truth(
          truth::line_at(world, false, hosts[k].id(), second, hosts[k].link().link_bytes(second)));
      ++cpu.device_seconds;
    }
    records[k]->flush();
    cpu.canopyd_s += hosts[k].cpu_s();
  }
  cpu.world_s = realtime::own_cpu_s();
  manifest.info.complete = !run::stop_requested();
  manifest.machine["membership_bytes"] = air.membership_bytes();
  folder.write_run(manifest.to_json());
}

}  // namespace
}  // namespace canopy::field

int main(int count, char** words) try {
  if (count != 3) throw canopy::InputError("usage: field_bench SCENARIO FOLDER");
  canopy::field::run_field(words[1], words[2]);
} catch (const std::exception& error) {
  std::fprintf(stderr, "field_bench: %s\n", error.what());
  return 2;
}
