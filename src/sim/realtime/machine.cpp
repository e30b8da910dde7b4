#include "realtime/machine.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <map>

#include "daemon/keys/key_file.h"
#include "os/file.h"
#include "realtime/host.h"
#include "realtime/network/rejoin.h"
#include "realtime/network/relay.h"
#include "realtime/recorder.h"
#include "realtime/site_cost.h"
#include "run/bulletins.h"
#include "run/keys.h"
#include "simulation/roof_receiver.h"

namespace canopy::realtime {
namespace {

namespace fs = std::filesystem;
using Urgency = Crew::Urgency;

// A lane's recorder reads all its devices' outputs in about a millisecond.
constexpr int kDevicesPerLane = 48;
constexpr double kTurnS = 0.1;
// Within each second, well clear of the daemons' syncs and deadline.
constexpr double kWriteAtS = 0.55;
constexpr int kCheckpointEveryS = 5;
// The records of an epoch are all handed in this long after its window began.
constexpr double kRecordsInS = 3;
constexpr double kOverloadToldS = 10;

// A lane serves devices of one shift.
std::vector<std::vector<DeviceId>> deal_lanes(const world::Population& population, const Placement& placement,
                                              int machine, int threads) {
  std::map<int, std::vector<DeviceId>> shifts;
  for (const DeviceId id : placement.devices_on(machine)) shifts[placement.shift_of(id)].push_back(id);
  std::vector<std::vector<DeviceId>> lanes;
  for (const auto& [shift, devices] : shifts) {
    const std::size_t first = lanes.size();
    const int count =
        std::clamp((most_at_once(population, devices) + kDevicesPerLane - 1) / kDevicesPerLane, 1, threads);
    lanes.resize(first + count);
    for (std::size_t k = 0; k < devices.size(); ++k) lanes[first + k % count].push_back(devices[k]);
  }
  return lanes;
}

void reserve_room_for(std::span<const DeviceId> devices, const world::World& world,
                      const run::Options& options) {
  reserve_room(most_at_once(world.population(), devices),
               options.signal == run::Signal::kSamples ? world.scenario().sample_rate_hz / 1000 : 0);
}

}  // namespace

class Machine::State {
 public:
  State(const world::World& world, const run::Options& options, const MachineSettings& settings,
        const run::Folder& folder, run::Progress& progress)
      : clock_(settings.clock),
        stage_{world, options, folder, clock_, progress, settings.from_s, !settings.hosts.empty()},
        threads_(settings.threads),
        host_index_(settings.host_index),
        placement_(world.population(), std::max<int>(1, std::ssize(settings.hosts)), options.stagger),
        router_(world, placement_, host_index_,
                deal_lanes(world.population(), placement_, host_index_, threads_)) {
    reserve_room_for(placement_.devices_on(host_index_), world, options);
    setup_.program = find_daemon();
    for (int lane = 0; lane < router_.lanes(); ++lane) {
      const std::vector<DeviceId>& devices = router_.devices_of(lane);
      const int index = placement_.shift_of(devices.front());
      Shift& shift = shifts_.try_emplace(index, stage_, Placement::lag_s(index)).first->second;
      shift.devices += most_at_once(world.population(), devices);
      lanes_.emplace_back(*this, shift, lane);
    }
    if (settings.hosts.size() < 2) return;
    mesh_.emplace(
        MeshSettings{settings.hosts, settings.host_index, placement_.partners_of(settings.host_index),
                     settings.run, run::least_delay_s(world.scenario()), settings.from_s,
                     [this](DeviceId id) { return lag_s(id); }},
        clock_, progress, [this](run::Transmission item) { router_.deliver(std::move(item)); });
    router_.set_mesh(*mesh_);
  }

  Outcome run(const KeepSilences& keep_silences) {
    keep_silences_ = keep_silences;
    prepare_folder();
    Outcome outcome;
    double cpu_before_s = 0;
    Crew crew;
    start(crew);
    while (!outcome.complete && !crew.stopped() && !run::stop_requested()) {
      const double now_s = clock_.now_s();
      if (now_s < stage_.from_s) cpu_before_s = own_cpu_s();
      if (now_s >= stage_.from_s) attend(now_s);
      clock_.sleep_until(now_s + kTurnS);
      outcome.complete = now_s > end_s() &&
                         std::ranges::all_of(lanes_, [](const Lane& lane) { return lane.supervisor.done(); });
    }
    crew.finish();
    for (Lane& lane : lanes_) lane.finish(outcome.daemons);
    write_records();
    outcome.world_cpu_s = own_cpu_s() - cpu_before_s;
    outcome.signal = signal_counts();
    if (mesh_) outcome.network = mesh_->counts();
    return outcome;
  }

