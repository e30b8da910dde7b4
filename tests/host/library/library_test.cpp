// libcanopy.so through its C interface, alone and beside real daemons.
#include <canopy.h>

#include <deque>
#include <fstream>

#include "client/json.h"
#include "host/daemon/support.h"
#include "standalone/assistant.h"

namespace canopy::daemon {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using ::testing::HasSubstr;

using Handle = std::unique_ptr<canopy_device, decltype(&canopy_close)>;
constexpr std::size_t kBytesPerMs = 4096;

// Null if it is refused.
Handle open(const Words& words) {
  std::vector<const char*> options;
  for (const std::string& word : words) options.push_back(word.c_str());
  canopy_device* device = nullptr;
  const int result = canopy_open(options.data(), options.size(), &device);
  EXPECT_EQ(result, device == nullptr ? CANOPY_BAD_INPUT : CANOPY_OK);
  return {device, canopy_close};
}

std::ptrdiff_t entries_of(const fs::path& folder) {
  return std::distance(fs::directory_iterator(folder), {});
}

std::vector<json> read_lines(const fs::path& file) {
  std::vector<json> lines;
  std::ifstream in(file);
  for (std::string line; std::getline(in, line);) lines.push_back(json::parse(line));
  return lines;
}

class Interface : public Daemons {
 protected:
  Words lone() const {
    return {"--id",           "1",          "--solo",           "--quiet",  "--data",
            file(1, ".data"), "--position", "47.6,-122.3,20",   "--format", "ci8",
            "--rate",         "2048000",    "--sample-delay-s", "0.1",      "--navigation",
            file(1, ".rnx")};
  }
  // For as long as eventually() sleeps, and no whole number of samples.
  static int push_noise(const Handle& device) {
    static unsigned state = 0;
    std::vector<char> noise(5 * kBytesPerMs + 1);
    for (char& value : noise) value = static_cast<char>((state = state * 1664525 + 1013904223) >> 27);
    return canopy_push_samples(device.get(), noise.data(), noise.size());
  }
};

TEST_F(Interface, ExportsOnlyItsOwnSymbols) {
  const fs::path library = fs::path(CANOPY_BIN_DIR) / "../lib/libcanopy.so.1";
  std::istringstream symbols(testing::run_program({"nm", "-D", "--defined-only", "-j", library}).out);
  int count = 0;
  for (std::string symbol; symbols >> symbol; ++count)
    EXPECT_THAT(symbol, ::testing::MatchesRegex("(canopy_[a-z_]+@@)?CANOPY_1"));
  EXPECT_GT(count, 10);
}

TEST_F(Interface, BadInputGivesItsCause) {
  for (const Words& more :
       {Words{"--nmea", "4712"}, {"--listen", "4712"}, {"--samples", "-"}, {"--help"}, {"--wrong"}}) {
    EXPECT_FALSE(open(lone() + more));
    EXPECT_THAT(canopy_error(), HasSubstr(more[0]));
  }
  EXPECT_EQ(canopy_pause(nullptr), CANOPY_BAD_INPUT);
  const Handle device = open(lone());
  ASSERT_TRUE(device) << canopy_error();
  EXPECT_FALSE(open(lone())) << "its data folder is in use";
  for (const char* reading : {"", "[]", "{", "{}", R"({"kind":"motion"})", static_cast<const char*>(nullptr)})
    EXPECT_EQ(canopy_push_reading(device.get(), 0, reading), CANOPY_BAD_INPUT);
  EXPECT_EQ(canopy_push_motion(device.get(), 0, NAN, 0), CANOPY_BAD_INPUT);
  EXPECT_THAT(canopy_error(), HasSubstr("east_m_s"));
  EXPECT_EQ(canopy_push_reading(device.get(), 0, R"({"kind":"barometer","pressure_pa":100500})"), CANOPY_OK);
  const std::vector<char> ten_seconds(10'000 * kBytesPerMs);
  EXPECT_EQ(canopy_push_samples(device.get(), ten_seconds.data(), ten_seconds.size()), CANOPY_BAD_INPUT);
  EXPECT_THAT(canopy_error(), HasSubstr("faster than real time"));
}

TEST_F(Interface, AnAppEnrolsItselfAndStartsWithItsOwnKey) {
  const std::string service = dir_ / "service";
  const std::string key = dir_ / "phone/key";
  testing::run_canopy({"keys", "delegate", dir_ / "metro", "9000", service, "--receivers", "1"});
  const char* request = nullptr;
  ASSERT_EQ(canopy_enrol_request(key.c_str(), &request), CANOPY_OK) << canopy_error();
  const std::string line =
      testing::run_program(
          {"sh", "-c", R"(echo ann receiver "$2" | "$0" keys enrol "$1")", kCanopy, service, request})
          .out;
  std::uint32_t id = 0;
  std::int64_t until_s = 0;
  EXPECT_EQ(canopy_enrol_accept(key.c_str(), request, &id, &until_s), CANOPY_BAD_INPUT);
  EXPECT_EQ(canopy_enrol_accept(key.c_str(), nullptr, &id, &until_s), CANOPY_BAD_INPUT);
  ASSERT_EQ(canopy_enrol_accept(key.c_str(), line.substr(line.rfind(' ') + 1).c_str(), &id, &until_s),
            CANOPY_OK)
      << canopy_error();
  EXPECT_EQ(id, 1U);
  EXPECT_NEAR(static_cast<double>(until_s) - standalone::wall_clock_unix_s(), 30.5 * 86400, 0.51 * 86400);
  Words options =
      lone() + Words{"--key", key, "--udp", own_address(4701), "--peers", "2=" + own_address(4702)};
  std::erase(options, "--solo");
  const Handle device = open(options);
  ASSERT_TRUE(device) << canopy_error();
  const char* status = nullptr;
  ASSERT_EQ(canopy_status(device.get(), &status), CANOPY_OK);
  EXPECT_EQ(json::parse(status)["members_revision"], 1);
  EXPECT_THAT(status, ::testing::Not(::testing::AnyOf(HasSubstr("not_certified"), HasSubstr("members_old"))));
}

TEST_F(Interface, HandlesNoSignalAndHoldsNothingWhilePaused) {
  const auto handlers = [] {
    std::vector<void (*)(int)> all;
    for (int number = 1; number <= SIGRTMAX; ++number) {
      struct sigaction action {};
      ::sigaction(number, nullptr, &action);
      all.push_back(action.sa_handler);
    }
    return all;
  };
  const auto handlers_before = handlers();
  const std::ptrdiff_t threads = entries_of("/proc/self/task");
  const Handle device = open(lone());
  ASSERT_TRUE(device) << canopy_error();
  const char* status = nullptr;
  ASSERT_EQ(canopy_status(device.get(), &status), CANOPY_OK);
  EXPECT_EQ(json::parse(status)["has_fix"], 0);
  EXPECT_EQ(::waitpid(-1, nullptr, WNOHANG), -1) << "it has a child";
  // This thread alone would take a signal that is sent to the process.
  for (const fs::path& task : fs::directory_iterator("/proc/self/task")) {
    const std::string text = testing::read_text(task / "status");
    if (text.empty()) continue;
    const std::uint64_t blocked = std::stoull(text.substr(text.find("SigBlk:") + 7), nullptr, 16);
    EXPECT_EQ((blocked >> (SIGTERM - 1) & 1) == 0, task.filename() == std::to_string(::gettid()));
  }

  ASSERT_EQ(canopy_pause(device.get()), CANOPY_OK);
  EXPECT_TRUE(eventually([&] { return entries_of("/proc/self/task") == threads; }));
  EXPECT_EQ(canopy_push_motion(device.get(), 0, 1, 0), CANOPY_NOTHING);
  EXPECT_EQ(canopy_status(device.get(), &status), CANOPY_NOTHING);
  {
    const Handle other = open(lone());
    ASSERT_TRUE(other);
    EXPECT_EQ(canopy_resume(device.get()), CANOPY_BAD_INPUT);
  }
  EXPECT_EQ(canopy_resume(device.get()), CANOPY_OK);
  EXPECT_EQ(canopy_push_motion(device.get(), 0, 1, 0), CANOPY_OK);
  EXPECT_EQ(handlers(), handlers_before);
}

TEST_F(Interface, AFailureOfTheDeviceIsAnErrorThatResumingMends) {
  const Handle device = open(lone());
  fs::rename(file(1, ".data"), file(1, ".moved"));
  EXPECT_TRUE(eventually([&] { return push_noise(device) == CANOPY_BAD_INPUT; }));
  EXPECT_THAT(canopy_error(), HasSubstr("has been deleted or moved"));
  canopy_request request{};
  EXPECT_EQ(canopy_next_request(device.get(), -1, &request), CANOPY_BAD_INPUT);
  EXPECT_EQ(canopy_resume(device.get()), CANOPY_OK);
  EXPECT_EQ(canopy_next_request(device.get(), 0, &request), CANOPY_NOTHING);
  EXPECT_EQ(push_noise(device), CANOPY_OK);
}

TEST_F(Interface, SaysThatItIsStartingAndGoesOnWhenItsRecordingIsFull) {
  std::string messages;
  canopy_set_message_handler([](void* all, const char* text) { *static_cast<std::string*>(all) += text; },
                             &messages);
  Handle device = open(lone() + Words{"--record", dir_ / "takes", "--record-limit-gb", "0.004"});
  ASSERT_TRUE(device) << canopy_error();
  EXPECT_TRUE(eventually([&] {
    EXPECT_EQ(push_noise(device), CANOPY_OK);
    const char* status = nullptr;
    return canopy_status(device.get(), &status) == CANOPY_OK && json::parse(status)["recording"] == 0;
  }));
  const canopy_output* output = nullptr;
  ASSERT_EQ(canopy_next_output(device.get(), 0, &output), CANOPY_OK);
  EXPECT_EQ(output->status, CANOPY_STARTING);
  EXPECT_TRUE(std::isnan(output->lat_deg));
  device.reset();
  canopy_set_message_handler(nullptr, nullptr);
  EXPECT_THAT(messages, HasSubstr("has reached --record-limit-gb"));
  std::uintmax_t bytes = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator(dir_ / "takes")) bytes += entry.file_size();
  EXPECT_THAT(bytes, ::testing::AllOf(::testing::Gt(1'000'000), ::testing::Le(4'000'000)));
}

TEST_F(Interface, ADaemonSaysThatItIsStartingOnlyToReadersThatAsk) {
  ::mkfifo(file(1, ".samples").c_str(), 0600);
  const Running daemon(Words{kCanopyd, "--samples", file(1, ".samples"), "--listen", file(1, ".socket")} +
                       lone());
  os::Descriptor plain;
  ASSERT_TRUE(eventually(
      [&] { return static_cast<bool>(plain = os::connect_stream(os::Endpoint(file(1, ".socket")))); }));
  hal::Reason why = hal::Reason::kNone;
  client_.on_starting([&](DeviceId /*device*/, hal::Reason reason) { why = reason; });
  watch(1);
  EXPECT_TRUE(eventually([&] {
    client_.poll(0);
    return why == hal::Reason::kNoSamples;
  }));
  EXPECT_EQ(drain(plain), "");
  EXPECT_TRUE(outputs_[1].empty());
}

// Three daemons play recordings at the time that they were generated for. Two apps join them.
class Apps : public Daemons {
 protected:
  static constexpr int kReceiver = 4;
  static constexpr int kGuest = 5;
  static constexpr int kSeconds = 66;

