#include "handheld.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "capture/rinex_writer.h"
#include "generator/iq_generator.h"
#include "os/file.h"
#include "realtime/host.h"
#include "standalone/sensor_line.h"
#include "world/hardware/navigation_file.h"
#include "world/hardware/sensors.h"

namespace canopy::field {
namespace {

namespace fs = std::filesystem;
using Kind = run::Action::Kind;

constexpr int kFramesPerBuffer = 10;
constexpr const char* kSampleDelayS = "0.03";
// A real radio does not wait for a core.
constexpr int kRadioNice = -10;

// Holding both ends lets the daemon come and go.
os::Descriptor make_pipe(const fs::path& path) {
  fs::remove(path);
  if (mkfifo(path.c_str(), 0600) != 0) os::fail("cannot make " + path.string());
  os::Descriptor pipe(open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  if (!pipe) os::fail("cannot open " + path.string());
  return pipe;
}

std::string read_boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id;
}

}  // namespace

Handheld::Handheld(const realtime::Stage& stage, DeviceId id, std::uint32_t ip)
    : stage_(stage),
      id_(id),
      folder_(stage.folder.work() / std::to_string(id)),
      plan_(run::plan_actions(stage.world, id)),
      network_(ip),
      link_(stage.world, id),
      sensors_(stage.world, id, link_) {
  run::make_folder(folder_);
  sensor_pipe_ = make_pipe(folder_ / "sensors");
  request_pipe_ = make_pipe(folder_ / "requests");
  os::replace_file(folder_ / "sky.rnx",
                   capture::to_rinex(*world::navigation_file(stage.world, stage.world.device(id), 0)));
  launch(gpsd_, {"/usr/sbin/gpsd", "-N", "-n", "-b", "udp://127.0.0.1:10110"}, folder_ / "gpsd.log");
}

void Handheld::launch(std::optional<realtime::Child>& child, std::vector<std::string> words,
                      const fs::path& output) {
  const os::Descriptor file(open(output.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  network_.inside([&] { child.emplace(std::move(words), std::vector<std::string>(), file); });
}

void Handheld::follow_plan(double now_s) {
  for (; next_action_ < plan_.size() && plan_[next_action_].at_s <= now_s; ++next_action_) {
    const Kind kind = plan_[next_action_].kind;
    if (kind == Kind::kEnter) launch(gpspipe_, {"/usr/bin/gpspipe", "-w"}, folder_ / "gpsd.jsonl");
    if (kind == Kind::kStart) start_daemon(now_s);
    if (kind == Kind::kKill || kind == Kind::kLeave) stop_daemon();
    if (kind == Kind::kPause && daemon_) daemon_->signal(SIGSTOP);
    if (kind == Kind::kResume && daemon_) daemon_->signal(SIGCONT);
  }
}

void Handheld::start_daemon(double now_s) {
  const world::World& world = stage_.world;
  const gnss::Geodetic place = world::read_assistance(world, world.device(id_), now_s).position;
  const fs::path keys = stage_.folder.work() / "keys";
  os::Descriptor samples = make_pipe(folder_ / "samples");
  fcntl(samples.get(), F_SETPIPE_SZ, 1 << 20);
  std::vector<std::string> words{realtime::find_daemon()};
  const auto add = [&](const char* option, const std::string& value) {
    words.push_back(fmt::format("{}={}", option, value));
  };
  add("--id", std::to_string(id_));
  add("--data", stage_.folder.device(id_));
  add("--key", keys / fmt::format("devices/{}.key", id_));
  add("--members", keys / "members");
  add("--multicast", HostNetwork::kInterface);
  add("--listen", endpoint());
  add("--nmea", "udp://127.0.0.1:10110");
  add("--samples", folder_ / "samples");
  add("--format", "ci8");
  add("--rate", std::to_string(world.scenario().sample_rate_hz));
  add("--sample-delay-s", kSampleDelayS);
  add("--navigation", folder_ / "sky.rnx");
  add("--position", fmt::format("{},{},{}", place.lat_deg, place.lon_deg, place.height_m));
  add("--sensors", folder_ / "sensors");
  add("--ranging-requests", folder_ / "requests");
  if (world.codes().galileo() != nullptr) add("--galileo-codes", stage_.folder.work() / "galileo_codes.txt");
  sensors_.restart(now_s);
  launch(daemon_, std::move(words), folder_ / "canopyd.log");
  playing_ = true;
  radio_ = std::thread([this, pipe = std::move(samples)] { play_samples(pipe, stage_.clock.now_s()); });
}

void Handheld::stop_daemon() {
  if (!daemon_) return;
  cpu_s_ += daemon_->kill().cpu_s;
  daemon_.reset();
  playing_ = false;
  radio_.join();
}

// Each buffer is written once its last sample has been taken. Like a real radio, it loses those that the pipe
// has no room for.
void Handheld::play_samples(const os::Descriptor& pipe, double from_s) const {
  setpriority(PRIO_PROCESS, gettid(), kRadioNice);
  generator::IqGenerator generator(stage_.world, id_);
  const world::Oscillator& oscillator = stage_.world.device(id_).oscillator();
  const auto size = static_cast<std::size_t>(generator.samples_per_frame());
  std::vector<hal::Sample> buffer(kFramesPerBuffer * size);
  for (std::int64_t frame = oscillator.local_ns(from_s) / kNsPerMs + 1; playing_;) {
    std::size_t filled = 0;
    for (int k = 0; k < kFramesPerBuffer; ++k, ++frame) {
      if (generator.fill(frame, std::span(buffer).subspan(filled, size))) filled += size;
    }
    stage_.clock.sleep_until(oscillator.true_s(frame * kNsPerMs));
    std::ignore = write(pipe.get(), buffer.data(), filled * sizeof(hal::Sample));
  }
}

void Handheld::serve_ranging(double now_s, const std::function<bool(DeviceId)>& answers) {
  if (!daemon_) return;
  std::array<char, 4096> part;
  const ssize_t size = read(request_pipe_.get(), part.data(), part.size());
  if (size > 0) unread_requests_.append(part.data(), size);
  for (std::size_t end = 0; (end = unread_requests_.find('\n')) != std::string::npos;
       unread_requests_.erase(0, end + 1)) {
    const auto request = nlohmann::json::parse(unread_requests_.substr(0, end));
    const DeviceId peer = request.at("peer");
    const auto token = static_cast<hal::RangingToken>(std::stoull(request.at("token").get<std::string>()));
    if (sensors_.request_ranging(peer, now_s, token) && !answers(peer)) sensors_.cancel_ranging(peer, now_s);
  }
}

void Handheld::write_sensors(double now_s) {
  if (!daemon_) return;
  static const std::string kBootId = read_boot_id();
  const world::Oscillator& oscillator = stage_.world.device(id_).oscillator();
  const std::int64_t boot_ahead_ns = os::boottime_ns() - os::monotonic_ns();
  const auto send = [&](double at_s, const auto& reading) {
    const std::string line =
        standalone::sensor_json({stage_.clock.monotonic_ns(at_s) + boot_ahead_ns, reading, kBootId});
    std::ignore = write(sensor_pipe_.get(), line.data(), line.size());
  };
  const hal::Readings readings = sensors_.poll(now_s);
  for (const auto& sample : readings.motion) send(oscillator.true_s(sample.at), sample);
  for (const auto& sample : readings.acceleration) send(oscillator.true_s(sample.at), sample);
  for (const auto& sample : readings.barometer) send(oscillator.true_s(sample.at), sample);
  for (const hal::RangingResult& result : readings.ranging)
    send(now_s,
         hal::RangingResult{.peer = result.peer, .distance_m = result.distance_m, .token = result.token});
}

}  // namespace canopy::field