 private:
  // The devices whose seconds begin at one instant, with their own clock and their own signal.
  struct Shift {
    Shift(const Stage& run, double lag_s)
        : clock(run.clock.behind(lag_s)),
          stage{run.world, run.options, run.folder, clock, run.progress, run.from_s, run.may_lose_power},
          signal(run.options.signal == run::Signal::kSamples ? make_sample_source(stage)
                                                             : make_correlator_source(stage)) {}

    const Clock clock;
    const Stage stage;
    const std::unique_ptr<SignalSource> signal;
    int devices = 0;  // at most, at once
  };

  // Three threads that serve the same few dozen devices.
  struct Lane {
    Lane(State& machine, Shift& shift, int index)
        : relay(shift.stage, machine.router_, index),
          recorder(shift.stage),
          supervisor(shift.stage, machine.setup_, machine.router_.devices_of(index),
                     {[this, &machine, &shift](const std::shared_ptr<Rig>& rig) {
                        relay.add(rig);
                        if (!rig->truth.member().guest) shift.signal->add(rig);
                        machine.new_records_.post(rig->records);
                      },
                      [this](const Rig& rig) {
                        recorder.add({rig.id, rig.endpoint, rig.enter_s, rig.leave_s, rig.records});
                      }}) {}

    void finish(DaemonUse& total) {
      const DaemonUse use = supervisor.finish();
      total = {total.device_seconds + use.device_seconds, total.cpu_s + use.cpu_s};
      relay.finish();
      recorder.finish();
    }

    Relay relay;
    Recorder recorder;
    Supervisor supervisor;
  };

  double lag_s(DeviceId id) const {
    return stage_.world.has_device(id) ? Placement::lag_s(placement_.shift_of(id)) : 0;
  }

  // When the last shift's last output is due.
  double end_s() const {
    const int last_shift = shifts_.empty() ? 0 : shifts_.rbegin()->first;
    return stage_.world.scenario().duration_s + run::kOverrunS + Placement::lag_s(last_shift);
  }

  SignalCounts signal_counts() const {
    SignalCounts total;
    for (const auto& [index, shift] : shifts_) {
      const SignalCounts counts = shift.signal->counts();
      total = {total.made + counts.made, total.lost + counts.lost};
    }
    return total;
  }