  struct App {
    Handle device{nullptr, canopy_close};
    std::vector<json> lines{};
    std::jthread radio{};
  };

  // An app's samples are dated by the wall clock, so the recordings must be made for a time that is to come.
  void generate_for(double lead_s) {
    start_ = {(gnss::gps_from_unix(standalone::wall_clock_unix_s()) + lead_s).seconds, 0};
    fs::remove(dir_ / "network.key");
    generate(kReceiver, kSeconds, 40,
             fmt::format("start = {}\nranging.timestamps = false\n", gnss::utc_text(start_)), 1);
  }

  void SetUp() override {
    generate_for(0);
    // A slow machine has used up too much of them, but now knows how long they take.
    if (played_s() > kSeconds / 3.0) generate_for(played_s());
    eventually([&] { return played_s() > 0; });
    for (int id = 1; id <= kGuest; ++id) {
      for (const json& line : read_lines(file(id, ".truth.jsonl")))
        truth_[id][line["epoch"]] = {line["lat_deg"], line["lon_deg"], line["height_m"]};
    }
    testing::run_canopy({"keys", "certify", dir_ / "keys", "1-4"});
    testing::run_canopy({"keys", "certify", dir_ / "keys", "5", "--role", "guest"});
    for (int id = 1; id < kReceiver; ++id) {
      daemons_.emplace_back(playing(id) + member(id) +
                            Words{"--sensors", file(id, ".sensors.jsonl"), "--start-at",
                                  std::to_string(gnss::unix_from_gps(start_))});
    }
  }

