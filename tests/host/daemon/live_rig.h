// What stands around hand-started daemons on live pipes: their radios, the network between them and their
// readers. The signal is made as it is needed, so a slow machine can take all the time that it wants.
#pragma once

#include <poll.h>

#include <atomic>

#include "capture/sensor_writer.h"
#include "client/json.h"
#include "generator/iq_generator.h"
#include "standalone/sensor_gate.h"
#include "support.h"

namespace canopy::daemon {

// The world's true time, laid on the clock that clients read.
struct Venue {
  static constexpr DeviceId kDevices = 4;
  static constexpr LocalNs kDown = -1;

  explicit Venue(const std::string& scenario) : world(world::parse_scenario(scenario)) {}

  // Of the samples, behind the antenna.
  static double delay_s(DeviceId id) { return 0.04 * (id - 1); }

  double now_s() const { return static_cast<double>(os::monotonic_ns() - start_ns) * 1e-9; }
  std::int64_t window_start_ns(Epoch epoch) const {
    return start_ns + (epoch - world.first_epoch()) * kNsPerSecond;
  }
  bool is_cut(DeviceId a, DeviceId b) const { return (a <= cut_after) != (b <= cut_after); }

  world::World world;
  std::int64_t start_ns = os::monotonic_ns();
  std::atomic<DeviceId> cut_after = 0;  // the devices up to this one reach only one another
  // For each device, the first sample that its running daemon got, from the first that the world has.
  std::array<std::atomic<LocalNs>, kDevices + 1> origins{kDown, kDown, kDown, kDown, kDown};
};

// Feeds one run of a daemon with samples and sensor lines, through two named pipes.
class Radio {
 public:
  Radio(Venue& venue, DeviceId id, std::span<const standalone::SensorLine> lines, std::string samples,
        std::string sensors)
      : venue_(venue),
        id_(id),
        lines_(lines),
        samples_path_(std::move(samples)),
        sensors_path_(std::move(sensors)),
        thread_([this](const std::stop_token& stop) {
          run(stop);
          venue_.origins[id_] = Venue::kDown;
        }) {}

  // Without a sign of it in the stream.
  void lose(int ms) { lose_ms_ = ms; }
  void lose_samples(std::size_t count) { lose_samples_ = count; }
  // The most by which a slow machine has added to the samples' delay for half a second on end. A daemon
  // must see through any shorter lag.
  std::int64_t lasting_lag_ms() const { return lasting_lag_ms_; }

 private:
  static constexpr std::int64_t kBufferMs = 64;  // as `rtl_sdr` has them
  // Samples that have waited for longer overflow.
  static constexpr std::int64_t kHeldMs = 500;

