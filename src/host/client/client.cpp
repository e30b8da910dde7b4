#include "client/client.h"

#include <fmt/core.h>
#include <sys/epoll.h>

#include <algorithm>
#include <limits>
#include <set>
#include <unordered_map>

#include "client/json.h"
#include "os/socket.h"

namespace canopy::client {
namespace {

constexpr std::int64_t kRetryNs = 200 * kNsPerMs;
constexpr int kMaxReadsInATurn = 16;

// Its times are on os::boottime_ns, so that they count a suspend.
struct Connection {
  os::Endpoint endpoint;
  Sequencer sequencer;
  os::Descriptor socket{};
  std::string unread{};
  std::int64_t retry_at_ns = 0;
  std::int64_t wake_at_ns = 0;
  bool refused = false;  // the daemon's latest line was a refusal
};

void note_clocks(Sequencer& sequencer) {
  sequencer.note_slew(os::slewed_ns());
  sequencer.note_suspends(os::suspended_ns());
}

}  // namespace

class Client::State {
 public:
  State() : epoll_(::epoll_create1(EPOLL_CLOEXEC)) {
    if (!epoll_) os::fail("cannot create a client");
  }

  void add(DeviceId device, const std::string& endpoint, Handler handler) {
    Connection connection{os::Endpoint(endpoint), Sequencer(device, std::move(handler))};
    if (!connection.endpoint.is_local()) {
      throw InputError(endpoint +
                       " is not on loopback. A daemon's deadlines mean nothing on another machine");
    }
    connection.sequencer.set_connected(false);
    const auto [entry, added] = connections_.emplace(device, std::move(connection));
    if (!added) throw InputError(fmt::format("the client already reads device {}", device));
    schedule(device, entry->second);
  }

  void expect(DeviceId device, Epoch epoch, std::int64_t due_ns) {
    Connection& connection = connections_.at(device);
    note_clocks(connection.sequencer);
    connection.sequencer.expect(epoch, due_ns + os::suspended_ns());
    schedule(device, connection);
  }

  void remove(DeviceId device) {
    const auto entry = connections_.find(connections_.contains(device) ? device : kAnyDevice);
    if (entry == connections_.end() || (entry->first != device && entry->second.sequencer.device() != device))
      return;
    disconnect(entry->second);
    wakes_.erase({entry->second.wake_at_ns, entry->first});
    connections_.erase(entry);
  }

  void poll(int timeout_ms) {
    std::int64_t wait_ms = timeout_ms;
    if (!wakes_.empty()) {
      const std::int64_t left_ns = wakes_.begin()->first - os::boottime_ns();
      const std::int64_t most_ms = timeout_ms < 0 ? std::numeric_limits<int>::max() : timeout_ms;
      wait_ms = std::clamp<std::int64_t>((left_ns + kNsPerMs - 1) / kNsPerMs, 0, most_ms);
    }
    std::array<epoll_event, 256> events;
    const int count = ::epoll_wait(epoll_.get(), events.data(), events.size(), static_cast<int>(wait_ms));
    for (int i = 0; i < count; ++i) serve(events[i].data.u32);

    const std::int64_t now_ns = os::boottime_ns();
    for (std::size_t left = wakes_.size(); left > 0 && !wakes_.empty() && wakes_.begin()->first <= now_ns;
         --left) {
      serve(wakes_.begin()->second);
    }
    if (!refusals_.empty()) throw InputError(std::exchange(refusals_, {}));
  }

  void on_starting(StartingHandler handler) { on_starting_ = std::move(handler); }
  std::int64_t arrival_ns() const { return arrival_ns_; }
  Due due() const { return due_; }

 private:
  std::int64_t arrive() {
    arrival_ns_ = os::monotonic_ns();
    return os::boottime_ns();
  }

  void serve(DeviceId device) {
    Connection& connection = connections_.at(device);
    if (!connection.socket && os::boottime_ns() >= connection.retry_at_ns) connect(device, connection);
    if (connection.socket && !read(connection)) disconnect(connection);
    note_clocks(connection.sequencer);
    connection.sequencer.advance(arrive());
    schedule(device, connection);
  }

