// A real daemon on a pipe of live samples. Every fix that a test reads is held against its bounds.
#include <sys/stat.h>

#include <csignal>

#include "client/json.h"
#include "diskshim/monitor.h"
#include "gnss/time.h"
#include "standalone/assistant.h"
#include "store/reader.h"
#include "support.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;

// A radio's driver: writes the recording into the pipe as it would be sampled, from `start_ns`. It passes
// over what was sampled before the pipe was open, and loses `lose_ms` whenever that is set.
void drive(const std::string& recording, const std::string& pipe, std::int64_t start_ns,
           std::int64_t buffer_ms, std::atomic<int>& lose_ms, const std::stop_token& stop) {
  constexpr std::int64_t kBytesPerMs = 4096;
  std::signal(SIGPIPE, SIG_IGN);
  std::ifstream in(recording, std::ios::binary);
  std::ofstream out(pipe, std::ios::binary);
  std::vector<char> buffer(buffer_ms * kBytesPerMs);
  std::int64_t ms = std::max<std::int64_t>(os::monotonic_ns() - start_ns, 0) / kNsPerMs;
  while (!stop.stop_requested() && in.seekg(ms * kBytesPerMs).read(buffer.data(), std::ssize(buffer))) {
    ms += buffer_ms;
    std::this_thread::sleep_for(std::chrono::nanoseconds(start_ns + ms * kNsPerMs - os::monotonic_ns()));
    out.write(buffer.data(), std::ssize(buffer)).flush();
    ms += lose_ms.exchange(0);
  }
}

class LiveDaemon : public Daemons {
 protected:
  // Its wall clock is set back to the scenario's day.
  Running start(double seconds, const Words& more = {}) {
    generate(1, seconds, cn0_dbhz_);
    ::mkfifo(pipe_.c_str(), 0600);
    start_ns_ = os::monotonic_ns() + kNsPerSecond;
    step_wall_clock(gnss::unix_from_gps(gnss::parse_utc("2024-03-01T07:59:59Z")) -
                    standalone::wall_clock_unix_s());
    return start_again(more);
  }
  Running start_again(const Words& more = {}) const {
    return Running(
        bare(1) + more +
            Words{"--solo", "--samples", pipe_, "--format", "ci8", "--rate", "2048000", "--position",
                  "47.6,-122.34,20", "--sample-delay-s", delay_s_, "--metrics", own_address(9471)},
        shim_.environment());
  }
  void step_wall_clock(double seconds) { shim_.set_clock_step_s(wall_offset_s_ += seconds); }
  bool shows_problem(const char* code) const {
    return eventually([&] {
      return status(1).value("problems", nlohmann::json::array()).dump().find(code) != std::string::npos;
    });
  }
  std::jthread start_driver(std::int64_t late_ms = 0) {
    return std::jthread([this, late_ms](const std::stop_token& stop) {
      drive(file(1, ".sigmf-data"), pipe_, start_ns_ + late_ms * kNsPerMs, buffer_ms_, lose_ms_, stop);
    });
  }
  // The lines that the daemon itself sends, until `count` of them are `wanted`. The client library would hide
  // a repeated epoch, and the stated deadline.
  std::vector<client::Line> read_lines(const Running& daemon, int count, bool (*wanted)(const hal::Output&)) {
    os::Descriptor socket;
    eventually(
        [&] { return static_cast<bool>(socket = os::connect_stream(os::Endpoint(file(1, ".socket")))); });
    std::vector<client::Line> lines;
    std::string text;
    EXPECT_TRUE(eventually([&] {
      for (char next = 0; ::recv(socket.get(), &next, 1, 0) == 1;) {
        text += next;
        if (next != '\n') continue;
        const hal::Output& output = lines.emplace_back(client::parse_json(std::exchange(text, ""))).output;
        if (is_fix(output)) expect_within_bounds(output);
        if (wanted(output)) --count;
      }
      return count <= 0;
    })) << daemon.printed();
    return lines;
  }

  std::string pipe_ = dir_ / "samples";
  std::string delay_s_ = "0.02";
  int cn0_dbhz_ = 28;
  std::int64_t start_ns_ = 0;
  std::int64_t buffer_ms_ = 8;
  std::atomic<int> lose_ms_ = 0;
  double wall_offset_s_ = 0;
  diskshim::Monitor shim_;
};

