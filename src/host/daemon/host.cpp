#include "daemon/host.h"

#include <fmt/core.h>
#include <sodium.h>

#include <csignal>
#include <thread>

#include "client/geoid.h"
#include "client/json.h"
#include "daemon/all_clear_writer.h"
#include "daemon/bulletin_files.h"
#include "daemon/deadline_record.h"
#include "daemon/diagnosis.h"
#include "daemon/fleet/pusher.h"
#include "daemon/input_monitor.h"
#include "daemon/keys/key_watcher.h"
#include "daemon/note.h"
#include "daemon/ports/kernel_lacks.h"
#include "daemon/ports/publisher.h"
#include "daemon/ports/status_port.h"
#include "daemon/ports/udp_network.h"
#include "daemon/record/recorder.h"
#include "daemon/replay_guard.h"
#include "daemon/stream_correlator.h"
#include "device/device.h"
#include "frontend/remote_correlator.h"
#include "hal/no_signal.h"
#include "link/identity/sealer.h"
#include "os/bell.h"
#include "os/scheduling.h"
#include "standalone/front_end.h"
#include "store/folder_disk.h"
#include "store/threaded_log.h"

namespace canopy::daemon {
namespace {

// The longest sleep, so that a jump of the oscillator or a closed front end is noticed.
constexpr std::int64_t kMaxSleepNs = 250 * kNsPerMs;
constexpr std::int64_t kReviewPeriodNs = 2 * kNsPerSecond;
// Answers that share a core evenly are all late together. With a slice that outlasts one, they run in turn.
constexpr std::chrono::milliseconds kSlice{30};
// A solo device opens nothing to the network.
constexpr const char* kUnusedPort = "127.0.0.1:0";

bool is_guest(const link::Keyring& keyring, DeviceId id) {
  return !keyring.empty() && link::role_of(keyring.back(), id) == link::Role::kGuest;
}

device::Settings settings_of(const Options& options, const link::Keyring& keyring) {
  if (options.guest && !keyring.empty() &&
      link::Sealer(options.id, keyring).role_of(options.id) != link::Role::kGuest) {
    throw InputError("--guest needs a key that says so, and " + options.key.string() +
                     " is a shared key or a receiver's. `canopy keys certify FOLDER ID --role guest` makes "
                     "one, for a new id");
  }
  device::Settings settings;
  settings.id = options.id;
  if (!options.key.empty()) settings.keyring = keyring;
  link::start_sodium();
  ::randombytes_buf(&settings.entropy, sizeof settings.entropy);
  settings.solo = options.solo;
  settings.guest = options.guest;
  settings.audit = !options.audit.empty();
  settings.coherent = options.coherent;
  settings.systems = options.systems.used;
  return settings;
}

// A recording without ephemerides is bad input, unless a bulletin may bring them while it plays.
std::unique_ptr<standalone::FrontEnd> open_front_end(const Options& options, const link::Keyring& keyring) {
  if (!options.standalone) return nullptr;
  standalone::Settings settings = *options.standalone;
  settings.waits_for_ephemerides =
      settings.live() || !options.bulletins.empty() || (!options.solo && bulletin::names_signers(keyring));
  if (settings.navigation.empty() && !settings.waits_for_ephemerides)
    throw InputError("--navigation is required, since the member list names no signer of bulletins");
  if (!options.radio.name.empty()) {
    settings.radio = options.open_radio(options.radio, note);
    settings.samples.format = settings.radio->format();
    settings.sample_delay_s = std::max(settings.sample_delay_s, settings.radio->delay_s());
    if (!options.quiet) {
      note(fmt::format("--radio {} gives {:.0f} samples a second, at most {:.3f} s late", options.radio.name,
                       settings.samples.format.rate_hz, settings.sample_delay_s));
    }
  }
  return std::make_unique<standalone::FrontEnd>(settings, note);
}

std::unique_ptr<hal::Correlator> open_correlator(const Options& options, frontend::Receiver& front_end) {
  if (options.guest) return std::make_unique<hal::NoSignal>();
  if (options.correlator.empty())
    return std::make_unique<StreamCorrelator>(front_end, options.systems.codes,
                                              options.standalone.has_value());
  return std::make_unique<frontend::RemoteCorrelator>(os::Endpoint(options.correlator), front_end);
}

class SignalSupervisor final : public Supervisor {
 public:
  int fd() const override { return signals_.fd(); }
  Order take_order() override {
    const int number = signals_.take();
    if (number == SIGHUP) note("SIGHUP: looking for changed files");
    return number == 0 ? Order::kNone : number == SIGHUP ? Order::kReload : Order::kStop;
  }