  void connect(DeviceId device, Connection& connection) {
    connection.retry_at_ns = os::boottime_ns() + kRetryNs;
    connection.socket = os::connect_stream(connection.endpoint);
    if (!connection.socket) return;
    // On one machine, a connection is made by the time that connect() returns, unless the daemon is stalled.
    if (on_starting_)
      ::send(connection.socket.get(), kAskForStartingLines.data(), kAskForStartingLines.size(), MSG_NOSIGNAL);
    epoll_event event{};
    event.events = EPOLLIN;
    event.data.u32 = device;
    if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, connection.socket.get(), &event) != 0) os::fail("epoll_ctl");
    connection.sequencer.set_connected(!connection.refused);
  }

  void disconnect(Connection& connection) {
    // Closing is not enough while a child that is being started still shares the socket.
    if (connection.socket) ::epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, connection.socket.get(), nullptr);
    connection.socket = {};
    connection.unread.clear();
    connection.sequencer.set_connected(false);
  }

  // False if the connection has ended.
  bool read(Connection& connection) {
    for (int reads = 0; reads < kMaxReadsInATurn; ++reads) {
      const ssize_t size = ::recv(connection.socket.get(), chunk_.data(), chunk_.size(), 0);
      if (size <= 0) return size < 0 && (errno == EAGAIN || errno == EINTR);
      connection.unread.append(chunk_.data(), size);
      hand_on_lines(connection);
      if (connection.unread.size() > kMaxLineBytes) return false;
      if (size < std::ssize(chunk_)) break;
    }
    return true;
  }

  void hand_on_lines(Connection& connection) {
    std::string_view rest = connection.unread;
    for (std::size_t end = rest.find('\n'); end != std::string_view::npos; end = rest.find('\n')) {
      hand_on(connection, rest.substr(0, end));
      rest.remove_prefix(end + 1);
    }
    connection.unread.erase(0, connection.unread.size() - rest.size());
  }

  void hand_on(Connection& connection, std::string_view text) {
    const std::optional<Line> line = parse_or_nothing(text);
    if (line && line->due_monotonic_ns) {
      connection.refused = false;
      connection.sequencer.set_connected(true);
      due_ = {line->due_boottime_ns.value_or(*line->due_monotonic_ns + os::suspended_ns()),
              line->due_doubt_ns};
      arrive();
      note_clocks(connection.sequencer);
      connection.sequencer.receive(line->output, due_, [this] { return arrive(); });
    } else if (const std::optional<Line> notice = parse_starting(text)) {
      if (on_starting_) on_starting_(notice->output.device, notice->output.reason_code);
    } else if (const std::optional<std::string> why = parse_refusal(text)) {
      if (std::exchange(connection.refused, true)) return;
      refusals_ += fmt::format("{}the canopyd at {} refuses this reader: {}", refusals_.empty() ? "" : "; ",
                               connection.endpoint.text(), *why);
    }
  }

  // The epoch of a line that cannot be read is `missed`, like any other with no output.
  static std::optional<Line> parse_or_nothing(std::string_view text) {
    try {
      return parse_json(text);
    } catch (const InputError&) {
      return {};
    }
  }

  void schedule(DeviceId device, Connection& connection) {
    wakes_.erase({connection.wake_at_ns, device});
    std::optional<std::int64_t> wake_ns = connection.sequencer.next_deadline_ns();
    if (!connection.socket)
      wake_ns = std::min(connection.retry_at_ns, wake_ns.value_or(connection.retry_at_ns));
    if (!wake_ns) return;
    connection.wake_at_ns = *wake_ns;
    wakes_.emplace(*wake_ns, device);
  }

  os::Descriptor epoll_;
  std::unordered_map<DeviceId, Connection> connections_;
  std::set<std::pair<std::int64_t, DeviceId>> wakes_;
  std::array<char, 16384> chunk_{};
  std::int64_t arrival_ns_ = 0;
  Due due_;
  StartingHandler on_starting_;
  std::string refusals_;  // yet to be thrown
};

Client::Client() : state_(std::make_unique<State>()) {}

Client::~Client() = default;

void Client::add(DeviceId device, const std::string& endpoint, Handler handler) {
  state_->add(device, endpoint, std::move(handler));
}

void Client::expect(DeviceId device, Epoch epoch, std::int64_t due_monotonic_ns) {
  state_->expect(device, epoch, due_monotonic_ns);
}

void Client::remove(DeviceId device) { state_->remove(device); }

void Client::on_starting(StartingHandler handler) { state_->on_starting(std::move(handler)); }

std::int64_t Client::arrival_ns() const { return state_->arrival_ns(); }

Due Client::due() const { return state_->due(); }

void Client::poll(int timeout_ms) { state_->poll(timeout_ms); }

}  // namespace canopy::client
