// Four daemons, started by hand at default settings on live pipes, under one fault after another. Every line
// is held against the true time, on the client's own clock, and against the true place.
//
// A slow machine may cost any number of fixes, so each recovery is awaited. --gtest_random_seed draws another
// world, and moves the faults.
#include <sys/stat.h>

#include <csignal>
#include <random>

#include "capture/rinex_writer.h"
#include "diskshim/monitor.h"
#include "gnss/time.h"
#include "live_rig.h"
#include "standalone/assistant.h"
#include "store/reader.h"
#include "world/truth.h"

namespace canopy::daemon {
namespace {

constexpr const char* kCanopyd = CANOPY_BIN_DIR "/canopyd";
constexpr int kWorldS = 840;
constexpr std::int64_t kDeadlineNs = 1250 * kNsPerMs;
// By then a device that still has no fix is stuck.
constexpr int kLimitS = kWorldS - 30;

// Each daemon is told its radio's delay, and this much more for a machine that is busy.
constexpr std::int64_t kStatedLagMs = 80;

std::int64_t stated_delay_ms(DeviceId id) { return std::llround(Venue::delay_s(id) * 1e3) + kStatedLagMs; }

int seed() { return 1 + GTEST_FLAG_GET(random_seed); }

class LiveCluster : public ::testing::Test {
 protected:
  struct Device {
    DeviceId id;
    std::vector<standalone::SensorLine> sensor_lines{};
    diskshim::Monitor shim{};
    std::optional<Wire> wire{};
    std::optional<Running> daemon{};
    std::optional<Radio> radio{};
    std::string printed{};               // by its earlier runs
    std::optional<Epoch> answered{};     // last, on the wire
    std::vector<hal::Output> outputs{};  // from the library
    std::map<std::string, Bytes> logged{};
    std::int64_t most_lag_ms = 0;
  };

  LiveCluster() {
    std::signal(SIGPIPE, SIG_IGN);
    dir_.write("sky.rnx", capture::to_rinex(*venue_.world.broadcast_navigation()));
    EXPECT_EQ(testing::run_canopy({"keygen", dir_ / "network.key"}).status, 0);
    for (DeviceId id = 1; id <= Venue::kDevices; ++id) {
      Device& device = devices_[id - 1];
      capture::write_sensors(venue_.world, id, {0, kWorldS}, [&](const std::string& line) {
        device.sensor_lines.push_back(standalone::parse_sensor_line(line));
      });
      device.wire.emplace(file(id, ".socket"));
      client_.add(id, file(id, ".socket"), [&](const hal::Output& output) { judge_handed(device, output); });
    }
    venue_.start_ns = os::monotonic_ns();
  }

  void TearDown() override {
    for (const Device& device : devices_) {
      std::string marks;
      for (const hal::Output& output : device.outputs)
        marks += output.status != hal::Status::kFix ? hal::reason_code(output.reason_code).front()
                 : output.fix.peers > 0             ? '#'
                                                    : '+';
      fmt::print("device {}: {}\n", device.id, marks);
      if (HasFailure()) fmt::print("{}{}", device.printed, device.daemon ? device.daemon->printed() : "");
    }
  }

  std::string file(DeviceId id, const char* ending) const { return dir_ / (std::to_string(id) + ending); }

  void start(Device& device) {
    const DeviceId id = device.id;
    for (const char* pipe : {".samples", ".sensors"}) {
      std::filesystem::remove(file(id, pipe));
      ::mkfifo(file(id, pipe).c_str(), 0600);
    }
    Words words{kCanopyd,
                "--id",
                std::to_string(id),
                "--data",
                file(id, ".data"),
                "--key",
                dir_ / "network.key",
                "--listen",
                file(id, ".socket"),
                "--udp",
                Relay::address(id),
                "--samples",
                file(id, ".samples"),
                "--format",
                "ci8",
                "--rate",
                "2048000",
                "--sample-delay-s",
                std::to_string(static_cast<double>(stated_delay_ms(id)) * 1e-3),
                "--sensors",
                file(id, ".sensors"),
                "--navigation",
                dir_ / "sky.rnx",
                "--position",
                "47.61,-122.35,20",
                "--peers"};
    for (DeviceId peer = 1; peer <= Venue::kDevices; ++peer)
      words.push_back(fmt::format("{}={}", peer, Relay::relayed(peer)));
    device.daemon.emplace(words, device.shim.environment());
    device.radio.emplace(venue_, id, device.sensor_lines, file(id, ".samples"), file(id, ".sensors"));
  }

