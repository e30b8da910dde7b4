#include "daemon/ports/nmea_port.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <ctime>

#include "client/json.h"
#include "client/sequencer.h"
#include "daemon/ports/last_words.h"
#include "daemon/ports/poller.h"
#include "daemon/ports/watchdog.h"
#include "formats/nmea.h"
#include "os/file.h"

namespace canopy::daemon {
namespace {

constexpr std::size_t kMaxMessageBytes = 64 << 10;
constexpr std::string_view kUdp = "udp://";
constexpr const char* kAddressFile = "nmea.address";
// The port's process turns at least once a second.
constexpr std::int64_t kFrozenNs = 1500 * kNsPerMs;

// Above all the lock on the data folder, which must end with the daemon. Linux before 5.9 has no close_range,
// and closefrom() does without it.
void close_all_but(int first, int second) {
  const auto [low, high] = std::minmax(first, second);
  for (int file = 0; file < high; ++file) {
    if (file != low) ::close(file);
  }
  ::closefrom(high + 1);
}

std::string undated_sentences(Epoch count) {
  std::string text;
  formats::append_undated_nmea(text, count);
  return text;
}

std::optional<os::UdpAddress> reader_of_datagrams(const std::string& address) {
  if (!address.starts_with(kUdp)) return std::nullopt;
  return os::parse_udp_address(address.substr(kUdp.size()));
}

Broadcaster open_port(const std::string& address, const Admission& admission) {
  if (const auto reader = reader_of_datagrams(address)) return Broadcaster(*reader, undated_sentences(0));
  Door door{admission};
  formats::append_nmea_error(door.refusal, "REFUSED - THIS USER IS NOT IN THE READERS GROUP OF CANOPYD");
  return Broadcaster(os::Endpoint(address), std::move(door));
}

std::string recorded_address(const std::filesystem::path& data) {
  const std::filesystem::path file = data / kAddressFile;
  return !data.empty() && os::has_content(file) ? os::read_file(file, kMaxMessageBytes) : "";
}

std::string sentences(const hal::Output& output) {
  std::string text;
  formats::append_nmea(text, output);
  return text;
}

// Has the kernel end any SIGSTOP of this process, which exists to speak while the daemon is stopped.
void resume_when_stopped() {
  constexpr timespec kPeriod{0, 250 * kNsPerMs};
  // A timer whose signal is ignored does not repeat.
  struct sigaction action {};
  action.sa_handler = [](int) {};
  action.sa_flags = SA_RESTART;
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGCONT;
  const itimerspec times{kPeriod, kPeriod};
  timer_t timer{};
  if (::sigaction(SIGCONT, &action, nullptr) == 0 && ::timer_create(CLOCK_MONOTONIC, &event, &timer) == 0)
    ::timer_settime(timer, 0, &times, nullptr);
}

// A client of the daemon, which writes NMEA.
class Relay {
 public:
  Relay(Broadcaster& port, const os::Descriptor& daemon, formats::StatedBound bound)
      : port_(port),
        daemon_(daemon),
        bound_(bound),
        sequencer_(client::kAnyDevice, [this](const auto& o) { write(o); }) {
    if (port.listens()) poller_.watch(port.fd(), [this] { port_.accept(); });
    poller_.watch(daemon.get(), [this] { read(); });
  }

  // False once the daemon has ended.
  bool turn() {
    // A reader may still hold the last fix of a port that was killed together with its daemon.
    if (!sequencer_.next_deadline_ns() && os::boottime_ns() >= undated_due_ns_) {
      port_.send(undated_sentences(undated_count_++));
      undated_due_ns_ = os::boottime_ns() + kNsPerSecond;
    }
    poller_.wait_until(
        std::min(sequencer_.next_deadline_ns().value_or(undated_due_ns_) - os::suspended_ns(),
                 os::monotonic_ns() + (port_.watch() ? Broadcaster::kWatchPeriodNs : kNsPerSecond)));
    sequencer_.note_slew(os::slewed_ns());
    sequencer_.advance(os::boottime_ns());
    // A reader sets its clock by these, so an epoch has its date only from its end until the next is due.
    const std::optional<std::int64_t> next_ns = sequencer_.next_deadline_ns();
    if (next_ns && !invalid_.empty())
      port_.send_by(*next_ns, std::exchange(invalid_, {}), undated_sentences(undated_count_++));
    if (next_ns && ended_) port_.send(undated_sentences(undated_count_++));
    return !ended_;
  }

 private:
  void read() {
    const ssize_t size = ::recv(daemon_.get(), message_.data(), message_.size(), 0);
    ended_ = size == 0 || (size < 0 && errno != EAGAIN && errno != EINTR);
    if (size <= 0) return;
    try {
      const client::Line line = client::parse_json({message_.data(), static_cast<std::size_t>(size)});
      due_ns_ = line.due_boottime_ns.value_or(0);
      sequencer_.note_slew(os::slewed_ns());
      sequencer_.receive(line.output, {due_ns_, line.due_doubt_ns}, os::boottime_ns);
    } catch (const InputError&) {
      // As for any client, the epoch of a line that cannot be read is missed.
    }
  }

