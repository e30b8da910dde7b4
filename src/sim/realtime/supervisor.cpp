#include "realtime/supervisor.h"

#include <fmt/format.h>

#include <csignal>

#include "daemon/keys/key_file.h"
#include "realtime/disk_faults.h"
#include "run/clocks.h"
#include "run/keys.h"
#include "store/alignments.h"

namespace canopy::realtime {
namespace {

namespace fs = std::filesystem;
using Kind = run::Action::Kind;

constexpr double kLongestTurnS = 0.1;
constexpr std::uint32_t kFirstDaemonIp = 0x7F010001;  // 127.1.0.1
constexpr int kMaxCrashesTold = 5;

}  // namespace

Supervisor::Supervisor(const Stage& stage, const DaemonSetup& setup, std::span<const DeviceId> devices,
                       Hooks hooks)
    : stage_(stage), setup_(setup), waiting_(devices), hooks_(std::move(hooks)) {}

bool Supervisor::turn() {
  const double now_s = stage_.clock.now_s();
  const auto prepare_s = [&](DeviceId id) {
    return std::max(stage_.from_s, stage_.world.member(id).enter_s) - kPrepareS;
  };
  for (; !waiting_.empty() && prepare_s(waiting_.front()) <= now_s; waiting_ = waiting_.subspan(1)) {
    prepare(waiting_.front());
  }
  if (agenda_.empty() && waiting_.empty()) {
    done_ = true;
    return false;
  }
  const double next_s = agenda_.empty() ? now_s + kLongestTurnS : agenda_.begin()->first.first;
  if (next_s <= now_s) {
    const auto [id, action] = agenda_.extract(agenda_.begin()).mapped();
    act(wards_.at(id), action);
    if (action.kind == Kind::kLeave) wards_.erase(id);
    return true;
  }
  if (now_s >= inspect_s_) {
    inspect_s_ = std::floor(now_s) + 1.4;
    notice_crashes();
  }
  stage_.clock.sleep_until(std::min(next_s, now_s + kLongestTurnS));
  return true;
}

DaemonUse Supervisor::finish() {
  for (auto& [id, ward] : wards_) stop(ward);
  return use_;
}

void Supervisor::prepare(DeviceId id) {
  const std::vector<run::Action> plan = run::plan_actions(stage_.world, id, stage_.from_s);
  if (plan.empty()) return;
  for (const run::Action& action : plan) agenda_.insert({{action.at_s, action.kind}, {id, action}});
  daemon::write_device_keys(key_file(id), std::array{run::device_key(stage_.world, id)});
  wards_[id].rig = std::make_shared<Rig>(stage_, id);
  hooks_.prepared(wards_[id].rig);
}

void Supervisor::act(Ward& ward, const run::Action& action) {
  Rig& rig = *ward.rig;
  switch (action.kind) {
    case Kind::kEnter:
      ++present_;
      hooks_.entered(rig);
      break;
    case Kind::kSnapshot:
    case Kind::kDamage:
    case Kind::kSetDisk:
    case Kind::kSetCpu:
      disturb(stage_, rig.id, rig.disk, action);
      break;
    case Kind::kKill:
      stop(ward);
      break;
    case Kind::kStart:
      start(ward, action.at_s);
      break;
    case Kind::kPause:
    case Kind::kResume:
      if (ward.daemon) ward.daemon->signal(action.kind == Kind::kPause ? SIGSTOP : SIGCONT);
      break;
    case Kind::kLeave:
      --present_;
      stop(ward);
      break;
  }
}

void Supervisor::start(Ward& ward, double at_s) {
  Rig& rig = *ward.rig;
  const std::uint32_t ip = kFirstDaemonIp + ward.starts++;
  rig.disk.set_clock_step_s(run::wall_clock_error_s(stage_.world, rig.truth, at_s));
  ward.daemon.emplace(command_line(rig, ip), rig.disk.environment(), setup_.messages);
  ward.started_s = stage_.clock.now_s();
  rig.daemon_ip = ip;
}

void Supervisor::stop(Ward& ward) {
  ward.rig->daemon_ip = 0;
  if (ward.daemon) account(ward, ward.daemon->kill());
}

void Supervisor::account(Ward& ward, const Ending& ending) {
  ward.rig->daemon_ip = 0;
  ward.daemon.reset();
  use_.device_seconds += stage_.clock.now_s() - ward.started_s;
  use_.cpu_s += ending.cpu_s;
}

void Supervisor::notice_crashes() {
  for (auto& [id, ward] : wards_) {
    const std::optional<Ending> ending = ward.daemon ? ward.daemon->ended() : std::nullopt;
    if (!ending) continue;
    account(ward, *ending);
    const auto restart = std::ranges::find_if(agenda_, [device = id](const auto& entry) {
      return entry.second.first == device && entry.first.second == run::Action::Kind::kStart;
    });
    const double end_s = stage_.world.scenario().duration_s + run::kOverrunS;
    crashes_.post({stage_.clock.now_s(), restart == agenda_.end() ? end_s : restart->first.first, {id}});
    if (++crashes_told_ > kMaxCrashesTold) continue;
    stage_.progress.say(fmt::format("{:4.0f} s  canopyd of device {} ended by itself, with {}: see {}",
                                    stage_.clock.now_s(), id, ending->how, setup_.messages_file.string()));
  }
}

std::vector<std::string> Supervisor::command_line(const Rig& rig, std::uint32_t ip) const {
  std::vector<std::string> words{setup_.program, "--quiet"};
  const auto add = [&](const char* option, std::string value) {
    words.emplace_back(option);
    words.push_back(std::move(value));
  };
  add("--id", std::to_string(rig.id));
  add("--data", stage_.folder.device(rig.id));
  add("--key", key_file(rig.id));
  add("--frontend", rig.feeder.path());
  add("--listen", rig.endpoint);
  add("--udp", fmt::format("127.1.{}.{}:0", ip >> 8 & 0xFF, ip & 0xFF));
  std::vector<char> letters;
  for (const gnss::System system : gnss::kSystems) {
    if (stage_.world.scenario().systems.contains(system)) letters.push_back(gnss::signal_of(system).letter);
  }
  add("--systems", fmt::to_string(fmt::join(letters, ",")));
  if (!setup_.galileo_codes.empty()) add("--galileo-codes", setup_.galileo_codes);
  if (stage_.world.member(rig.id).gets_bulletins) add("--bulletin", setup_.bulletin);
  if (rig.correlator) add("--correlator", rig.correlator->endpoint());
  if (stage_.options.audit) add("--audit", store::alignment_path(stage_.folder.path(), rig.id));
  // In a solo run a guest is listed no neighbours, and its radio does not range.
  if (rig.truth.member().guest) words.emplace_back("--guest");
  if (stage_.options.solo && !rig.truth.member().guest) words.emplace_back("--solo");
  if (!stage_.options.coherent) words.emplace_back("--no-coherent");
  return words;
}

fs::path Supervisor::key_file(DeviceId id) const { return setup_.key_folder / fmt::format("{}.key", id); }

}  // namespace canopy::realtime
