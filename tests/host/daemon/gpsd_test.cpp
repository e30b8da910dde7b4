// gpsd on what the NMEA port sends. $GPSD may name another release than the system's.
#include <regex>

#include "client/json.h"
#include "daemon/ports/nmea_port.h"
#include "formats/nmea.h"
#include "gnss/time.h"
#include "support.h"
#include "support/expected_failure.h"
#include "support/outputs.h"

namespace canopy::daemon {
namespace {

using testing::kSomeEpoch;

class Gpsd : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(eventually([&] {
      return testing::run_program({"gpspipe", "-w", "-n", "1", "127.0.0.1:" + port_}).status == 0;
    }));
    gpspipe_ = std::make_unique<Running>(Words{"/usr/bin/gpspipe", "-w", "-r", "-P", "127.0.0.1:" + port_});
    ASSERT_TRUE(gpspipe_->prints("WATCH"));
  }
  bool send(const hal::Output& output) {
    std::string text;
    formats::append_nmea(text, output);
    return send(text);
  }
  // As a new port begins.
  bool send_undated() {
    std::string text;
    formats::append_undated_nmea(text, undated_++);
    return send(text);
  }
  bool send(const std::string& text) {
    nmea_.send(text);
    return gpspipe_->prints(text.substr(text.rfind('$'), std::string_view("$GPGBS,080000").size()));
  }
  // Three fixes, of which the last is due in `last_ms`.
  void send_fixes_by(NmeaPort& port, std::int64_t last_ms, hal::Output fix = testing::some_fix(kSomeEpoch)) {
    for (Epoch k = 0; k < 3; ++k, ++fix.epoch) {
      const std::int64_t due_ns = os::boottime_ns() + (k < 2 ? 100'000 : last_ms) * kNsPerMs;
      std::string line;
      client::append_json(line, fix, {}, due_ns - os::suspended_ns(), due_ns);
      port.forward(line);
    }
    ASSERT_TRUE(gpspipe_->prints("$GPGBS,080002"));
  }
  bool has_position() const { return poll().find("\"lat\":47.") != std::string::npos; }
  std::vector<nlohmann::json> reports(std::string_view kind) const {
    std::vector<nlohmann::json> found;
    std::istringstream lines(gpspipe_->printed());
    for (std::string line; std::getline(lines, line);) {
      const auto report = nlohmann::json::parse(line, nullptr, false);
      if (report.is_object() && report["class"] == kind) found.push_back(report);
    }
    return found;
  }
  // What it tells a client that asks for the present fix.
  std::string poll() const {
    const os::Descriptor client = os::connect_stream(os::Endpoint(port_));
    constexpr std::string_view kRequest = "?WATCH={\"enable\":true};?POLL;\n";
    eventually([&] { return ::send(client.get(), kRequest.data(), kRequest.size(), MSG_NOSIGNAL) > 0; });
    std::string answer;
    eventually([&] { return (answer += drain(client)).find("\"sky\"") != std::string::npos; });
    return answer;
  }

  const char* other_ = std::getenv("GPSD");
  const std::string port_ = std::to_string(os::bound_address(os::listen_stream(os::Endpoint("0"))).port);
  const Running gpsd_{{other_ != nullptr ? other_ : "/usr/sbin/gpsd", "-N", "-n", "-b", "-S", port_,
                       "udp://" + own_address(10110)}};
  std::unique_ptr<Running> gpspipe_;
  Broadcaster nmea_{os::parse_udp_address(own_address(10110))};
  Epoch undated_ = 0;
};

// The config file names a navigation file that is gone, so no restart could speak.
TEST_F(Gpsd, ForgetsTheFixOfAKilledServiceByTheUnitsLastCommand) {
  for (Epoch k = 0; k < 3; ++k) ASSERT_TRUE(send(testing::some_fix(kSomeEpoch + k)));
  ASSERT_THAT(poll(), ::testing::HasSubstr("\"lat\":47."));

  const testing::Scratch dir;
  const std::string config =
      dir.write("canopyd.toml",
                fmt::format("id = 1\nnavigation = 'gone.rnx'\nnmea = 'udp://{}'\n", own_address(10110)));
  const std::string unit = testing::read_text(CANOPY_SOURCE_DIR "/packaging/canopyd.service");
  std::smatch line;
  ASSERT_TRUE(std::regex_search(unit, line, std::regex("\nExecStopPost=-/usr/bin/canopyd (.*)")));
  Words command{CANOPY_BIN_DIR "/canopyd"};
  std::istringstream words(line[1]);
  for (std::string word; words >> word;) command.push_back(word.ends_with(".toml") ? config : word);
  ASSERT_EQ(testing::run_program(command).status, 0);
  EXPECT_TRUE(eventually([&] { return poll().find("\"mode\":1") != std::string::npos; }));
  EXPECT_THAT(poll(), ::testing::Not(::testing::HasSubstr("\"lat\":47.")));
}

// Nothing is forwarded after the third fix, so the daemon is as good as stopped too.
TEST_F(Gpsd, ForgetsTheFixOfAStoppedServiceWithoutASupervisor) {
  NmeaPort port("udp://" + own_address(10110));
  send_fixes_by(port, 1500);
  ::kill(port.process(), SIGSTOP);
  ASSERT_TRUE(gpspipe_->prints("\"lat\":47."));
  EXPECT_TRUE(eventually([&] { return !has_position(); }));
}

// Nor does the daemon stand in, so it is as good as killed too.
TEST_F(Gpsd, ForgetsTheFixOnceTheDaemonAndItsPortAreKilled) {
  NmeaPort port("udp://" + own_address(10110));
  send_fixes_by(port, 100'000);
  ASSERT_TRUE(has_position());
  ::kill(port.process(), SIGKILL);
  EXPECT_TRUE(eventually([&] { return !has_position(); }, 5));
}

// gpsd never ages the fix of a source of datagrams, and no process is left that could speak.
TEST_F(Gpsd, OpenForgetsTheFixOfAKilledServiceWithoutASupervisor) {
  NmeaPort port("udp://" + own_address(10110));
  send_fixes_by(port, 100'000);
  ::killpg(port.process(), SIGKILL);
  ASSERT_TRUE(has_position());
  std::this_thread::sleep_for(std::chrono::seconds(5));
  testing::expect_failure("\"lat\\\":47.",
                          [&] { EXPECT_THAT(poll(), ::testing::Not(::testing::HasSubstr("\"lat\":47."))); });
}

// The twin of the test above. A sound service whose datagrams are lost gives gpsd the same input as one that
// was killed: a fix, and then nothing. Even the closing of its socket tells a reader of datagrams nothing.
TEST_F(Gpsd, KeepsTheFixOfAnySourceUntilADatagramTakesItBack) {
  for (Epoch k = 0; k < 3; ++k) ASSERT_TRUE(send(testing::some_fix(kSomeEpoch + k)));
  nmea_ = Broadcaster(os::parse_udp_address(own_address(10110)));
  std::this_thread::sleep_for(std::chrono::seconds(5));
  EXPECT_TRUE(has_position());
  ASSERT_TRUE(send_undated());
  EXPECT_TRUE(eventually([&] { return !has_position(); }));
}

// Most readers never ask. They keep the last report that they were sent.
TEST_F(Gpsd, TellsAWatchingReaderThatTheFixIsTakenBack) {
  for (Epoch k = 0; k < 3; ++k) ASSERT_TRUE(send(testing::some_fix(kSomeEpoch + k)));
  ASSERT_TRUE(gpspipe_->prints("\"lat\":47."));
  ASSERT_TRUE(send_undated());
  EXPECT_TRUE(eventually([&] { return reports("TPV").back()["mode"] == 1; }));
  EXPECT_FALSE(reports("TPV").back().contains("time"));
}

TEST_F(Gpsd, StatesOnlyTrueTimesAcrossRestartsAndGapsOfDays) {
  constexpr Epoch kHour = 3600;
  std::vector<std::int64_t> sent_s;
  // From 08:00 on the first day: at once, over midnight, at a later hour of a later day, at an earlier one.
  for (const Epoch start : {Epoch{0}, Epoch{10}, 16 * kHour - 2, 60 * kHour, 97 * kHour}) {
    for (int second = 0; second < 2; ++second) ASSERT_TRUE(send_undated());
    for (Epoch epoch = kSomeEpoch + start; epoch < kSomeEpoch + start + 4; ++epoch) {
      ASSERT_TRUE(send(epoch % 2 == 0 ? testing::some_fix(epoch) : testing::no_fix(epoch)));
      sent_s.push_back(epoch + 1);
    }
  }
  ASSERT_TRUE(send_undated());
  for (const nlohmann::json& report : reports("TPV")) {
    if (!report.contains("time")) continue;
    EXPECT_THAT(sent_s, ::testing::Contains(gnss::parse_utc(report["time"]).seconds)) << report;
  }
  std::vector<std::int64_t> for_ntp_s;
  for (const nlohmann::json& report : reports("TOFF"))
    for_ntp_s.push_back(gnss::gps_from_unix(report["real_sec"]).seconds);
  EXPECT_THAT(for_ntp_s, ::testing::IsSubsetOf(sent_s));
  // gpsd gives NTP nothing until it has had a few fixes.
  EXPECT_THAT(for_ntp_s, ::testing::IsSupersetOf(std::span(sent_s).last(8)));
}

using Retracting = Daemons;

TEST_F(Retracting, AsksForNothingButTheDataFolder) {
  const auto outcome = testing::run_program({CANOPY_BIN_DIR "/canopyd", "--retract", "--data", dir_.path()});
  EXPECT_EQ(outcome.status, 0);
  EXPECT_EQ(outcome.err, "");
}

TEST_F(Retracting, ReachesTheReaderOfTheKilledDaemonWhateverHasBecomeOfItsConfig) {
  generate(1, 0.1);
  const os::Descriptor reader = os::bind_udp(os::parse_udp_address("0"));
  const std::string config = testing::read_text(dir_ / "canopyd.toml");
  dir_.write("canopyd.toml",
             fmt::format("{}nmea = 'udp://{}'\n", config, os::to_text(os::bound_address(reader))));
  ASSERT_EQ(testing::run_program(playing(1)).status, 0);
  for (const char* edit :
       {"", "nmea = ", "colour = 'red'", "readers = 'no such group'", "nmea = 'udp://x'", "gone"}) {
    dir_.write("canopyd.toml", config + edit);
    if (edit == std::string_view("gone")) std::filesystem::remove(dir_ / "canopyd.toml");
    drain(reader);
    testing::run_program(playing(1) + Words{"--retract"});
    ASSERT_TRUE(eventually([&] { return drain(reader).find(",V,") != std::string::npos; })) << edit;
  }
}

// As outside a crowd, after a tunnel.
hal::Output fix_of_a_lone_rider() {
  hal::Output output = testing::some_fix(kSomeEpoch);
  output.fix.bound_h_m = output.fix.bound_v_m = 13'200;
  output.fix.sound_bound_h_m = 42;
  output.fix.sound_bound_v_m = 90;
  return output;
}

TEST_F(Gpsd, HasNoPositionOfALoneRiderByDefault) {
  NmeaPort port("udp://" + own_address(10110));
  send_fixes_by(port, 100'000, fix_of_a_lone_rider());
  EXPECT_FALSE(has_position());
}

TEST_F(Gpsd, ShowsALoneRiderWithTheSoundBoundsIfAsked) {
  NmeaPort port("udp://" + own_address(10110), {}, formats::StatedBound::kSound);
  send_fixes_by(port, 100'000, fix_of_a_lone_rider());
  EXPECT_TRUE(has_position());
  ASSERT_TRUE(gpspipe_->prints(R"("epv":90.0)")) << gpspipe_->printed();
  const nlohmann::json report = reports("TPV").back();
  EXPECT_EQ(report.value("epx", 0.0), 42) << report;
  EXPECT_NEAR(report.value("eph", 0.0), 43, 1) << report;
}

TEST_F(Gpsd, ReportsNoErrorUnderItsBoundAcrossRestartsAndWideBounds) {
  // Horizontal and vertical. Five pairs are too wide for NMEA.
  const std::vector<std::pair<double, double>> bounds_m{
      {40, 40},   {1100, 1100}, {40, 40},   {1800, 1800}, {11'179, 11'179}, {900, 900},  {40, 40}, {800, 800},
      {1700, 40}, {40, 1700},   {1720, 40}, {30, 60},     {40, 2100},       {1650, 600}, {5, 900}, {900, 5}};
  for (std::size_t k = 0; k < bounds_m.size(); ++k) {
    for (int second = 0; second < 2 && k % 5 == 0; ++second) ASSERT_TRUE(send_undated());
    hal::Output output = testing::some_fix(kSomeEpoch + static_cast<Epoch>(k));
    std::tie(output.fix.bound_h_m, output.fix.bound_v_m) = bounds_m[k];
    ASSERT_TRUE(send(output));
  }
  ASSERT_TRUE(send(testing::no_fix(kSomeEpoch + std::ssize(bounds_m))));

  int positions = 0;
  for (const nlohmann::json& report : reports("TPV")) {
    if (!report.contains("lat")) continue;
    ++positions;
    const auto [across_m, up_m] = bounds_m.at(gnss::parse_utc(report.at("time")).seconds - 1 - kSomeEpoch);
    for (const char* error : {"eph", "epx", "epy"})
      EXPECT_GE(report.value(error, 0.0), across_m - 0.01) << report;
    EXPECT_GE(report.value("epv", 0.0), up_m - 0.01) << report;
    EXPECT_GE(report.value("sep", 0.0), std::hypot(across_m, up_m) - 0.01) << report;
  }
  EXPECT_EQ(positions, 11);
}

}  // namespace
}  // namespace canopy::daemon