  void prepare_folder() {
    const run::Folder& folder = stage_.folder;
    fs::create_directories(folder.work());
    fs::create_directories(folder.device(0).parent_path());
    setup_.key_folder = folder.work() / "keys";
    fs::create_directories(setup_.key_folder);
    daemon::write_member_list(setup_.key_folder / daemon::kMemberListName,
                              run::member_list_for(stage_.world, placement_.devices_on(host_index_)));
    if (const gnss::GalileoTable* table = stage_.world.codes().galileo()) {
      setup_.galileo_codes = folder.work() / "galileo_codes.txt";
      run::make_folder(setup_.galileo_codes.parent_path());
      os::replace_file(setup_.galileo_codes, gnss::to_text(*table));
    }
    setup_.bulletin = folder.work() / "bulletin";
    hand_out_bulletin(stage_.from_s);
    setup_.messages_file = folder.work() / "canopyd.log";
    setup_.messages =
        os::Descriptor(open(setup_.messages_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
    if (!setup_.messages) os::fail("cannot write " + setup_.messages_file.string());
  }

  void hand_out_bulletin(double now_s) {
    const std::int64_t edition = bulletins_.edition(now_s);
    if (stage_.world.scenario().bulletin.reach == 0 || std::exchange(edition_, edition) == edition) return;
    const fs::path draft = setup_.bulletin.string() + ".0.part";
    os::write_file(draft, bulletins_.at(now_s));
    fs::rename(draft, setup_.bulletin);
  }

  void start(Crew& crew) {
    if (mesh_) crew.start("mesh", Urgency::kUrgent, [&mesh = *mesh_] { return mesh.turn(); });
    // A front end does not wait for its device's processor. At the daemons' priority, a machine full of
    // searches would lose the samples that those searches need.
    for (auto& [index, shift] : shifts_) {
      for (int k = 0; k < std::clamp(shift.devices, 1, threads_); ++k)
        crew.start("signal", Urgency::kUrgent, [&signal = *shift.signal] { return signal.turn(); });
    }
    for (Lane& lane : lanes_) {
      crew.start("relay", Urgency::kUrgent, [&lane] { return lane.relay.turn(); });
      crew.start("recorder", Urgency::kUrgent, [&lane] { return lane.recorder.turn(); });
      // The daemons inherit this thread's priority.
      crew.start("supervisor", Urgency::kNormal, [&lane] { return lane.supervisor.turn(); });
    }
  }

  // Only this thread waits for the disk on the records' behalf.
  void attend(double now_s) {
    hand_out_bulletin(now_s);
    int present = 0;
    for (const Lane& lane : lanes_) present += lane.supervisor.present();
    if (present > 0) stage_.progress.show(now_s, present);
    if (now_s < write_s_) return;
    write_s_ = std::floor(now_s - kWriteAtS) + 1 + kWriteAtS;
    double safe_s = now_s;
    for (const Lane& lane : lanes_) {
      safe_s = std::min({safe_s, lane.relay.reached_s(), lane.recorder.reached_s()});
    }
    write_records();
    tell_overload(now_s);
    if (!stage_.may_lose_power || now_s < checkpoint_s_) return;
    checkpoint_s_ = write_s_ + kCheckpointEveryS - 1;
    const auto second = static_cast<Epoch>(std::max(stage_.from_s, safe_s - kRecordsInS + 1));
    save_checkpoint(stage_.folder, stage_.world.first_epoch() + second);
  }

  void write_silences() {
    for (Lane& lane : lanes_) {
      std::ranges::move(lane.relay.take_stalls(), std::back_inserter(own_silences_));
      for (records::Silence& crash : lane.supervisor.take_crashes()) {
        own_silences_.push_back(std::move(crash));
        ++crashes_;
      }
    }
    std::vector<records::Silence> silences = own_silences_;
    for (const auto& [machine, from_s, to_s] :
         mesh_ ? mesh_->silences(end_s()) : std::vector<MachineSilence>()) {
      if (from_s >= to_s) continue;
      // The mesh keeps the run's time, and a silence is recorded in that of its devices.
      std::map<double, std::vector<DeviceId>> by_lag_s;
      for (const DeviceId id : placement_.devices_on(machine)) by_lag_s[lag_s(id)].push_back(id);
      for (auto& [behind_s, devices] : by_lag_s) {
        std::ranges::sort(devices);
        silences.push_back({from_s - behind_s, to_s - behind_s, std::move(devices)});
      }
    }
    if (silences == kept_silences_) return;
    keep_silences_(silences, crashes_);
    kept_silences_ = std::move(silences);
  }

  void write_records() {
    write_silences();
    for (std::shared_ptr<run::FileRecords>& records : new_records_.take())
      records_.push_back(std::move(records));
    std::erase_if(records_, [](const std::shared_ptr<run::FileRecords>& records) {
      const bool last_user = records.use_count() == 1;
      records->flush();
      return last_user;
    });
  }

  void tell_overload(double now_s) {
    const SignalCounts counts = signal_counts();
    const SignalCounts before = std::exchange(told_, counts);
    const auto lost = static_cast<double>(counts.lost - before.lost);
    if (lost == 0 || now_s < quiet_until_s_) return;
    quiet_until_s_ = now_s + kOverloadToldS;
    stage_.progress.say(
        fmt::format("{:4.0f} s  this machine is overloaded: {:.1f}% of the last second's samples could not "
                    "be made in time",
                    now_s, 100 * lost / (lost + static_cast<double>(counts.made - before.made))));
  }

  const Clock clock_;
  const Stage stage_;
  const int threads_;
  const int host_index_;
  const Placement placement_;
  Router router_;
  std::optional<Mesh> mesh_;
  DaemonSetup setup_;
  const run::Bulletins bulletins_{stage_.world, simulation::roof_statements(stage_.world)};
  std::optional<std::int64_t> edition_;  // of the bulletin in the daemons' file
  std::map<int, Shift> shifts_;
  Mailbox<std::shared_ptr<run::FileRecords>> new_records_;
  std::vector<std::shared_ptr<run::FileRecords>> records_;
  std::deque<Lane> lanes_;
  KeepSilences keep_silences_;
  std::vector<records::Silence> own_silences_;
  std::vector<records::Silence> kept_silences_;
  int crashes_ = 0;
  double write_s_ = 0;
  double checkpoint_s_ = 0;
  SignalCounts told_;
  double quiet_until_s_ = 0;
};

void Machine::require_room_alone(const world::World& world, const run::Options& options) {
  reserve_room_for(Placement(world.population(), 1).devices_on(0), world, options);
  find_daemon();
}

Machine::Machine(const world::World& world, const run::Options& options, const MachineSettings& settings,
                 const run::Folder& folder, run::Progress& progress)
    : state_(std::make_unique<State>(world, options, settings, folder, progress)) {}

Machine::~Machine() = default;

Outcome Machine::run(const KeepSilences& keep_silences) { return state_->run(keep_silences); }

}  // namespace canopy::realtime
