#include "handheld.h"

#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "link/bulk.h"
#include "realtime/disk_faults.h"
#include "run/clocks.h"
#include "run/keys.h"
#include "standalone/sensor_line.h"
#include "store/alignments.h"

namespace canopy::field {
namespace {

using Kind = run::Action::Kind;

std::string read_boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

}  // namespace

Handheld::Handheld(const realtime::Stage& stage, const Operator& provider, DeviceId id, std::uint32_t ip,
                   double longest_hold_s)
    : stage_(stage),
      provider_(provider),
      id_(id),
      longest_hold_s_(longest_hold_s),
      folder_(stage.folder.work() / std::to_string(id)),
      plan_(run::plan_actions(stage.world, id)),
      records_(std::make_shared<run::FileRecords>(stage.folder, id, stage.progress)),
      network_(ip),
      link_(stage.world, id),
      sensors_(stage.world, id, link_),
      forger_(stage.world, id),
      auditor_(id, link::shared_keyring(run::network_key(stage.world), id)) {
  Operator::provision(stage.world, id, folder_);
  sensor_pipe_ = make_pipe(folder_ / "sensors");
  request_pipe_ = make_pipe(folder_ / "requests");
  launch(gpsd_, {"/usr/sbin/gpsd", "-N", "-n", "-b", "udp://127.0.0.1:10110"}, "gpsd.log");
}

void Handheld::launch(std::optional<realtime::Child>& child, std::vector<std::string> words,
                      const char* output, std::vector<std::string> environment) {
  const os::Descriptor file = open_to_append(folder_ / output);
  network_.inside([&] { child.emplace(std::move(words), std::move(environment), file); });
}

void Handheld::follow_plan(double now_s) {
  for (; next_action_ < plan_.size() && plan_[next_action_].at_s <= now_s; ++next_action_) {
    const Kind kind = plan_[next_action_].kind;
    realtime::disturb(stage_, id_, disk_, plan_[next_action_]);
    if (kind == Kind::kEnter) launch(gpspipe_, {"/usr/bin/gpspipe", "-w"}, "gpsd.jsonl");
    if (kind == Kind::kStart) start_daemon(now_s);
    if (kind == Kind::kKill || kind == Kind::kLeave) stop_daemon();
    if (kind == Kind::kPause && daemon_) daemon_->signal(SIGSTOP);
    if (kind == Kind::kResume && daemon_) daemon_->signal(SIGCONT);
  }
}

void Handheld::start_daemon(double now_s) {
  const world::World& world = stage_.world;
  std::vector<std::string> words = provider_.command_for(world, id_, folder_, now_s);
  words.insert(words.end(), {"--data", stage_.folder.device(id_), "--multicast", HostNetwork::kInterface,
                             "--link-kbit-s", std::to_string(world.scenario().link.kbit_s), "--sensors",
                             folder_ / "sensors", "--ranging-requests", folder_ / "requests", "--listen",
                             endpoint(), "--nmea", "udp://127.0.0.1:10110"});
  if (stage_.options.audit)
    words.insert(words.end(), {"--audit", store::alignment_path(stage_.folder.path(), id_)});
  if (const std::optional<double> rate = world.scenario().link.air_mbit_s)
    words.push_back(fmt::format("--air-mbit-s={}", *rate));
  if (world.member(id_).guest) {
    words.emplace_back("--guest");
  } else {
    std::ranges::copy(radio_.emplace(world, stage_.clock, id_, folder_ / "samples").options(),
                      std::back_inserter(words));
  }
  disk_.set_clock_step_s(run::wall_clock_error_s(world, world.device(id_), now_s));
  launch(daemon_, std::move(words), "canopyd.log", disk_.environment());
  has_restarted_ = true;
  is_up_ = true;
}

void Handheld::stop_daemon() {
  if (!daemon_) return;
  is_up_ = false;
  const std::optional<realtime::Ending> by_itself = daemon_->ended();
  if (by_itself) {
    ++crashes_;
    fmt::print(stderr, "canopyd of device {} ended by itself, with {}\n", id_, by_itself->how);
  }
  cpu_s_ += (by_itself ? *by_itself : daemon_->kill()).cpu_s;
  daemon_.reset();
  if (radio_) std::ranges::copy(radio_->finish(), std::back_inserter(late_radio_seconds_));
  radio_.reset();
}

// A Forger rounds each grid anew, which would excuse it from the checks of grids. So one that cheats with
// bulletins alters nothing else.
Bytes Handheld::forge(DeviceId to, ByteView datagram, double now_s) {
  const std::optional<int> event = stage_.world.device(id_).latest_event(world::EventKind::kForge, now_s);
  if (event && stage_.world.scenario().events[*event].bulletins != world::Relaying::kHonest &&
      link::bulk_sections(datagram).empty())
    return {datagram.begin(), datagram.end()};
  return forger_.alter(to, datagram, now_s);
}

void Handheld::record_syncs() {
  if (!stage_.options.audit) return;
  for (const diskshim::SyncedGrid& grid : disk_.take_synced())
    records_->add_audit(run::synced_record(id_, grid.record, stage_.clock.time_s(grid.monotonic_ns)));
}

void Handheld::record_datagram(records::AuditRecord::Kind kind, DeviceId from, DeviceId to,
                               ByteView datagram) {
  if (!stage_.options.audit) return;
  record_syncs();
  // A revocation changes the key of multicasts, and each daemon takes it up in its own time.
  if (const auto keyring = provider_.newer_keyring(id_, list_seen_)) later_auditor_.emplace(id_, *keyring);
  const auto read_by = [&](link::Sealer& sealer) {
    return run::datagram_record(kind, sealer, from, to, datagram, stage_.clock.now_s());
  };
  auto record = later_auditor_ ? read_by(*later_auditor_) : std::nullopt;
  if (!record) record = read_by(auditor_);
  if (record) records_->add_audit(*record);
}

void Handheld::serve_ranging(double now_s, const std::function<bool(DeviceId)>& answers) {
  if (!is_up_) return;
  if (has_restarted_.exchange(false)) sensors_.restart(now_s);
  std::array<char, 4096> part;
  const ssize_t size = read(request_pipe_.get(), part.data(), part.size());
  if (size > 0) unread_requests_.append(part.data(), size);
  for (std::size_t end = 0; (end = unread_requests_.find('\n')) != std::string::npos;
       unread_requests_.erase(0, end + 1)) {
    const auto request = nlohmann::json::parse(unread_requests_.substr(0, end));
    const auto token = static_cast<hal::RangingToken>(std::stoull(request.at("token").get<std::string>()));
    held_requests_.push_back({request.at("peer"), token, now_s});
  }
  for (; !held_requests_.empty(); held_requests_.pop_front()) {
    const auto& [peer, token, read_s] = held_requests_.front();
    const double start_s = std::max(read_s, sensors_.next_ranging_s());
    if (start_s > read_s + longest_hold_s_) continue;
    if (start_s > now_s) break;
    if (sensors_.request_ranging(peer, start_s, token) && !answers(peer))
      sensors_.cancel_ranging(peer, start_s);
  }
}

void Handheld::write_sensors(double now_s) {
  if (!is_up_ || has_restarted_) return;
  static const std::string kBootId = read_boot_id();
  const world::Oscillator& oscillator = stage_.world.device(id_).oscillator();
  const std::int64_t boot_ahead_ns = os::boottime_ns() - os::monotonic_ns();
  const auto boottime_ns = [&](double at_s) { return stage_.clock.monotonic_ns(at_s) + boot_ahead_ns; };
  const auto send = [&](double at_s, const auto& reading) {
    const std::string line = standalone::sensor_json({boottime_ns(at_s), reading, kBootId});
    std::ignore = write(sensor_pipe_.get(), line.data(), line.size());
  };
  const hal::Readings readings = sensors_.poll(now_s);
  for (const auto& sample : readings.motion) send(oscillator.true_s(sample.at), sample);
  for (const auto& sample : readings.acceleration) send(oscillator.true_s(sample.at), sample);
  for (const auto& sample : readings.barometer) send(oscillator.true_s(sample.at), sample);
  for (hal::RangingResult result : readings.ranging) {
    result.sent = boottime_ns(oscillator.true_s(result.sent));
    send(now_s, result);
  }
}

}  // namespace canopy::field
