// The device's timetable. Times are in seconds from the start of an epoch's window.
#include "device/device.h"

#include <random>

#include "device/epoch_guard.h"
#include "device/navigator.h"
#include "device/output_sequencer.h"
#include "device/schedule.h"
#include "sharing/grid_writer.h"

namespace canopy::device {
namespace {

constexpr double kFrontEndDelayS = 0.002;
constexpr double kMostSampleWaitS = 0.06;
// The correlator holds 0.3 s, so a window that is opened later has lost its start.
constexpr double kLatestOpenS = 0.4;
// An epoch that is overdue by more than this is not worth fusing even to keep the reference.
constexpr double kGiveUpS = 0.5;

constexpr LocalNs kIdleStepNs = 126 * kNsPerMs;
constexpr LocalNs kSampleWaitStepNs = 4 * kNsPerMs;
constexpr LocalNs kOpenAfterNs = 20 * kNsPerMs;
// A device that hears no one takes as long a window as one without neighbours.
constexpr LocalNs kAloneAfterNs = 3 * kNsPerSecond;
constexpr LocalNs kMostStaggerNs = 30 * kNsPerMs;

enum class Phase { kWaiting, kCorrelating, kLogging, kListening };

}  // namespace

class Device::Core {
 public:
  Core(const Settings& settings, const Ports& ports)
      : settings_(settings),
        ports_(ports),
        started_(ports.hardware.now()),
        stagger_(static_cast<LocalNs>(std::mt19937_64(settings.entropy)() % kMostStaggerNs)),
        link_(settings.id,
              settings.keyring ? *settings.keyring : link::shared_keyring(settings.key, settings.id),
              settings.entropy, ports.network),
        neighbourhood_(settings.id),
        navigator_(settings, neighbourhood_),
        guard_(navigator_.tracker(), started_),
        inbox_(settings.id),
        writer_(ports.log),
        outputs_(settings.id, guard_, ports.outputs) {
    navigator_.restore(ports.log.state_at_open());
  }

  LocalNs step() {
    guard_.watch(now());
    take_readings();
    if (!navigator_.assisted()) return guard_.plan(guard_.watch(now()) + kIdleStepNs);
    if (!settings_.solo) listen();
    if (phase_ == Phase::kWaiting) open_epoch();
    if (phase_ == Phase::kCorrelating && now() >= work_from_) correlate();
    if (phase_ == Phase::kLogging) publish();
    if (phase_ == Phase::kListening && now() >= fuse_at_) finish_epoch();
    if (!settings_.solo) range();
    ports_.network.flush();
    return guard_.plan(next_step(guard_.watch(now())));
  }

  Health health() const {
    Health health = health_;
    health.ranging = neighbourhood_.ranging_state();
    outputs_.count_into(health);
    const bool locked = navigator_.tracker().lock_state() == LockState::kConfirmed;
    health.state = phase_ == Phase::kWaiting ? "waiting" : locked ? "locked" : "searching";
    if (phase_ == Phase::kWaiting) {
      health.reason_code = hal::Reason::kNoAssistance;
      health.reason = hal::reason_sentence(health.reason_code);
    }
    health.neighbours = static_cast<int>(navigator_.neighbours());
    health.grids_gated = navigator_.grids_gated();
    health.link = link_.counters();
    return health;
  }

  void set_keyring(const link::Keyring& keyring) { link_.set_keyring(keyring); }

 private:
  LocalNs now() const { return ports_.hardware.now(); }

  link::LinkTime link_time() const {
    const Tracker& tracker = navigator_.tracker();
    const Reference clock =
        tracker.knows_time() ? tracker.clock(clock_.epoch) : tracker.assisted(clock_.epoch);
    return {now(), clock.middle_time() + clock.since_middle_s(now()), tracker.assistance().time_limit_s};
  }

  void take_readings() {
    hal::Readings readings = ports_.hardware.poll();
    if (readings.neighbours) link_.set_neighbours(*readings.neighbours);
    readings.neighbours = link_.take_neighbours();
    readings.foreign_timestamps |= navigator_.tracker().timestamps().is_refuted();
    navigator_.add_readings(readings);
    neighbourhood_.add_readings(readings, now());
    if (navigator_.assisted()) link_.set_budget(navigator_.tracker().assistance().link_kbit_s);
  }