  void write(const hal::Output& output) {
    if (output.status != hal::Status::kFix) {
      // Of a run of missed epochs only the last goes out.
      invalid_ = sentences(output);
      return;
    }
    invalid_.clear();
    port_.send_by(due_ns_, sentences(with_bound(output, bound_)),
                  sentences(hal::missed(output.device, output.epoch, hal::Reason::kLate)));
  }

  Broadcaster& port_;
  const os::Descriptor& daemon_;
  formats::StatedBound bound_;
  Poller poller_;
  client::Sequencer sequencer_;
  std::vector<char> message_ = std::vector<char>(kMaxMessageBytes);
  std::int64_t due_ns_ = 0;
  std::string invalid_;
  Epoch undated_count_ = 0;
  std::int64_t undated_due_ns_ = 0;
  bool ended_ = false;
};

}  // namespace

NmeaPort::NmeaPort(std::string address, Admission admission, formats::StatedBound bound)
    : address_(std::move(address)),
      admission_(std::move(admission)),
      bound_(bound),
      shared_(os::memory_file("canopy-nmea", sizeof(Shared)), sizeof(Shared)) {
  start();
}

void NmeaPort::start() {
  Broadcaster port = open_port(address_, admission_);
  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    os::fail("cannot open the NMEA port");
  }
  channel_ = os::Descriptor(ends[0]);
  const os::Descriptor far_end(ends[1]);
  shared().turned_ns = os::monotonic_ns();
  const pid_t process = ::fork();
  if (process < 0) os::fail("cannot start the NMEA port's process");
  if (process == 0) serve(port, far_end);
  process_ = process;
  if (!port.listens()) datagrams_ = std::move(port);
}

NmeaPort::~NmeaPort() {
  channel_ = {};
  if (process_ == 0) return;
  ::kill(process_, SIGCONT);
  int ending = 0;
  ::waitpid(process_, &ending, 0);
  if (ending != 0 && datagrams_) datagrams_->send(undated_sentences(0));
}

void NmeaPort::serve(Broadcaster& port, const os::Descriptor& daemon) {
  // Out of the daemon's process group, which a terminal's Ctrl-Z pauses as one.
  ::setsid();
  ::prctl(PR_SET_NAME, "canopy-nmea");
  close_all_but(port.fd(), daemon.get());
  resume_when_stopped();
  try {
    const Watchdog watchdog;
    std::optional<LastWords> last_words;
    if (const auto reader = reader_of_datagrams(address_))
      last_words.emplace(*reader, undated_sentences(0)).arm();
    for (Relay relay(port, daemon, bound_); relay.turn();) {
      if (last_words) last_words->arm();
      watchdog.feed();
      shared().turned_ns = os::monotonic_ns();
      shared().connected = port.counts().connected;
      shared().dropped = port.counts().dropped;
      shared().send_errors = port.counts().send_errors;
    }
    if (last_words) last_words->disarm();
  } catch (const std::exception&) {
    ::_exit(1);
  }
  ::_exit(0);
}

void NmeaPort::forward(std::string_view json_line) {
  if (::send(channel_.get(), json_line.data(), json_line.size(), MSG_NOSIGNAL) >= 0) return;
  if (errno == EPIPE || errno == ECONNRESET) shared().turned_ns = 0;
}

void NmeaPort::stand_in(std::int64_t monotonic_ns) {
  if (monotonic_ns - shared().turned_ns <= kFrozenNs || monotonic_ns < stand_in_due_ns_) return;
  stand_in_due_ns_ = monotonic_ns + kNsPerSecond;
  if (datagrams_) datagrams_->send(undated_sentences(stood_in_++));
  if (process_ != 0 && ::waitpid(process_, nullptr, WNOHANG) == 0) return;
  process_ = 0;
  shared().connected = 0;
  try {
    start();
  } catch (const InputError&) {
    // Another program has the port, or the machine has no process to spare. Either may pass.
    ++shared().send_errors;
  }
}

ClientCounts NmeaPort::counts() const { return {shared().connected, shared().dropped, shared().send_errors}; }

void record_nmea_address(const std::filesystem::path& data, const std::string& address) {
  const std::string sent_to = address.starts_with(kUdp) ? address : "";
  if (recorded_address(data) != sent_to) os::replace_file(data / kAddressFile, sent_to);
}

void retract_nmea(const std::filesystem::path& data, const std::string& address) {
  const auto retract = [](const std::string& reader) {
    if (reader.starts_with(kUdp)) open_port(reader, {}).send(undated_sentences(0));
  };
  std::exception_ptr error;
  std::string recorded;
  try {
    recorded = recorded_address(data);
    retract(recorded);
  } catch (const InputError&) {
    error = std::current_exception();
  }
  if (address != recorded) retract(address);
  if (error) std::rethrow_exception(error);
}

}  // namespace canopy::daemon