TEST_F(LiveDaemon, FixesFromAPipeAndSaysWhenItsDiskIsFull) {
  Running daemon = start(40);
  {
    const std::jthread driver = start_driver();
    watch(1);
    ASSERT_TRUE(await(1, 2, is_fix)) << daemon.printed();
    shim_.set_full(true);
    ASSERT_TRUE(eventually([&] { return status(1).value("log_failing", 0) == 1; }));
    EXPECT_THAT(status(1).value("hint", ""), HasSubstr("log cannot be written"));
    shim_.set_full(false);
    ASSERT_TRUE(await(1, 2, is_fix)) << daemon.printed();
  }
  EXPECT_EQ(daemon.ending(), "exit code 2");
  EXPECT_THAT(daemon.printed(), HasSubstr("ended after"));
}

TEST_F(LiveDaemon, NamesADiskWhoseSyncsHang) {
  const Running daemon = start(20);
  const std::jthread driver = start_driver();
  shim_.set_sync_ms(1e6);
  EXPECT_TRUE(shows_problem("log_failing")) << daemon.printed();
}

TEST_F(LiveDaemon, TakesALimitOnTheSizeOfFilesForAFullDisk) {
  const Running daemon = start(40);
  const std::jthread driver = start_driver();
  watch(1);
  ASSERT_TRUE(await(1, 1, is_fix)) << daemon.printed();
  ASSERT_TRUE(daemon.limit_file_size(0));
  ASSERT_TRUE(shows_problem("log_failing"));
  ASSERT_TRUE(daemon.limit_file_size(RLIM_INFINITY));
  EXPECT_TRUE(await(1, 2, is_fix));
}

TEST_F(LiveDaemon, NamesALimitOnTheSizeOfFilesThatIsTooLowForItsSharedMemory) {
  generate(1, 1);
  Running daemon(Words{"/bin/sh", "-c", R"(ulimit -f 1024 && exec "$@")", "sh"} + playing(1));
  EXPECT_EQ(daemon.ending(), "exit code 2");
  EXPECT_THAT(daemon.printed(), HasSubstr("ulimit -f"));
}

// As `rtl_sdr` gives them. Buffers and seconds beat with a period of 8 s.
TEST_F(LiveDaemon, FixesInEveryEpochFromBuffersOf64MsAtTheDefaultTimeLimit) {
  buffer_ms_ = 64;
  cn0_dbhz_ = 35;
  delay_s_ = "0.2";
  const Running daemon = start(50, {"--time-limit-s", "0.2"});
  const std::jthread driver = start_driver();
  read_lines(daemon, 1, is_fix);
  // That delay leaves under 50 ms for the work. Buffers.Of64MsCostNoFix counts on a fake clock.
  if (testing::kInstrumented) return;
  // A busy machine may still cost some.
  EXPECT_LE(read_lines(daemon, 8, is_fix).size(), 12U);
}

TEST_F(LiveDaemon, SaysThatItsFrontEndIsSilentAndStillStops) {
  Running daemon = start(0.1);
  ASSERT_TRUE(daemon.prints("the front end is silent")) << daemon.printed();
  const testing::Outcome shown = testing::run_canopy({"status", file(1, ".data")});
  EXPECT_EQ(shown.status, 1);
  EXPECT_THAT(shown.out, HasSubstr("no samples are arriving"));
  const std::string metrics =
      testing::run_program({"python3", "-c",
                            "import http.client, sys; c = http.client.HTTPConnection(sys.argv[1]);"
                            "c.request('GET', '/metrics'); print(c.getresponse().read().decode())",
                            own_address(9471)})
          .out;
  EXPECT_THAT(metrics, HasSubstr("reason=\"the front end is silent"));
  EXPECT_THAT(metrics, HasSubstr("\ncanopy_has_fix 0\n"));
  daemon.signal(SIGINT);
  EXPECT_EQ(daemon.ending(), "exit code 0");
}

TEST_F(LiveDaemon, KeepsFixingAfterItsWallClockStepsAndNamesTheCause) {
  Running daemon = start(50);
  const std::jthread driver = start_driver();
  watch(1);
  ASSERT_TRUE(await(1, 2, is_fix)) << daemon.printed();
  step_wall_clock(-1);
  ASSERT_TRUE(await(1, 5, is_fix)) << daemon.printed();
  EXPECT_TRUE(shows_problem("time_wrong")) << daemon.printed();
}

TEST_F(LiveDaemon, NamesAWallClockThatIsAnHourWrong) {
  cn0_dbhz_ = 40;
  const Running daemon = start(30);
  step_wall_clock(3600);
  const std::jthread driver = start_driver();
  ASSERT_TRUE(shows_problem("time_wrong")) << daemon.printed();
  EXPECT_NEAR(status(1).value("time_error_seconds", 0.0), 3600, 90);
}