  void listen() {
    const link::LinkTime time = link_time();
    for (const link::Received& received : link_.poll(time)) {
      if (!received.message.report.empty())
        neighbourhood_.add_report(received.from, received.message.report, time.local);
      if (received.message.grid) time_grid(received.message.grid->epoch);
      heard_at_ = time.local;
      inbox_.add(received);
      navigator_.hear(received);
    }
    if (link_.take_greeting()) navigator_.hear_greeting();
  }

  void time_grid(Epoch epoch) {
    if (epoch == clock_.epoch) schedule_.note_timely_grid();
    if (epoch == clock_.epoch - 1) schedule_.note_late_grid(clock_.since_middle_s(now()) + kMiddleS);
    if (epoch < clock_.epoch) ++health_.grids_late;
  }

  void range() {
    const int rate = link_.rangings_per_second();
    if (now() < range_at_ || rate == 0) return;
    if (const DeviceId peer =
            link_.peers().empty() ? 0 : neighbourhood_.next_ranging_target(link_.peers(), now()))
      ports_.hardware.request_ranging(peer);
    range_at_ = now() + kIdleStepNs * hal::kRangingsPerSecond / rate;
  }

  // Without peers' clocks a device must read the subframe by itself, and a third of its known bits come after
  // the time to send.
  bool is_alone(Epoch epoch) const {
    const Tracker& tracker = navigator_.tracker();
    const bool reads_subframe = tracker.is_steered() && !tracker.knows_time() &&
                                BitSync::starts_subframe(epoch) &&
                                neighbourhood_.ranging_state() == relative_nav::RangingState::kDistances;
    return reads_subframe || navigator_.neighbours() == 0 || now() - heard_at_ > kAloneAfterNs;
  }

  void open_epoch() {
    const Tracker& tracker = navigator_.tracker();
    Epoch epoch = tracker.epoch_at(now() - kOpenAfterNs);
    // Behind late samples, an epoch is answered before the clock has left it.
    if (phase_ != Phase::kWaiting && epoch == clock_.epoch && now() >= tracker.clock(epoch).local_at(to_s_))
      ++epoch;
    clock_ = tracker.clock(epoch);
    to_s_ = schedule_.window_s(writer_.lag_s(), is_alone(epoch), guard_.lead_s());
    navigator_.begin(epoch, now() <= clock_.local_at(kLatestOpenS) ? to_s_ : 0,
                     ports_.correlator.capabilities());
    ports_.correlator.allow_sleep(navigator_.sleep_plan());
    // Leaves the CPU to other devices on the machine until their deadline has passed.
    work_from_ = clock_.local_at(kDeadlineS - 1) + stagger_;
    fuse_at_ = clock_.local_at(schedule_.fuse_s(guard_.lead_s()));
    prepared_ = false;
    phase_ = Phase::kCorrelating;
  }

  void correlate() {
    const bool arrived =
        ports_.correlator.end_sample() > hal::sample_at_or_before(clock_.local_at(to_s_)) + 1;
    navigator_.advance(ports_.correlator);
    if (!prepared_ && now() >= clock_.local_at(kMiddleS)) {
      neighbourhood_.prepare(now());
      prepared_ = true;
    }
    if (!arrived && now() < clock_.local_at(to_s_ + kMostSampleWaitS)) return;
    Navigator::Slices slices = navigator_.slice();
    shortlist_ = std::move(slices.shortlist);
    const LocalNs present = guard_.watch(now());
    has_grid_ = slices.grid && guard_.can_log(clock_);
    logged_ = has_grid_ && writer_.submit(*slices.grid, guard_.oldest_unused(present), present);
    provisional_ = slices.grid && !has_grid_ && !settings_.solo;
    if (provisional_) writer_.submit_provisional(*slices.grid, now());
    phase_ = Phase::kLogging;
  }

  std::optional<link::SharedGrid> durable_grid() {
    return logged_ ? writer_.durable(clock_.epoch, now()) : std::nullopt;
  }

  LocalNs send_by() const { return std::min(clock_.local_at(kLatestSendS), fuse_at_); }