  static os::Descriptor open_once_read(const std::string& pipe, const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(5))) {
      if (os::Descriptor end(::open(pipe.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC)); end) return end;
    }
    return {};
  }

  static void write_all(const os::Descriptor& pipe, std::span<const std::byte> bytes,
                        const std::stop_token& stop) {
    while (!bytes.empty() && !stop.stop_requested()) {
      pollfd writable{pipe.get(), POLLOUT, 0};
      ::poll(&writable, 1, 20);
      const ssize_t count = ::write(pipe.get(), bytes.data(), bytes.size());
      if (count < 0 && errno != EAGAIN) return;
      bytes = bytes.subspan(std::max<ssize_t>(count, 0));
    }
  }

  // The frames before this one have come through the radio.
  std::int64_t present_frame() const {
    return venue_.world.device(id_).oscillator().local_ns(venue_.now_s() - Venue::delay_s(id_)) / kNsPerMs;
  }

  // After a write. Its last samples may still wait in the pipe.
  void note_lag(std::int64_t frame) {
    constexpr std::int64_t kPipeMs = 16;
    const std::int64_t present = present_frame();
    const std::int64_t lag_ms = present - frame + kPipeMs;
    if (!span_) span_ = {present, lag_ms};
    span_->least_lag_ms = std::min(span_->least_lag_ms, lag_ms);
    if (present - span_->from < 500) return;
    lasting_lag_ms_ = std::max(lasting_lag_ms_.load(), span_->least_lag_ms);
    span_.reset();
  }

  void run(const std::stop_token& stop) {
    generator::IqGenerator generator(venue_.world, id_, 0);
    const auto size = static_cast<std::size_t>(generator.samples_per_frame());
    std::vector<hal::Sample> buffer(kBufferMs * size);
    const os::Descriptor sensors = open_once_read(sensors_path_, stop);
    const os::Descriptor samples = open_once_read(samples_path_, stop);
    const std::int64_t zero = capture::first_frame_of(venue_.world.device(id_), 0);
    std::int64_t frame = std::max(present_frame(), zero);
    venue_.origins[id_] = (frame - zero) * kNsPerMs;
    while (!stop.stop_requested()) {
      for (std::int64_t k = 0; k < kBufferMs; ++k)
        generator.fill(frame + k, std::span(buffer).subspan(k * size, size));
      frame += kBufferMs;
      while (present_frame() < frame) std::this_thread::sleep_for(std::chrono::milliseconds(1));
      write_all(samples, std::as_bytes(std::span(buffer).subspan(lose_samples_.exchange(0))), stop);
      note_lag(frame);
      send_lines(sensors, (frame - zero) * kNsPerMs);
      frame += lose_ms_.exchange(0);
      if (present_frame() - frame > kHeldMs) frame = present_frame();
    }
  }

  // A line that finds the pipe full is lost.
  void send_lines(const os::Descriptor& pipe, LocalNs until) {
    for (; !lines_.empty() && lines_.front().at <= until; lines_ = lines_.subspan(1)) {
      standalone::SensorLine line = lines_.front();
      if (!count_from_origins(line)) continue;
      line.boot_id = boot_id_;
      line.at = boottime_of(lines_.front().at);
      const std::string text = standalone::sensor_json(line);
      [[maybe_unused]] const ssize_t count = ::write(pipe.get(), text.data(), text.size());
    }
  }

  std::int64_t boottime_of(LocalNs recorded) const {
    const world::Device& device = venue_.world.device(id_);
    const double true_s =
        device.oscillator().true_s(capture::first_frame_of(device, 0) * kNsPerMs + recorded);
    return venue_.start_ns + os::suspended_ns() + std::llround(true_s * 1e9);
  }

  // False if the reading was not made.
  bool count_from_origins(standalone::SensorLine& line) const {
    const LocalNs own = venue_.origins[id_];
    line.at -= own;
    auto* const ranging = std::get_if<hal::RangingResult>(&line.reading);
    if (ranging == nullptr) return line.at >= 0;
    const LocalNs peers = venue_.origins[ranging->peer];
    ranging->sent -= own;
    ranging->received -= own;
    ranging->peer_received -= peers;
    ranging->peer_replied -= peers;
    return peers != Venue::kDown && !venue_.is_cut(id_, ranging->peer) && ranging->sent >= 0 &&
           ranging->peer_received >= 0;
  }

  Venue& venue_;
  DeviceId id_;
  std::span<const standalone::SensorLine> lines_;  // still to come
  std::string samples_path_;
  std::string sensors_path_;
  std::string boot_id_ = standalone::Boot::present().id;
  std::atomic<int> lose_ms_ = 0;
  std::atomic<std::size_t> lose_samples_ = 0;
  struct Span {
    std::int64_t from;
    std::int64_t least_lag_ms;
  };
  std::optional<Span> span_;
  std::atomic<std::int64_t> lasting_lag_ms_ = 0;
  std::jthread thread_;
};

// Passes on the datagrams that no cut stops. Device `id` listens at address(id), and its peers write to
// relayed(id).
class Relay {
 public:
  static std::string address(DeviceId id) { return own_address(kFirstPort + static_cast<int>(id)); }
  static std::string relayed(DeviceId id) { return address(id + Venue::kDevices); }

  explicit Relay(const Venue& venue) : venue_(venue) {
    for (DeviceId id = 1; id <= Venue::kDevices; ++id)
      sockets_.push_back(os::bind_udp(os::parse_udp_address(relayed(id))));
    thread_ = std::jthread([this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(3))) {
        for (DeviceId id = 1; id <= Venue::kDevices; ++id) pass_on(id);
      }
    });
  }

 private:
  static constexpr int kFirstPort = 4700;

  void pass_on(DeviceId to) const {
    const os::SocketAddress target(os::parse_udp_address(address(to)));
    std::array<char, 2048> datagram;
    while (true) {
      sockaddr source{};
      socklen_t length = sizeof source;
      const ssize_t size = ::recvfrom(sockets_[to - 1].get(), datagram.data(), datagram.size(), MSG_DONTWAIT,
                                      &source, &length);
      if (size < 0) return;
      const DeviceId from = os::from_sockaddr(source).port - kFirstPort;
      if (venue_.is_cut(from, to)) continue;
      ::sendto(sockets_.at(from - 1).get(), datagram.data(), size, 0, target.get(), target.size());
    }
  }

  const Venue& venue_;
  std::vector<os::Descriptor> sockets_;
  std::jthread thread_;
};

// Reads the lines that a daemon itself sends, across its restarts. The client library would hide a repeated
// epoch, and the stated deadline.
class Wire {
 public:
  explicit Wire(const std::string& endpoint) : endpoint_(endpoint) {}

  // Those that have come since the last call.
  std::vector<client::Line> read() {
    if (!socket_) {
      socket_ = os::connect_stream(endpoint_);
      unread_.clear();
      if (!socket_) return {};
    }
    unread_ += drain(socket_);
    if (char next = 0; ::recv(socket_.get(), &next, 1, MSG_PEEK) == 0) socket_ = {};
    std::vector<client::Line> lines;
    for (std::size_t end = 0; (end = unread_.find('\n')) != std::string::npos; unread_.erase(0, end + 1))
      lines.push_back(client::parse_json(std::string_view(unread_).substr(0, end)));
    return lines;
  }

 private:
  os::Endpoint endpoint_;
  os::Descriptor socket_;
  std::string unread_;
};

}  // namespace canopy::daemon