  Words member(int id) const {
    std::string peers;
    for (int peer = 1; peer <= kReceiver; ++peer)
      peers += fmt::format("{}{}={}", peer > 1 ? "," : "", peer, own_address(4700 + peer));
    return {"--key",     dir_ / fmt::format("keys/devices/{}.key", id),
            "--members", dir_ / "keys/members",
            "--peers",   peers};
  }

  void start(int id, const Words& more) {
    App& app = apps_[id];
    app.device =
        open(member(id) + more +
             Words{"--id", std::to_string(id), "--data", file(id, ".data"), "--udp", own_address(4700 + id),
                   "--navigation", file(1, ".rnx"), "--position", "47.6,-122.34,20"});
    ASSERT_TRUE(app.device) << canopy_error();
    app.radio = std::jthread(
        [this, id, device = app.device.get()](const std::stop_token& stop) { feed(id, device, stop); });
  }

  double played_s() const { return gnss::gps_from_unix(standalone::wall_clock_unix_s()) - start_; }
  Vec3 place_of(int id) const {
    const auto& track = truth_.at(id);
    const auto next = track.lower_bound((start_ + played_s() - 0.5).seconds);
    return gnss::to_ecef(next == track.end() ? track.rbegin()->second : next->second);
  }

  void feed(int id, canopy_device* device, const std::stop_token& stop) const {
    std::ifstream samples(file(id, ".sigmf-data"), std::ios::binary);
    const std::vector<json> readings = read_lines(file(id, ".sensors.jsonl"));
    const auto present_ms = [&] { return std::max<std::int64_t>(std::llround(1000 * played_s()), 0); };
    std::int64_t ms = present_ms();
    samples.seekg(static_cast<std::streamoff>(ms * kBytesPerMs));
    auto reading =
        std::ranges::find_if(readings, [&](const json& line) { return line["at_ns"] >= ms * kNsPerMs; });
    for (std::vector<char> bytes; !stop.stop_requested();) {
      for (canopy_request request{}; canopy_next_request(device, 4, &request) == CANOPY_OK;)
        canopy_push_distance(device, &request,
                             (place_of(id) - place_of(static_cast<int>(request.peer))).norm());
      const std::int64_t until_ms = std::max(present_ms(), ms);
      bytes.resize((until_ms - std::exchange(ms, until_ms)) * kBytesPerMs);
      if (id != kGuest && samples.read(bytes.data(), std::ssize(bytes)))
        canopy_push_samples(device, bytes.data(), bytes.size());
      for (; reading != readings.end() && (*reading)["at_ns"] <= ms * kNsPerMs; ++reading) {
        if ((*reading)["kind"] != "ranging") canopy_push_reading(device, 0, reading->dump().c_str());
      }
    }
  }