  void publish() {
    const bool in_time = now() < send_by();
    link::Message message{durable_grid(), {}, {}};
    const auto provisional = provisional_ ? writer_.durable(clock_.epoch, now()) : std::nullopt;
    if (!message.grid && !provisional && in_time && writer_.pending(clock_.epoch)) return;
    phase_ = Phase::kListening;
    if (settings_.solo || now() > fuse_at_) return;
    if (has_grid_) ++(message.grid ? health_.grids_published : health_.grids_withheld);
    if (provisional) shortlist_ = encode_provisional(clock_.epoch, provisional->payload);
    if (!message.grid) message.votes = std::move(shortlist_);
    link_.note_signal(navigator_.is_witness());
    message.withholds_grid = !message.grid && !provisional && navigator_.is_witness();
    message.report = neighbourhood_.make_report(now());
    link_.publish(message, link_time());
  }

  void finish_epoch() {
    const LocalNs deadline = guard_.deadline(clock_.epoch);
    if (now() > clock_.local_at(kDeadlineS + kGiveUpS)) {
      if (outputs_.has_sent() && navigator_.tracker().knows_time())
        outputs_.emit(hal::missed(settings_.id, clock_.epoch, hal::Reason::kLate), now(), deadline);
    } else {
      deliver(navigator_.answer(inbox_, durable_grid().has_value(), link_.sample(now())));
      schedule_.close(static_cast<double>(now() - fuse_at_) * 1e-9);
      navigator_.close(inbox_);
      ports_.log.keep_state(navigator_.state());
    }
    inbox_.clear();
    open_epoch();
  }

  void deliver(Navigator::Answer answer) {
    const LocalNs present = guard_.watch(now());
    if (const hal::Reason reason = guard_.objection(clock_.epoch);
        answer.output.status == hal::Status::kFix && reason != hal::Reason::kNone)
      answer.output = hal::no_fix(settings_.id, clock_.epoch, reason);
    health_.reason = answer.output.reason;
    health_.reason_code = answer.output.reason_code;
    const std::optional<LocalNs> due = guard_.due(clock_.epoch, present);
    if (!due) return;
    // A client tells a late line by the one before it. The first has none, and a step back of the oscillator
    // since the last assistance would make it late unseen.
    if (!outputs_.has_sent()) {
      answer.output = hal::missed(settings_.id, clock_.epoch, hal::Reason::kStarting);
    }
    const bool is_fix = answer.output.status == hal::Status::kFix;
    if (outputs_.emit(std::move(answer.output), now(), *due) && is_fix && settings_.audit) {
      ports_.outputs.keep_alignment(clock_.epoch, answer.alignment);
    }
  }

  LocalNs next_step(LocalNs present) const {
    LocalNs next = range_at_ > present ? std::min(range_at_, present + kIdleStepNs) : present + kIdleStepNs;
    if (phase_ == Phase::kCorrelating) {
      const LocalNs cutoff = clock_.local_at(to_s_ + kFrontEndDelayS);
      next = std::min(next, present < work_from_ ? work_from_
                            : present < cutoff   ? cutoff
                                                 : present + kSampleWaitStepNs);
    } else {
      next = std::min(next, phase_ == Phase::kLogging ? send_by() : fuse_at_);
    }
    return std::max(next, present + 1);
  }

  Settings settings_;
  Ports ports_;
  LocalNs started_;
  LocalNs stagger_;
  link::PeerLink link_;
  relative_nav::Neighbourhood neighbourhood_;
  Navigator navigator_;
  EpochGuard guard_;
  Inbox inbox_;
  GridWriter writer_;
  OutputSequencer outputs_;
  Health health_;
  LocalNs heard_at_ = started_;
  LocalNs range_at_ = 0;
  Schedule schedule_;

  // Of the open epoch.
  Phase phase_ = Phase::kWaiting;
  Reference clock_;
  double to_s_ = 0;
  LocalNs work_from_ = 0;
  LocalNs fuse_at_ = 0;
  bool prepared_ = false;
  bool has_grid_ = false;
  bool logged_ = false;
  bool provisional_ = false;  // it went to the log under an epoch that is only a guess
  Bytes shortlist_;
};

Device::Device(const Settings& settings, const Ports& ports)
    : core_(std::make_unique<Core>(settings, ports)) {}
Device::~Device() = default;
LocalNs Device::step() { return core_->step(); }
Health Device::health() const { return core_->health(); }
void Device::set_keyring(const link::Keyring& keyring) { core_->set_keyring(keyring); }

}  // namespace canopy::device