  void kill(Device& device) {
    device.printed += device.daemon->printed();
    device.daemon.reset();
    device.radio.reset();
    read_log(device);
  }

  // Even without a step, it is behind by the samples' delay, so that it shows nothing of that delay.
  void set_wall_clock(Device& device, double step_s) const {
    const double error_s = step_s - Venue::delay_s(device.id);
    // Readings that the scheduler came between are taken again.
    for (double read_s = -1; venue_.now_s() - read_s > 0.01;) {
      read_s = venue_.now_s();
      device.shim.set_clock_step_s(gnss::unix_from_gps(venue_.world.gps_time(read_s + error_s)) -
                                   standalone::wall_clock_unix_s());
    }
  }

  // From the start of the window, under any wall clock. It is later only by as much as a starved radio has
  // broken the limit that its daemon was given, for half a second on end.
  static std::int64_t deadline_ns(Device& device) {
    if (device.radio) device.most_lag_ms = std::max(device.most_lag_ms, device.radio->lasting_lag_ms());
    return kDeadlineNs + std::max<std::int64_t>(device.most_lag_ms - kStatedLagMs, 0) * kNsPerMs;
  }

  void judge_sent(Device& device, const client::Line& line) {
    const hal::Output& output = line.output;
    SCOPED_TRACE(fmt::format("device {} at {} s", device.id, output.epoch - venue_.world.first_epoch()));
    EXPECT_GT(output.epoch, std::exchange(device.answered, output.epoch).value_or(0));
    if (output.status == hal::Status::kMissed) return;
    const std::int64_t began_ns = venue_.window_start_ns(output.epoch);
    EXPECT_LE(line.due_monotonic_ns.value_or(std::numeric_limits<std::int64_t>::max()) - began_ns,
              deadline_ns(device));
    ASSERT_GE(os::monotonic_ns(), began_ns);
    if (output.status != hal::Status::kFix) return;
    const gnss::Geodetic place =
        world::truth_at(venue_.world, device.id, output.epoch - venue_.world.first_epoch(), 0).position;
    expect_within_bounds(output, place);
    for (const hal::GridId& grid : output.fix.grids) {
      EXPECT_EQ(grid.epoch, output.epoch);
      named_[grid.device].insert(client::grid_name(grid));
    }
  }

  void judge_handed(Device& device, const hal::Output& output) {
    if (!device.outputs.empty()) {
      EXPECT_EQ(output.epoch, device.outputs.back().epoch + 1) << device.id;
    }
    if (output.status == hal::Status::kFix) {
      EXPECT_LE(client_.arrival_ns() - venue_.window_start_ns(output.epoch), deadline_ns(device))
          << device.id;
    }
    device.outputs.push_back(output);
  }

  void read_log(Device& device) const {
    for (const hal::GridRecord& grid : store::read_log(file(device.id, ".data")).grids) {
      const std::string name = client::grid_name({device.id, grid.epoch, grid.part});
      EXPECT_EQ(device.logged.emplace(name, grid.payload).first->second, grid.payload)
          << name << " is used twice";
    }
  }

  void poll() {
    client_.poll(0);
    for (Device& device : devices_) {
      for (const client::Line& line : device.wire->read()) judge_sent(device, line);
      if (!device.daemon || !device.daemon->has_ended()) continue;
      // A radio that is starved at its start, and then catches up, does come faster than real time.
      EXPECT_THAT(device.daemon->printed(), ::testing::HasSubstr("faster than real time"));
      kill(device);
      start(device);
    }
  }