  void take_outputs(int id) {
    App& app = apps_[id];
    for (const canopy_output* out = nullptr; canopy_next_output(app.device.get(), 0, &out) == CANOPY_OK;) {
      if (out->status == CANOPY_STARTING) continue;
      EXPECT_TRUE(app.lines.empty() || app.lines.back()["epoch"] == out->epoch - 1) << out->json;
      app.lines.push_back(json::parse(out->json));
      if (out->status != CANOPY_FIX || !truth_[id].contains(out->epoch)) continue;
      const gnss::Geodetic truth = truth_[id][out->epoch];
      EXPECT_LE((gnss::to_ecef({out->lat_deg, out->lon_deg, truth.height_m}) - gnss::to_ecef(truth)).norm(),
                out->sound_bound_h_m);
      // The clocks are read in the order in which a wait between them cannot make the deadline seem later.
      const double present_s = played_s();
      const double left_s = static_cast<double>(out->due_ns - os::boottime_ns()) * 1e-9;
      EXPECT_LE(present_s + left_s - static_cast<double>(out->epoch - start_.seconds), 1.25);
    }
  }
  // Until the app has given `count` more lines that hold `text`.
  bool await_lines(int id, int count, const std::string& text) {
    const auto from = std::ssize(apps_[id].lines);
    return eventually([&] {
      for (const auto& [each, app] : apps_) take_outputs(each);
      const std::vector<json>& lines = apps_[id].lines;
      return std::count_if(lines.begin() + from, lines.end(), [&](const json& line) {
               return line.dump().find(text) != std::string::npos;
             }) >= count;
    });
  }

