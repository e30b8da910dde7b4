// Starts programs by hand, as a user would, on recordings from `canopy generate`.
#pragma once

#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "client/client.h"
#include "os/socket.h"
#include "realtime/child.h"
#include "support/instrumented.h"
#include "support/program.h"

namespace canopy::daemon {

using Words = std::vector<std::string>;

inline Words operator+(Words words, const Words& more) {
  words.insert(words.end(), more.begin(), more.end());
  return words;
}

// The limit is for a product that is stuck, not a measure of its speed.
inline bool eventually(const std::function<bool()>& done, int limit_s = 60) {
  for (const std::int64_t end_ns = os::monotonic_ns() + limit_s * kNsPerSecond; !done();) {
    if (os::monotonic_ns() > end_ns) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return true;
}

// On a loopback address of this process's own, so that tests can run side by side.
inline std::string own_address(int port) {
  return os::to_text(
      {0x7F400000U | static_cast<std::uint32_t>(::getpid()), static_cast<std::uint32_t>(port)});
}

// What has come on a socket that does not block.
inline std::string drain(const os::Descriptor& socket) {
  std::string text;
  std::array<char, 65536> chunk;
  for (ssize_t size = 0; (size = ::recv(socket.get(), chunk.data(), chunk.size(), 0)) > 0;) {
    text.append(chunk.data(), size);
  }
  return text;
}

inline void expect_within_bounds(const hal::Output& output, const gnss::Geodetic& place) {
  const Vec3 error_m =
      gnss::enu_from_ecef(place) * (gnss::to_ecef(output.fix.position) - gnss::to_ecef(place));
  EXPECT_LE(error_m.head<2>().norm(), output.fix.bound_h_m);
  EXPECT_LE(std::abs(error_m.z()), output.fix.bound_v_m);
}

class Running {
 public:
  explicit Running(Words words, Words environment = {})
      : child_(std::move(words), std::move(environment),
               os::Descriptor(::open((scratch_ / "out").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600))) {}

  void signal(int number) const { child_.signal(number); }
  bool limit_file_size(rlim_t bytes) const {
    const rlimit limit{bytes, RLIM_INFINITY};
    return ::prlimit(child_.pid(), RLIMIT_FSIZE, &limit, nullptr) == 0;
  }
  std::string printed() const { return testing::read_text(scratch_ / "out"); }
  bool prints(const std::string& text) const {
    return eventually([&] { return printed().find(text) != std::string::npos; });
  }
  bool has_ended() { return child_.ended().has_value(); }
  // Such as "exit code 0".
  std::string ending() {
    std::optional<realtime::Ending> ending;
    eventually([&] { return (ending = child_.ended()).has_value(); });
    return ending ? ending->how : "still running";
  }

 private:
  testing::Scratch scratch_;
  realtime::Child child_;
};

class Daemons : public ::testing::Test {
 protected:
  static constexpr const char* kCanopy = CANOPY_BIN_DIR "/canopy";
  static constexpr const char* kCanopyd = CANOPY_BIN_DIR "/canopyd";

  void TearDown() override {
    if (!HasFailure()) return;
    for (const auto& [id, outputs] : outputs_) {
      fmt::print("device {}:", id);
      for (const hal::Output& output : outputs)
        fmt::print(" {}", is_fix(output) ? "fix" : hal::reason_code(output.reason_code));
      fmt::print("\n");
    }
  }

  // Recordings 1, 2, ..., with the key and the config file that the devices share. Guests come last.
  void generate(int devices, double seconds, int cn0_dbhz = 28, const std::string& scenario_top = "",
                int guests = 0) {
    const auto scenario = dir_.write(
        "hall.toml",
        scenario_top +
            fmt::format("[clock]\noffset_ppm = [-0.03, 0.03]\nramp_ppb_s = [-0.3, 0.3]\n[[venue]]\n"
                        "name = 'hall'\ndevices = {0}\nchurn_per_min = 0\nradius_m = 30\n"
                        "cn0_dbhz = [{1}, {1}]\nguests = {2}\n",
                        devices, cn0_dbhz, guests));
    for (int id = 1; id <= devices + guests; ++id) {
      const testing::Outcome outcome =
          testing::run_canopy({"generate", scenario, "--out", file(id, ""), "--device", std::to_string(id),
                               "--seconds", std::to_string(seconds), "--rate", "2048000"});
      ASSERT_EQ(outcome.status, 0) << outcome.err;
    }
    ASSERT_EQ(testing::run_canopy({"keygen", dir_ / "network.key"}).status, 0);
    dir_.write("canopyd.toml",
               "key = 'network.key'\nnavigation = '1.rnx'\nposition_limit_m = 300\ntime_limit_s = 0.021\n"
               "frequency_limit_ppm = 0.05\n");
  }

  std::string file(int id, const char* ending) const { return dir_ / (std::to_string(id) + ending); }

  // All but the samples.
  Words bare(int id) const {
    return {kCanopyd,          "--config", dir_ / "canopyd.toml", "--id",  std::to_string(id),    "--data",
            file(id, ".data"), "--listen", file(id, ".socket"),   "--udp", own_address(4700 + id)};
  }
  Words behind_driver(int id, const std::string& memory) const {
    return {kCanopyd,          "--id",     std::to_string(id),  "--solo",     "--data",
            file(id, ".data"), "--listen", file(id, ".socket"), "--frontend", memory};
  }
  Words playing(int id) const { return bare(id) + Words{"--samples", file(id, ".sigmf-meta")}; }

  // Empty while the daemon does not answer.
  nlohmann::json status(int id) const {
    const testing::Outcome outcome = testing::run_canopy({"status", file(id, ".data"), "--json"});
    return outcome.out.empty() ? nlohmann::json::object() : nlohmann::json::parse(outcome.out);
  }

  void watch(int id) {
    client_.add(id, file(id, ".socket"), [this, id](const hal::Output& output) {
      if (!outputs_[id].empty()) {
        EXPECT_EQ(output.epoch, outputs_[id].back().epoch + 1);
      }
      if (output.status == hal::Status::kFix) expect_within_bounds(output);
      outputs_[id].push_back(output);
    });
  }
  // Reads outputs until device `id` has given `count` more that satisfy `wanted`.
  bool await(int id, int count, const std::function<bool(const hal::Output&)>& wanted) {
    const auto from = std::ssize(outputs_[id]);
    return eventually([&] {
      client_.poll(0);
      return std::count_if(outputs_[id].begin() + from, outputs_[id].end(), wanted) >= count;
    });
  }
  static bool is_fix(const hal::Output& output) { return output.status == hal::Status::kFix; }

  void expect_within_bounds(const hal::Output& output) const {
    const std::string lines = testing::read_text(file(static_cast<int>(output.device), ".truth.jsonl"));
    const std::size_t at = lines.find(fmt::format("{{\"epoch\":{},", output.epoch));
    if (at == std::string::npos) return;  // the recording ended inside its window
    const auto truth = nlohmann::json::parse(lines.substr(at, lines.find('\n', at) - at));
    daemon::expect_within_bounds(output, {truth["lat_deg"], truth["lon_deg"], truth["height_m"]});
  }

  testing::Scratch dir_;
  client::Client client_;
  std::map<int, std::vector<hal::Output>> outputs_;
};

}  // namespace canopy::daemon