  // Lets about so long pass, to any phase of the second.
  void wait(double seconds) {
    const double end_s = venue_.now_s() + seconds * std::uniform_real_distribution<>(0.7, 1.3)(random_);
    eventually([&] { return poll(), venue_.now_s() > end_s; });
  }

  // Until each device has given two fixes with its own signal, from windows that begin after this call.
  bool all_recover(int least_peers = 0) {
    const double from_s = venue_.now_s();
    const auto is_new_fix = [&](const hal::Output& output) {
      return output.status == hal::Status::kFix && output.fix.peers >= least_peers &&
             std::ranges::count(output.fix.grids, output.device, &hal::GridId::device) > 0 &&
             static_cast<double>(output.epoch - venue_.world.first_epoch()) > from_s;
    };
    const auto has_recovered = [&](const Device& device) {
      return std::ranges::count_if(device.outputs, is_new_fix) >= 2;
    };
    const bool recovered =
        eventually([&] { return poll(), HasFailure() || std::ranges::all_of(devices_, has_recovered); },
                   kLimitS - static_cast<int>(from_s));
    fmt::print("from {:.0f} s, fixes took {:.0f} s\n", from_s, venue_.now_s() - from_s);
    return recovered && !HasFailure();
  }

  testing::Scratch dir_;
  Venue venue_{
      fmt::format("seed = {}\nduration_s = {}\nsystems = ['G', 'C']\nsample_rate_hz = 2048000\n"
                  "venue = [{{devices = {}, radius_m = 30, churn_per_min = 0, cn0_dbhz = [34, 39]}}]",
                  seed(), kWorldS, Venue::kDevices)};
  std::mt19937_64 random_{static_cast<std::uint64_t>(seed())};
  Relay relay_{venue_};
  std::array<Device, Venue::kDevices> devices_{{{1}, {2}, {3}, {4}}};
  client::Client client_;
  std::map<DeviceId, std::set<std::string>> named_;  // the grids in fixes, by their senders
};

TEST_F(LiveCluster, KeepsItsPromisesUnderKillsPausesCutsLostSamplesAndStepsOfTheClock) {
  auto& [one, two, three, four] = devices_;
  for (Device& device : devices_) {
    set_wall_clock(device, 0);
    start(device);
  }
  ASSERT_TRUE(all_recover(1));

  kill(one);
  two.daemon->signal(SIGSTOP);
  three.radio->lose(200);
  set_wall_clock(four, -5);
  wait(3);
  start(one);
  two.daemon->signal(SIGCONT);
  wait(3);
  set_wall_clock(four, 0);
  ASSERT_TRUE(all_recover());

  venue_.cut_after = 2;
  one.radio->lose(4);
  set_wall_clock(two, 2);
  four.daemon->signal(SIGSTOP);
  wait(0.3);
  four.daemon->signal(SIGCONT);
  // It comes back without its disk, and with a wall clock that names epochs which it has answered.
  kill(three);
  std::filesystem::remove_all(file(three.id, ".data"));
  set_wall_clock(three, -10);
  start(three);
  wait(8);
  venue_.cut_after = 0;
  set_wall_clock(two, 0);
  set_wall_clock(three, 0);
  ASSERT_TRUE(all_recover());

  for (Device& device : devices_) device.daemon->signal(SIGSTOP);
  wait(1.5);
  for (Device& device : devices_) device.daemon->signal(SIGCONT);
  wait(2);
  kill(two);
  kill(four);
  start(two);
  start(four);
  one.radio->lose(1000);
  ASSERT_TRUE(all_recover(1));

  // That moves its samples off its timestamps, while its peers go on giving it fixes.
  two.radio->lose_samples(512);
  wait(1);
  ASSERT_TRUE(all_recover());

  for (Device& device : devices_) kill(device);
  for (const Device& device : devices_) {
    for (const std::string& name : named_[device.id]) EXPECT_TRUE(device.logged.contains(name)) << name;
  }
}

}  // namespace
}  // namespace canopy::daemon