 private:
  Signals signals_{SIGINT, SIGTERM, SIGHUP};
};

class KernelScheduler final : public hal::Scheduler {
 public:
  void give_way() override { std::this_thread::yield(); }
};

class Host {
 public:
  Host(const Options& options, Supervisor& supervisor);
  ~Host() { supervisor_.on_stop(); }
  void run();

 private:
  bool is_over();
  void sleep_until(LocalNs next);
  void take_order();
  void reload();
  void say_starting();
  void review();
  void count_second();
  Status status();

  const Options& options_;
  Supervisor& supervisor_;
  Pusher pusher_{options_.push, note};  // its last push comes once the ports have closed
  Poller poller_;
  os::Bell log_settled_;
  store::FolderDisk disk_;               // its lock comes before anything that another daemon could notice
  std::unique_ptr<NmeaPort> nmea_port_;  // before any thread
  NoteWriter notes_;
  store::ThreadedLog log_;  // refuses another device's folder before the keys write their record there
  KeyWatcher keys_;
  std::unique_ptr<standalone::FrontEnd> standalone_;
  frontend::Receiver front_end_;
  std::unique_ptr<Recorder> recorder_;
  InputMonitor inputs_;
  std::unique_ptr<hal::Correlator> correlator_;
  const frontend::RemoteCorrelator* remote_ = dynamic_cast<frontend::RemoteCorrelator*>(correlator_.get());
  UdpNetwork network_;
  Publisher publisher_;
  AllClearWriter all_clear_{options_, [this] { return inputs_.navigation(); }, publisher_};
  ReplayGuard outputs_;
  StatusPort status_port_;
  std::optional<StatusPort> metrics_port_;
  KernelScheduler scheduler_;
  device::Device device_;
  BulletinFiles bulletins_{options_.bulletins, options_.data, keys_.beside_record("bulletin"),
                           keys_.signers(),    device_,       note};
  DeadlineRecord deadline_{options_.data, standalone::Boot::present().id};
  std::future<void> recording_address_;