  gnss::GpsTime start_;
  std::map<int, std::map<Epoch, gnss::Geodetic>> truth_;
  std::deque<Running> daemons_;
  std::map<int, App> apps_;
};

TEST_F(Apps, PoolWithDaemonsThroughAPauseAndTheirRecordingsPlay) {
  const std::string pooled = R"("mode":"pooled")";
  start(kReceiver,
        {"--format", "ci8", "--rate", "2048000", "--sample-delay-s", "0.1", "--record", dir_ / "takes"});
  start(kGuest, {"--guest"});
  ASSERT_TRUE(await_lines(kGuest, 2, pooled)) << json(apps_[kGuest].lines);
  ASSERT_TRUE(await_lines(kReceiver, 3, pooled)) << json(apps_[kReceiver].lines);

  for (const auto& [id, app] : apps_) ASSERT_EQ(canopy_pause(app.device.get()), CANOPY_OK);
  ASSERT_TRUE(await_lines(kReceiver, 2, R"("reason_code":"down")"));
  fs::rename(dir_ / "takes", dir_ / "first");
  for (const auto& [id, app] : apps_) ASSERT_EQ(canopy_resume(app.device.get()), CANOPY_OK);
  ASSERT_TRUE(await_lines(kReceiver, 1, pooled)) << json(apps_[kReceiver].lines);
  watch(1);
  EXPECT_TRUE(await(1, 1, [](const hal::Output& output) {
    return std::ranges::count(output.fix.grids, DeviceId{kReceiver}, &hal::GridId::device) > 0;
  }));
  apps_.clear();
  daemons_.clear();

  const testing::Outcome pool =
      testing::run_canopy({"pool", dir_ / "first", "--out", dir_ / "run", "--jobs", "1"});
  EXPECT_EQ(pool.status, 0) << pool.err;
  int fixes = 0;
  for (const json& line : read_lines(dir_ / "run/outputs/4.jsonl")) {
    if (line["status"] != "fix") continue;
    ++fixes;
    daemon::expect_within_bounds(client::parse_json(line.dump()).output, truth_[kReceiver].at(line["epoch"]));
  }
  EXPECT_GE(fixes, 2);
  const auto config = std::find_if(fs::directory_iterator(dir_ / "first"), {}, [](const fs::path& path) {
                        return path.extension() == ".toml";
                      })->path();
  const Running player({kCanopyd, "--config", config, "--solo", "--data", dir_ / "again", "--listen",
                        file(kReceiver, ".socket")});
  watch(kReceiver);
  EXPECT_TRUE(await(kReceiver, 1, is_fix)) << player.printed();
}

}  // namespace
}  // namespace canopy::daemon
