#include "simulation/handset.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/work.h"
#include "run/clocks.h"
#include "simulation/wall_clock.h"
#include "truth/line.h"

namespace canopy::simulation {
namespace {

using AuditKind = records::AuditRecord::Kind;

constexpr double kNever = std::numeric_limits<double>::infinity();
// About what a UDP socket's default buffer holds.
constexpr std::size_t kSocketDatagrams = 256;
constexpr double kUsualSyncMs = 2;
// No real process wakes at the very instant that it asked for.
constexpr double kWakeUpS = 50e-6;
// By then every datagram that was sent in a window has been counted at both ends.
constexpr double kTruthDelayS = 1.5;
// The work of a daemon's wake-up, and of a datagram with its cryptography and its decoding.
constexpr double kStepUs = 50;
constexpr double kSendUs = 8;
constexpr double kReceiveUs = 14;

std::int64_t to_ns(double time_s) { return std::llround(time_s * 1e9); }
double just_after(std::int64_t time_ns) { return static_cast<double>(time_ns) * 1e-9 + kWakeUpS; }

}  // namespace

Handset::Process::Process(Handset& handset, const device::Settings& settings)
    : signal(make_signal(handset.world_, settings.id, handset.options_.signal)),
      correlator(
          signal->correlator(), [&handset] { handset.catch_up(); },
          handset.machine_ != nullptr ? SharedMachine::kSignalWeight : 1),
      log(handset.disk_, settings.id),
      core(settings, {handset, correlator, handset, log, handset}),
      socket_s(handset.now_s_),
      step_s(handset.now_s_) {}

Handset::Handset(const world::World& world, DeviceId id, const run::Options& options,
                 const link::MemberList& members, std::unique_ptr<Keeper> keeper)
    : world_(world),
      truth_(world.device(id)),
      id_(id),
      options_(options),
      keyring_(members.keyring(std::array{run::device_key(world, id)})),
      auditor_(id, options.audit ? keyring_ : link::Keyring()),
      keeper_(std::move(keeper)),
      plan_(run::plan_actions(world, id)),
      truth_due_(world::truth_seconds(world, id)),
      radio_(world, id, options.solo),
      client_(id, [this](const hal::Output& output) {
        keeper_->records().add_output(output, run::latency_ms(world_, output.epoch, now_s_));
      }) {
  next_s_ = find_next_s();
}

double Handset::find_next_s() const {
  if (next_action_ == plan_.size()) return kNever;
  double next_s = plan_[next_action_].at_s;
  if (const auto deadline_ns = client_.next_deadline_ns())
    next_s = std::min(next_s, just_after(*deadline_ns));
  if (process_ && !process_->paused)
    next_s = std::min(next_s, std::max(process_->step_s, process_->core_free_s));
  return std::max(next_s, now_s_);
}

void Handset::read_oscillator() {
  reading_ = run::read_oscillator(world_, truth_, now_s_, to_ns(now_s_));
  clock_.follow(reading_, reading_.monotonic_ns);
  clock_.watch({reading_.monotonic_ns});
}

hal::Readings Handset::poll() {
  hal::Readings readings = radio_.sensors().poll(now_s_);
  readings.fell_behind_s = clock_.take_fell_behind_s();
  if (readings.assistance) readings.assistance->sample_delay_s = options_.sample_delay_s;
  for (hal::RangingResult& result : readings.ranging) {
    if (options_.stamps_wrap_ns == 0) break;
    for (LocalNs* stamp : {&result.sent, &result.peer_received, &result.peer_replied, &result.received})
      *stamp %= options_.stamps_wrap_ns;
  }
  if (options_.stamps_ahead_ns == 0) return readings;
  const LocalNs from = world_.device(1).oscillator().local_ns(options_.stamps_ahead_from_s);
  for (hal::RangingResult& result : readings.ranging) {
    const auto [first, second] = id_ == 1 ? std::tie(result.sent, result.received)
                                          : std::tie(result.peer_received, result.peer_replied);
    if ((id_ != 1 && result.peer != 1) || first < from) continue;
    const LocalNs steps =
        1 + (options_.stamps_ahead_every_ns > 0 ? (first - from) / options_.stamps_ahead_every_ns : 0);
    first += steps * options_.stamps_ahead_ns;
    second += steps * options_.stamps_ahead_ns;
  }
  return readings;
}

void Handset::advance(double until_s) {
  while (next_s_ < until_s) advance_once();
  keeper_->tidy();
}

void Handset::advance_once() {
  const double began_s = now_s_ = next_s_;
  deliver_arrivals(now_s_);
  while (next_action_ < plan_.size() && plan_[next_action_].at_s <= now_s_) act(plan_[next_action_++]);
  if (next_action_ < plan_.size()) {
    if (process_ && !process_->paused && process_->step_s <= now_s_) step_if_core_is_free(*process_);
    client_.advance(to_ns(now_s_));
    write_truth(began_s - kTruthDelayS);
  }
  next_s_ = find_next_s();
}

void Handset::step_if_core_is_free(Process& process) {
  if (machine_ == nullptr) return step(process);
  process.core_free_s = machine_->free_s();
  if (process.core_free_s > now_s_) return;
  step(process);
  machine_->occupy(now_s_);
}

void Handset::watch_call(double time_s) {
  if (!process_ || process_->paused || time_s < process_->call.watch_from_s()) return;
  deliver_arrivals(time_s);
  if (process_->call.check(time_s)) radio_.set_groups(process_->call.groups());
}

void Handset::deliver_arrivals(double until_s) {
  while (std::optional<run::Arrival> arrival = radio_.take_arrival(until_s)) {
    if (process_) process_->call.count(arrival->datagram);
    if (!process_ || process_->socket.size() >= kSocketDatagrams) continue;
    // A datagram that was quicker than one round of the simulation is handed over late.
    audited_s_ = std::max(audited_s_, arrival->at_s);
    audit(AuditKind::kDelivered, arrival->from, id_, arrival->datagram, audited_s_);
    process_->socket.push_back(std::move(*arrival));
  }
  audited_s_ = until_s;
  if (process_) process_->socket_s = until_s;
}

void Handset::act(const run::Action& action) {
  using Kind = run::Action::Kind;
  switch (action.kind) {
    case Kind::kEnter: {
      const run::FirstOutput first = run::first_output(world_, now_s_);
      client_.expect(first.epoch, to_ns(first.due_s));
      break;
    }
    case Kind::kSnapshot:
      snapshots_[action.event] = disk_;
      break;
    case Kind::kKill:
      process_.reset();
      radio_.set_groups({});
      client_.set_connected(false);
      break;
    case Kind::kDamage:
      damage(action.event);
      break;
    case Kind::kSetDisk:
      set_disk();
      break;
    case Kind::kSetCpu:
      cpu_factor_ = truth_.process_conditions(action.at_s).cpu_factor;
      break;
    case Kind::kStart:
      start();
      break;
    case Kind::kPause:
    case Kind::kResume:
      process_->paused = action.kind == Kind::kPause;
      break;
    case Kind::kLeave:
      process_.reset();
      write_truth(kNever);
      close();
      break;
  }
}

void Handset::start() {
  radio_.sensors().restart(now_s_);
  clock_ = frontend::TimeKeeper();
  wall_clock_at_zero_ns_ =
      world_.scenario().start_unix_s * kNsPerSecond + to_ns(run::wall_clock_error_s(world_, truth_, now_s_));
  const WallClock wall_clock(wall_clock_at_zero_ns_ + to_ns(now_s_));
  read_oscillator();
  const device::Settings settings{.id = id_,
                                  .entropy = world_.key("entropy").with(id_).with(starts_++).bits(),
                                  .solo = options_.solo,
                                  .audit = options_.audit,
                                  .coherent = options_.coherent,
                                  .keyring = keyring_,
                                  .systems = world_.scenario().systems,
                                  .guest = truth_.member().guest};
  process_ = std::make_unique<Process>(*this, settings);
  if (machine_ != nullptr) process_->log.tell_idle_time();
  process_->core.recall_bulletins(bulletin_heads_);
  process_->core.offer_bulletin(disk_.read(bulletin::kKeptFileName));
  client_.set_connected(true);
  set_disk();
}

void Handset::damage(int event) {
  keeper_->archive(disk_);
  switch (world_.scenario().events[event].disk) {
    case world::DiskDamage::kTorn:
      disk_.tear(world_.key("tear").with(id_).with(event).bits());
      break;
    case world::DiskDamage::kOld:
      disk_.restore(snapshots_.at(event));
      snapshots_.erase(event);
      break;
    case world::DiskDamage::kEmpty:
      disk_.erase();
      break;
    case world::DiskDamage::kKeep:
      break;
  }
}

void Handset::set_disk() {
  const world::ProcessConditions conditions = truth_.process_conditions(now_s_);
  disk_.set_full(conditions.disk_full);
  if (process_) process_->log.set_sync_ns(to_ns((kUsualSyncMs + conditions.sync_ms) / 1000));
}

void Handset::show_time(Process& process) {
  read_oscillator();
  const LocalNs local_ns = truth_.oscillator().local_ns(now_s_);
  process.signal->set_now(local_ns - local_ns % options_.buffer_ns);
  advance_log(process);
}

double Handset::next_stop_s() const {
  using Kind = run::Action::Kind;
  for (const run::Action& action : std::span(plan_).subspan(next_action_)) {
    if (action.kind == Kind::kKill || action.kind == Kind::kPause || action.kind == Kind::kLeave ||
        action.kind == Kind::kSetCpu)
      return action.at_s;
  }
  return kNever;
}

// Lets simulated time pass for the work that a slow device has counted, before it reads a clock or acts on
// the world. The handset then runs ahead of its round, as a busy process does not read its socket. A step
// cannot be interrupted, so whatever is left of it when the process is stopped or changes its speed takes no
// time.
void Handset::catch_up() {
  if (!slow_step_ || slow_step_->counted_ns == work::counted_ns()) return;
  const std::int64_t work_ns = work::counted_ns() - std::exchange(slow_step_->counted_ns, work::counted_ns());
  const double from_s = now_s_;
  const double until_s =
      std::min(now_s_ + slow_step_->factor * static_cast<double>(work_ns) * 1e-9, next_stop_s() - kWakeUpS);
  // The client is another process, and gives an epoch up on time.
  for (auto due_ns = client_.next_deadline_ns(); due_ns && just_after(*due_ns) <= until_s;
       due_ns = client_.next_deadline_ns()) {
    now_s_ = std::max(now_s_, just_after(*due_ns));
    client_.advance(to_ns(now_s_));
  }
  now_s_ = std::max(now_s_, until_s);
  computed_s_ += now_s_ - from_s;
  show_time(*process_);
}

LocalNs Handset::now() {
  catch_up();
  return clock_.local(reading_.monotonic_ns);
}

std::optional<std::int64_t> Handset::host_now_ns() {
  catch_up();
  return to_ns(now_s_);
}

std::optional<std::int64_t> Handset::computed_ns() {
  catch_up();
  return to_ns(computed_s_);
}

void Handset::step(Process& process) {
  computed_s_ += kWakeUpS;
  const WallClock wall_clock(wall_clock_at_zero_ns_ + to_ns(now_s_));
  show_time(process);
  if (cpu_factor_ || machine_ != nullptr)
    slow_step_ = {
        cpu_factor_.value_or(1) * (machine_ != nullptr ? SharedMachine::slowdown(machine_->size()) : 1),
        work::counted_ns()};
  work::count_us(kStepUs);
  if (bulletins_ != nullptr && process.edition != bulletins_->edition(now_s_)) {
    process.edition = bulletins_->edition(now_s_);
    process.core.offer_bulletin(bulletins_->at(now_s_));
  }
  const LocalNs wanted = process.core.step();
  if (const bulletin::Shelf& shelf = process.core.bulletins(); process.kept_edition != shelf.edition()) {
    process.kept_edition = shelf.edition();
    bulletin_heads_ = shelf.lasting_heads();
    disk_.replace(bulletin::kKeptFileName, shelf.lasting_items());
  }
  catch_up();
  slow_step_.reset();
  advance_log(process);
  process.step_s = std::max(now_s_ + kWakeUpS, just_after(clock_.monotonic_ns_at(wanted)));
  if (const auto settled_ns = process.log.next_event_ns()) {
    process.step_s = std::min(process.step_s, just_after(*settled_ns));
  }
}

void Handset::advance_log(Process& process) {
  for (const hal::GridRecord& grid : process.log.advance(to_ns(now_s_))) {
    keeper_->became_durable(grid);
    if (options_.audit) keeper_->records().add_audit(run::synced_record(id_, grid, now_s_));
  }
}

void Handset::write_truth(double until_s) {
  std::int64_t& second = truth_due_.first;
  for (; second < truth_due_.end && static_cast<double>(second) <= until_s; ++second) {
    keeper_->records().add_truth(
        truth::line_at(world_, options_.twin_rule, id_, second, radio_.link_bytes(second)));
  }
}

void Handset::audit(AuditKind kind, DeviceId from, DeviceId to, ByteView datagram, double time_s) {
  if (!options_.audit) return;
  if (const auto record = run::datagram_record(kind, auditor_, from, to, datagram, time_s)) {
    keeper_->records().add_audit(*record);
  }
}

void Handset::request_ranging(DeviceId peer, hal::RangingToken token) {
  catch_up();
  if (auto exchange = radio_.request_ranging(peer, now_s_, token)) outbox_.push_back(std::move(*exchange));
}

void Handset::send(DeviceId to, ByteView datagram) {
  work::count_us(kSendUs);
  catch_up();
  audit(AuditKind::kSent, id_, to, datagram, now_s_);
  Bytes rewritten;
  if (options_.rewrite_datagram) datagram = rewritten = options_.rewrite_datagram(id_, to, datagram);
  outbox_.push_back(radio_.send(to, datagram, now_s_));
}

void Handset::send_to_group(hal::GroupId group, ByteView datagram) {
  work::count_us(kSendUs);
  catch_up();
  audit(AuditKind::kSent, id_, 0, datagram, now_s_);
  Bytes rewritten;
  if (options_.rewrite_datagram) datagram = rewritten = options_.rewrite_datagram(id_, 0, datagram);
  outbox_.push_back(radio_.send_to_group(group, datagram, now_s_));
}

void Handset::set_groups(std::span<const hal::GroupId> groups) {
  process_->call.set_groups(groups);
  radio_.set_groups(process_->call.groups());
}

void Handset::limit_call(const hal::CallLimit& limit) {
  if (process_->call.limit(limit, now_s_)) radio_.set_groups(process_->call.groups());
}

ByteView Handset::receive() {
  if (process_->socket.empty()) {
    process_->call.note_all_read(process_->socket_s);
    return {};
  }
  work::count_us(kReceiveUs + (machine_ != nullptr ? SharedMachine::kSignatureUs : 0));
  received_ = std::move(process_->socket.front());
  process_->socket.pop_front();
  return received_.datagram;
}

void Handset::emit(const hal::Output& output, LocalNs due) {
  catch_up();
  const frontend::Deadline deadline = clock_.deadline(output, due);
  if (!deadline.is_placed) return;
  if (options_.audit && output.status == hal::Status::kFix)
    keeper_->keep_claims({output.epoch, deadline.boottime_ns, output.fix.claims});
  client_.receive(output, {deadline.boottime_ns, deadline.doubt_ns}, [this] { return to_ns(now_s_); });
}

}  // namespace canopy::simulation