  bool stopping_ = false;
  bool step_now_ = false;
  bool has_locked_ = false;
  std::int64_t end_frame_ = 0;
  Diagnosis diagnosis_;
  std::int64_t started_ns_ = os::monotonic_ns();
  std::int64_t reviewed_ns_ = started_ns_;
  std::int64_t starting_due_ns_ = started_ns_;
  std::string reported_;
};

Host::Host(const Options& options, Supervisor& supervisor)
    : options_(options),
      supervisor_(supervisor),
      disk_(options.data, store::FolderDisk::Access::kWrite),
      nmea_port_(options.nmea.empty()
                     ? nullptr
                     : std::make_unique<NmeaPort>(options.nmea, options.readers, options.nmea_bound)),
      log_(disk_, options.id, [this] { log_settled_.ring(); }),
      keys_(options.id, options.key, options.members, options.data, note, options.key_record,
            [] { return gnss::gps_from_unix(standalone::wall_clock_unix_s()).seconds; }),
      standalone_(open_front_end(options, keys_.signers())),
      front_end_(standalone_ ? standalone_->path() : options.frontend),
      recorder_(options.record.empty() ? nullptr
                                       : std::make_unique<Recorder>(
                                             options, standalone_ ? standalone_->path() : options.frontend)),
      inputs_(front_end_, options.systems, options.correlator.empty() && !options.guest,
              standalone_ ? std::nullopt : options.sample_delay_s),
      correlator_(open_correlator(options, front_end_)),
      network_(
          os::parse_udp_address(options.solo ? kUnusedPort : options.udp),
          {[this](DeviceId id) { return front_end_.address_of(id); }, [this] { return front_end_.link(); },
           [this](std::span<const hal::GroupId> groups) { front_end_.set_groups(groups); },
           [this](DeviceId id, const os::UdpAddress& source) {
             front_end_.addresses().note_source(id, source, is_guest(keys_.keyring(), id));
           },
           [this](DeviceId id) { front_end_.addresses().try_another(id); }},
          options.multicast),
      publisher_(options, front_end_, poller_, nmea_port_.get(),
                 [this](std::string_view lines) {
                   supervisor_.take_lines(lines);
                   if (recorder_) recorder_->add_outputs(lines);
                 }),
      outputs_(standalone_.get(), log_, options.data, all_clear_),
      status_port_(options.data, poller_, [this] { return status(); }),
      device_(settings_of(options, keys_.keyring()),
              {inputs_, *correlator_, network_, log_, outputs_, &scheduler_}) {
  if (!options.metrics.empty()) {
    metrics_port_.emplace(os::Endpoint(options.metrics), poller_, [this] { return status(); });
  }
  for (const std::string& address : {options.listen, options.nmea})
    std::ranges::for_each(kernel_lacks(address), note);
  if (const std::size_t damaged = log_.damaged_bytes_at_open(); damaged > 0)
    note("passed over " + std::to_string(damaged) + " damaged bytes of the log");
  recording_address_ = std::async(std::launch::async, [&options] {
    try {
      record_nmea_address(options.data, options.nmea);
    } catch (const InputError& error) {
      note(error.what());
    }
  });
  if (!standalone_) front_end_.expect_jitter();
  if (const auto held = deadline_.read()) front_end_.recall_deadline(*held);
  front_end_.announce(network_.address());
  poller_.watch(supervisor_.fd(), [this] { take_order(); });
  poller_.watch(log_settled_.fd(), [this] {
    log_settled_.silence();
    step_now_ = true;
  });
  supervisor_.on_start(standalone_.get());
}

void Host::run() {
  os::ask_for_slice(kSlice);
  while (!is_over()) {
    const LocalNs next = device_.step();
    if (inputs_.take_has_requested() && standalone_) standalone_->send_requests();
    network_.flush();
    publisher_.flush();
    deadline_.keep(front_end_.held_deadline());
    inputs_.follow(device_.bulletins().held());
    publisher_.set_navigation(inputs_.navigation());
    if (keys_.obey(device_.take_notices())) device_.set_keyring(keys_.keyring(), keys_.signers());
    if (keys_.poll(os::monotonic_ns())) {
      device_.set_keyring(keys_.keyring(), keys_.signers());
      bulletins_.offer_again();
    }
    bulletins_.poll(os::monotonic_ns());
    if (remote_ == nullptr || remote_->is_answering()) inputs_.count_frames();
    if (nmea_port_) nmea_port_->stand_in(os::monotonic_ns());
    say_starting();
    review();
    if (pusher_.is_due()) count_second();
    sleep_until(next);
  }
}

bool Host::is_over() {
  // A driver that still delivers has not been replaced, which saves two system calls at each step.
  const std::int64_t end_frame = front_end_.end_frame();
  if (!standalone_ && std::exchange(end_frame_, end_frame) == end_frame && front_end_.is_replaced()) {
    note("the front end's driver has restarted, so this daemon must start again");
    return true;
  }
  if (remote_ != nullptr && remote_->is_gone() && !front_end_.closed()) {
    note("the front end's correlator has closed, so this daemon must start again");
    return true;
  }
  return stopping_ || front_end_.closed() || (standalone_ && standalone_->finished());
}

void Host::sleep_until(LocalNs next) {
  const std::int64_t wake_ns = std::min(front_end_.host_time_ns(next) + 1, os::monotonic_ns() + kMaxSleepNs);
  do {
    poller_.wait_until(wake_ns);
  } while (!stopping_ && !std::exchange(step_now_, false) && os::monotonic_ns() < wake_ns);
}

void Host::take_order() {
  const Supervisor::Order order = supervisor_.take_order();
  if (order == Supervisor::Order::kReload) reload();
  stopping_ = stopping_ || order == Supervisor::Order::kStop;
}

void Host::reload() {
  keys_.reload();
  if (standalone_) standalone_->reload();
}

void Host::say_starting() {
  if (publisher_.has_published() || os::monotonic_ns() < starting_due_ns_) return;
  starting_due_ns_ = os::monotonic_ns() + kNsPerSecond;
  const std::string line = client::starting_line(options_.id, why_no_fix(status()));
  publisher_.say_starting(line);
  supervisor_.take_lines(line);
}

void Host::review() {
  if (os::monotonic_ns() - reviewed_ns_ < kReviewPeriodNs) return;
  reviewed_ns_ = os::monotonic_ns();
  // Its lock and its status socket went with it.
  if (disk_.is_gone())
    throw InputError("the data folder " + options_.data.string() +
                     " has been deleted or moved. Start the daemon again");
  has_locked_ = has_locked_ || device_.health().state == "locked";
  if (const auto epoch = publisher_.present_epoch(); epoch && standalone_ && standalone_->live()) {
    standalone_->note_signal_time(*epoch);
    inputs_.note_signal_time(*epoch);
  }
  const Status present = status();
  if (present.last && present.last->reason == hal::Reason::kNone && keys_.note_fix(present.last->epoch))
    device_.set_keyring(keys_.keyring(), keys_.signers());
  // The last samples of a silent radio say nothing of the present time, and their search is dear.
  if (standalone_ && !options_.guest && !has_locked_ && !is_front_end_silent(present)) inputs_.check_time();
  diagnosis_.record(present, static_cast<double>(reviewed_ns_ - started_ns_) / kNsPerSecond);
  std::string summary = status_summary(present);
  if (summary != reported_ && !options_.quiet) note(summary);
  reported_ = std::move(summary);
}

void Host::count_second() {
  pusher_.count(status(), [this] {
    const auto& venues = device_.bulletins().held().venues.content;
    return venues ? venue_of(*venues, publisher_.last_place(), inputs_.assistance(), os::boottime_ns())
                  : kOutside;
  });
}

Status Host::status() {
  Status status;
  status.device = options_.id;
  status.health = device_.health();
  status.solo = options_.solo;
  status.guest = options_.guest;
  if (nmea_port_) status.nmea_bound = options_.nmea_bound;
  for (const gnss::System system : gnss::kSystems) {
    if (options_.systems.used.contains(system) && correlator_->capabilities().systems.contains(system))
      status.systems.insert(system);
  }
  status.members_revision = keys_.revision();
  status.members_old = keys_.is_list_old() || all_clear_.is_list_old();
  status.statements = all_clear_.statements();
  status.has_locked = has_locked_ || status.health.state == "locked";
  if (recorder_) status.recording = !recorder_->has_stopped();
  status.log_failing = log_.failing();
  status.send_errors = network_.send_errors();
  publisher_.describe(status);
  status.inputs = inputs_.inputs();
  if (standalone_) {
    status.inputs.lost_sample_ms += standalone_->slipped_ms();
    status.inputs.dropped_sensor_lines = standalone_->dropped_sensor_lines();
  }
  status.problems = diagnosis_.problems(status);
  return status;
}

}  // namespace

void run_device(const Options& options, Supervisor& supervisor) {
  client::load_geoid();
  std::make_unique<Host>(options, supervisor)->run();
}

void run_device(const Options& options) {
  if (options.retract) return retract_nmea(options.data, options.nmea);
  SignalSupervisor supervisor;
  run_device(options, supervisor);
}

}  // namespace canopy::daemon