TEST_F(LiveDaemon, StartsWithNmeaByUdpThoughNoSyncEverEnds) {
  shim_.set_sync_ms(1e6);
  const Running daemon = start(0.1, {"--nmea", "udp://" + own_address(10110)});
  EXPECT_TRUE(daemon.prints("the front end is silent")) << daemon.printed();
}

TEST_F(LiveDaemon, GivesNoFixFromSamplesThatWaitedThroughItsRestart) {
  cn0_dbhz_ = 38;
  Running first = start(70);
  {
    const std::jthread driver = start_driver();
    read_lines(first, 3, is_fix);
    first.signal(SIGKILL);
    first.ending();
  }
  const Running second = start_again();
  const std::jthread driver = start_driver(2000);
  const auto is_late_or_fix = [](const hal::Output& output) {
    return is_fix(output) || output.reason_code == hal::Reason::kSamplesLate;
  };
  for (const client::Line& line : read_lines(second, 4, is_late_or_fix)) EXPECT_FALSE(is_fix(line.output));
}

class LosingSamples : public LiveDaemon, public ::testing::WithParamInterface<int> {};

TEST_P(LosingSamples, IsNamedAndFixesReturn) {
  Running daemon = start(70);
  const std::jthread driver = start_driver();
  watch(1);
  ASSERT_TRUE(await(1, 2, is_fix)) << daemon.printed();
  lose_ms_ = GetParam();
  EXPECT_TRUE(eventually([&] {
    client_.poll(0);
    return daemon.printed().find("samples are being lost") != std::string::npos;
  })) << daemon.printed();
  ASSERT_TRUE(await(1, 3, is_fix)) << daemon.printed();
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, LosingSamples, ::testing::Values(4, 200));

// The parameter is how many milliseconds the samples lag the antenna.
class LateSamples : public LiveDaemon, public ::testing::WithParamInterface<int> {};

TEST_P(LateSamples, GiveFixesByTheTrueDeadline) {
  delay_s_ = std::to_string((GetParam() + 10) * 1e-3);
  const Running daemon = start(50, {"--time-limit-s", "0.2"});  // the default
  step_wall_clock(-0.3);                                        // which would hide the delay
  const std::jthread driver = start_driver(GetParam());
  const Epoch first = gnss::parse_utc("2024-03-01T08:00:00Z").seconds;
  for (const client::Line& line : read_lines(daemon, 3, is_fix)) {
    const std::int64_t true_ns = start_ns_ + (line.output.epoch - first) * kNsPerSecond + 1250 * kNsPerMs;
    if (line.output.status == hal::Status::kMissed) continue;
    EXPECT_LE(line.due_monotonic_ns.value_or(true_ns + 1), true_ns);
  }
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, LateSamples, ::testing::Values(30, 100));

// The parameter says whether the disk is kept.
class Restarting : public LiveDaemon, public ::testing::WithParamInterface<bool> {
 protected:
  // The epochs that one start of the daemon answers itself, up to its second fix.
  std::vector<Epoch> answered(Running& daemon) {
    const std::jthread driver = start_driver();
    std::vector<Epoch> epochs;
    for (const client::Line& line : read_lines(daemon, 2, is_fix)) epochs.push_back(line.output.epoch);
    daemon.signal(SIGKILL);
    daemon.ending();
    return epochs;
  }
};

TEST_P(Restarting, WithTheWallClockBackAnswersAndLogsNoEpochTwice) {
  Running first = start(70);
  const std::vector<Epoch> before = answered(first);
  const std::vector<hal::GridRecord> logged = store::read_log(file(1, ".data")).grids;
  ASSERT_FALSE(before.empty() || logged.empty());
  if (!GetParam()) std::filesystem::remove_all(file(1, ".data"));

  step_wall_clock(-10);
  Running second = start_again();
  EXPECT_THAT(answered(second), ::testing::Each(::testing::Gt(before.back())));
  const std::vector<hal::GridRecord> grids = store::read_log(file(1, ".data")).grids;
  ASSERT_GT(grids.size(), GetParam() ? logged.size() : 0);
  for (const hal::GridRecord& grid : std::span(grids).subspan(GetParam() ? logged.size() : 0)) {
    EXPECT_GT(grid.epoch, logged.back().epoch);
  }
}

INSTANTIATE_TEST_SUITE_P(DiskKept, Restarting, ::testing::Bool());

}  // namespace
}  // namespace canopy::daemon
