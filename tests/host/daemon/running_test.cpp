// Real daemons in real time.
#include <csignal>
#include <deque>

#include "frontend/remote_correlator.h"
#include "gnss/time.h"
#include "standalone/assistant.h"
#include "store/reader.h"
#include "support.h"
#include "support/expected_failure.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

constexpr const char* kDeviceExample = CANOPY_BIN_DIR "/device_example";

Words start_at(double from_now_s) {
  return {"--start-at", std::to_string(standalone::wall_clock_unix_s() + from_now_s)};
}

TEST_F(Daemons, StartedByHandPoolWithEachOtherButNotWithAStranger) {
  generate(4, 25);
  ASSERT_EQ(testing::run_canopy({"keygen", dir_ / "other.key"}).status, 0);
  Words shared = start_at(1) + Words{"--peers"};
  for (int id = 1; id <= 4; ++id) shared.push_back(fmt::format("{}={}", id, own_address(4700 + id)));
  std::deque<Running> daemons;
  for (int id = 1; id <= 4; ++id) {
    const Words key = id == 4 ? Words{"--key", dir_ / "other.key"} : Words{};
    daemons.emplace_back(playing(id) + key +
                         Words{"--sensors", file(id, ".sensors.jsonl"), "--audit", file(id, ".audit")} +
                         shared);
    watch(id);
  }
  for (int id = 1; id <= 3; ++id) {
    ASSERT_TRUE(await(id, 2, [](const hal::Output& output) { return output.fix.peers == 2; })) << id;
  }
  for (const auto& [id, outputs] : outputs_) {
    for (const hal::Output& output : outputs) {
      for (const hal::GridId& grid : output.fix.grids) {
        EXPECT_EQ(grid.device == 4, id == 4);
        const auto logged = store::read_log(file(static_cast<int>(grid.device), ".data")).grids;
        const auto is_named = [&](const hal::GridRecord& record) {
          return record.epoch == grid.epoch && record.part == grid.part;
        };
        EXPECT_EQ(std::ranges::count_if(logged, is_named), 1);
      }
    }
  }
  const auto pooled =
      std::ranges::find_if(outputs_[1], [](const hal::Output& output) { return output.fix.peers == 2; });
  const Words replay{"replay",         file(1, ".audit"), "1", std::to_string(pooled->epoch), "--logs",
                     file(3, ".data"), file(1, ".data")};
  EXPECT_THAT(testing::run_canopy(replay).err, HasSubstr("is not in its sender's log"));
  EXPECT_THAT(testing::run_canopy(replay + Words{file(2, ".data")}).err, StartsWith("The same fix"));
  EXPECT_THAT(status(4).value("hint", ""), HasSubstr("another key"));
  for (Running& daemon : daemons) daemon.signal(SIGTERM);
  for (Running& daemon : daemons) EXPECT_EQ(daemon.ending(), "exit code 0") << daemon.printed();
}

TEST_F(Daemons, HearEachOtherThoughEachListsTheOthersOldAddressFirst) {
  generate(2, 15);
  const Words start = start_at(1);
  std::deque<Running> daemons;
  for (const int id : {1, 2}) {
    const auto list =
        dir_.write(fmt::format("{}.list", id),
                   fmt::format(R"({{"at_ns":0,"kind":"neighbours","peers":["{0}={1}","{0}={2}"]}})", 3 - id,
                               own_address(4799), own_address(4703 - id)));
    daemons.emplace_back(playing(id) + start + Words{"--sensors", list});
  }
  for (const int id : {1, 2})
    EXPECT_TRUE(eventually([&] { return status(id).value("accepted_total", 0) >= 3; }, 20)) << id;
}

TEST_F(Daemons, AReloadLeavesAShortListOfPeersItsNarrowBound) {
  generate(1, 25, 38);
  const Running daemon(playing(1) + Words{"--peers", "2=" + own_address(4702)});
  watch(1);
  ASSERT_TRUE(await(1, 1, is_fix)) << daemon.printed();
  daemon.signal(SIGHUP);
  ASSERT_TRUE(await(1, 4, is_fix)) << daemon.printed();
  for (const hal::Output& output : outputs_[1]) {
    EXPECT_TRUE(!is_fix(output) || output.fix.bound_h_m < 1000)
        << output.epoch << ": " << output.fix.bound_h_m;
  }
}

// Device 2 cannot tell this from a neighbour that is switched off.
TEST_F(Daemons, AnIdThatANeighboursListLacksIsNamedByThatNeighbour) {
  generate(2, 25);
  const Words start = start_at(1);
  const Running first(playing(1) + start + Words{"--peers", "3=" + own_address(4703)});
  const Running second(playing(2) + start + Words{"--peers", "1=" + own_address(4701)});
  nlohmann::json said;
  ASSERT_TRUE(eventually([&] { return (said = status(1)).contains("unlisted_device"); }, 25)) << said;
  EXPECT_EQ(said["unlisted_device"], 2);
  EXPECT_THAT(said["problems"], ::testing::Contains("peer_unlisted"));
  EXPECT_TRUE(second.prints("lack this device's id"));
}

TEST_F(Daemons, StatusReachesOneInAnotherNetworkNamespace) {
  if (testing::run_program({"unshare", "-n", "true"}).status != 0)
    GTEST_SKIP() << "this user may not make a network namespace";
  generate(1, 20);
  Running daemon(playing(1) + Words{"--solo"});
  ASSERT_TRUE(eventually([&] { return !status(1).empty(); }));
  const Words ask{kCanopy, "status", file(1, ".data"), "--json"};
  EXPECT_THAT(testing::run_program(Words{"unshare", "-n"} + ask).out, HasSubstr(R"("device":"1")"));
  // Without the right to enter a namespace.
  EXPECT_THAT(testing::run_program(Words{"unshare", "-n", "setpriv", "--bounding-set=-sys_admin"} + ask).err,
              HasSubstr("in another network namespace"));
  daemon.signal(SIGKILL);
  daemon.ending();
  EXPECT_THAT(testing::run_program(Words{"unshare", "-n"} + ask).err, HasSubstr("no canopyd is running"));
}

TEST_F(Daemons, PausedOrKilledOneIsMissedAndComesBack) {
  generate(1, 40);
  const Words words = playing(1) + start_at(0) + Words{"--solo"};
  const auto is_missed = [](const hal::Output& output) { return output.status == hal::Status::kMissed; };
  std::optional<Running> daemon(words);
  watch(1);
  ASSERT_TRUE(await(1, 1, is_fix)) << daemon->printed();

  const testing::Outcome second = testing::run_program(words);
  EXPECT_EQ(second.status, 2);
  EXPECT_THAT(second.err, HasSubstr("another canopyd is using the folder"));

  daemon->signal(SIGHUP);
  ASSERT_TRUE(daemon->prints("SIGHUP"));
  ASSERT_TRUE(await(1, 1, is_fix));

  daemon->signal(SIGSTOP);
  ASSERT_TRUE(await(1, 2, is_missed));
  daemon->signal(SIGCONT);
  ASSERT_TRUE(await(1, 1, is_fix));

  daemon.reset();
  ASSERT_TRUE(await(1, 1, is_missed));
  EXPECT_THAT(testing::run_canopy({"status", file(1, ".data")}).err, HasSubstr("no canopyd is running"));
  daemon.emplace(words);
  ASSERT_TRUE(await(1, 1, is_fix)) << daemon->printed();
  const auto grids = store::read_log(file(1, ".data")).grids;
  EXPECT_EQ(std::ranges::adjacent_find(grids, std::greater_equal{}, &hal::GridRecord::epoch), grids.end());
}

TEST_F(Daemons, RecordingEndsCleanlyAndIsNotPlayedTwiceIntoOneLog) {
  generate(1, 14);
  Running daemon(playing(1) + Words{"--solo"});
  Running watcher({kCanopy, "watch", file(1, ".socket"), "--epochs", "2"});
  EXPECT_EQ(daemon.ending(), "exit code 0") << daemon.printed();
  EXPECT_EQ(watcher.ending(), "exit code 0");
  EXPECT_THAT(watcher.printed(), HasSubstr(R"({"device":"1","epoch":13933152)"));
  EXPECT_EQ(std::filesystem::status(file(1, ".data")).permissions(), std::filesystem::perms::owner_all);
  for (const auto& segment : std::filesystem::directory_iterator(file(1, ".data"))) {
    EXPECT_EQ(segment.status().permissions(), std::filesystem::perms{0600});
  }
  EXPECT_TRUE(store::read_log(file(1, ".data")).state);
  const testing::Outcome again = testing::run_program(playing(1) + Words{"--solo"});
  EXPECT_EQ(again.status, 2);
  EXPECT_THAT(again.err, HasSubstr("already holds this recording's epochs"));
}

TEST_F(Daemons, OneWithAWrongIfNamesItAndExits) {
  generate(1, 50, 40);
  Running daemon(playing(1) + Words{"--solo", "--if", "1023000"});
  EXPECT_EQ(daemon.ending(), "exit code 2");
  EXPECT_THAT(daemon.printed(), HasSubstr("check --if"));
}

TEST_F(Daemons, ExitsWhenADriverThatNeverClosedItsFrontEndHasRestarted) {
  frontend::Feeder crashed(2048, dir_ / "block");
  crashed.set_clock(os::monotonic_ns(), 0);
  Running daemon({kCanopyd, "--id", "1", "--solo", "--data", file(1, ".data"), "--listen", file(1, ".socket"),
                  "--frontend", dir_ / "block"});
  ASSERT_TRUE(eventually([&] { return !status(1).empty(); })) << daemon.printed();
  const frontend::Feeder restarted(2048, dir_ / "block");
  EXPECT_EQ(daemon.ending(), "exit code 0");
  EXPECT_THAT(daemon.printed(), HasSubstr("driver has restarted"));
}

TEST_F(Daemons, RunsBehindADriverOnlyIfItOrTheUserLimitsTheDelayOfItsSamples) {
  frontend::Feeder feeder(2048, dir_ / "block");
  feeder.set_clock(os::monotonic_ns(), 0);
  const Words words = behind_driver(1, dir_ / "block");
  hal::Assistance assistance;
  assistance.time = gnss::parse_utc("2024-03-01T08:00:00Z");
  for (const auto& [delay_s, cause] :
       {std::pair<std::optional<double>, const char*>{0.6, "sample_delay_s of 0.6"},
        {hal::Assistance().sample_delay_s, "Give --sample-delay-s"},
        {std::nullopt, "Give --sample-delay-s"}}) {
    assistance.sample_delay_s = delay_s;
    feeder.set_assistance(assistance);
    const testing::Outcome outcome = testing::run_program(words);
    EXPECT_EQ(outcome.status, 2);
    EXPECT_THAT(outcome.err, HasSubstr(cause));
  }
  const Running daemon(words + Words{"--sample-delay-s", "0.1"});
  EXPECT_TRUE(eventually([&] { return status(1).value("state", "") == "searching"; })) << daemon.printed();
}

TEST_F(Daemons, WaitsForADriverWhoseDelayIsTooLongForAWhile) {
  frontend::Feeder feeder(2048, dir_ / "block");
  feeder.set_clock(os::monotonic_ns(), 0);
  Running daemon(behind_driver(1, dir_ / "block"));
  hal::Assistance assistance;
  assistance.time = gnss::parse_utc("2024-03-01T08:00:00Z");
  for (const double delay_s : {0.1, 0.6, -1.0, 0.1}) {
    assistance.sample_delay_s = delay_s;
    feeder.set_assistance(assistance);
    std::this_thread::sleep_for(std::chrono::milliseconds(500));
    ASSERT_FALSE(daemon.has_ended()) << daemon.printed();
    ASSERT_TRUE(eventually([&] { return status(1).value("state", "") == "searching"; })) << daemon.printed();
  }
}

TEST_F(Daemons, NamesACorrelatorThatHangsAndEndsWithOneThatCloses) {
  frontend::Feeder feeder(2048, dir_ / "block");
  feeder.set_clock(os::monotonic_ns(), 0);
  auto server = std::make_unique<frontend::CorrelatorServer>();
  Running daemon(behind_driver(1, dir_ / "block") + Words{"--correlator", server->endpoint()});
  EXPECT_TRUE(daemon.prints("the front end is silent")) << daemon.printed();
  server.reset();
  EXPECT_EQ(daemon.ending(), "exit code 0");
}

TEST_F(Daemons, HasTheGeoidInMemoryBeforeItsFirstFix) {
  frontend::Feeder feeder(2048, dir_ / "block");
  feeder.set_clock(os::monotonic_ns(), 0);
  const Running daemon(behind_driver(1, dir_ / "block"));
  ASSERT_TRUE(eventually([&] { return !status(1).empty(); }));
  const os::Descriptor port = os::connect_stream(os::Endpoint(file(1, ".socket")));
  ucred process{};
  socklen_t size = sizeof process;
  ASSERT_EQ(::getsockopt(port.get(), SOL_SOCKET, SO_PEERCRED, &process, &size), 0);
  const std::string memory = testing::read_text(fmt::format("/proc/{}/smaps", process.pid));
  const std::size_t resident = memory.find("Rss:", memory.find("egm96_15.gtx"));
  ASSERT_NE(resident, std::string::npos);
  EXPECT_GE(std::stoi(memory.substr(resident + 4)), 4056);  // KiB
}

TEST_F(Daemons, EmbeddingExampleGetsTheTruePlace) {
  generate(1, 16, 35);
  const testing::Outcome outcome =
      testing::run_program({kDeviceExample, file(1, ".sigmf-data"), file(1, ".rnx"), "2024-03-01T08:00:00Z",
                            "47.6", "-122.34", file(1, ".data")});
  EXPECT_EQ(outcome.status, 0) << outcome.err;
  EXPECT_THAT(outcome.out, ::testing::ContainsRegex("47\\.(599|600)[0-9]+ -122\\.3(39|40)[0-9]+, within"));
}

// The reports of this class in what gpspipe has printed that hold `member`.
std::vector<nlohmann::json> reports(const std::string& printed, const std::string& kind,
                                    const std::string& member) {
  std::vector<nlohmann::json> found;
  std::istringstream lines(printed);
  for (std::string line; std::getline(lines, line) && !lines.eof();) {
    const auto report = nlohmann::json::parse(line, nullptr, false);
    if (report.contains(member) && report.value("class", "") == kind) found.push_back(report);
  }
  return found;
}

nlohmann::json last_report(const std::string& printed, const std::string& kind, const std::string& member) {
  const std::vector<nlohmann::json> found = reports(printed, kind, member);
  return found.empty() ? nlohmann::json::object() : found.back();
}

bool shows_sky(const nlohmann::json& shown, const hal::Fix& fix) {
  constexpr std::array kGnssIds = {0, 2, 3};
  constexpr int kLastReadAsItsSystem = 32;  // gpsd 3.22 takes higher numbers for SBAS, whatever their talker
  return shown.size() == fix.satellites.size() &&
         std::ranges::equal(shown, fix.satellites, [&](const auto& seen, const auto& reading) {
           const bool same_id = seen.value("gnssid", -1) == kGnssIds[gnss::index_of(reading.system)] &&
                                seen.value("svid", 0) == reading.prn;
           return (same_id || reading.prn > kLastReadAsItsSystem) &&
                  std::abs(seen.value("ss", 0.0) - reading.cn0_dbhz) < 0.6;
         });
}

TEST_F(Daemons, StartsWithoutGpsFromTheDefaultLimits) {
  if (testing::kInstrumented)
    GTEST_SKIP() << "under the sanitizers, so wide a search falls behind samples that play in real time";
  generate(1, 30, 44);
  const Running daemon(playing(1) + Words{"--solo", "--systems", "E,C", "--galileo-codes",
                                          file(1, ".galileo.txt"), "--position", "47.61,-122.36,20",
                                          "--position-limit-m", "3000", "--time-limit-s", "0.2",
                                          "--frequency-limit-ppm", "2"});
  watch(1);
  ASSERT_TRUE(await(1, 2, is_fix)) << daemon.printed();
  EXPECT_EQ(std::ranges::count(outputs_[1].back().fix.satellites, gnss::System::kGps,
                               &hal::SatelliteReading::system),
            0);
}

TEST_F(Daemons, GpsdShowsTheFixItsBoundsAndAMissedEpochAndOutlastsARestart) {
  generate(1, 60);
  const std::string source = "udp://" + own_address(10110);
  const Words unlisted = playing(1) + Words{"--solo",
                                            "--nmea",
                                            source,
                                            "--galileo-codes",
                                            file(1, ".galileo.txt"),
                                            "--start-at",
                                            std::to_string(standalone::wall_clock_unix_s())};
  const Words command = unlisted + Words{"--peers", "1=127.0.0.1:4710"};
  Running daemon(unlisted);
  watch(1);
  ASSERT_TRUE(await(1, 1, is_fix)) << daemon.printed();
  const std::string port = std::to_string(os::bound_address(os::listen_stream(os::Endpoint("0"))).port);
  const Running gpsd({"/usr/sbin/gpsd", "-N", "-n", "-b", "-S", port, source});
  ASSERT_TRUE(eventually([&] {
    return testing::run_program({"gpspipe", "-w", "-n", "1", "127.0.0.1:" + port}).status == 0;
  })) << gpsd.printed();
  const Running gpspipe({"/usr/bin/gpspipe", "-w", "127.0.0.1:" + port});
  ASSERT_TRUE(await(1, 5, is_fix));
  const std::string printed = gpspipe.printed();
  ASSERT_TRUE(await(1, 1, is_fix));

  const nlohmann::json place = last_report(printed, "TPV", "altHAE");
  ASSERT_EQ(place.value("mode", 0), 3) << printed;
  const auto fix_of = [&](const nlohmann::json& report) {
    return outputs_[1].at(gnss::parse_utc(report["time"]).seconds - 1 - outputs_[1].front().epoch).fix;
  };
  const hal::Fix fix = fix_of(place);
  EXPECT_NEAR(place["lat"], fix.position.lat_deg, 2e-7);
  EXPECT_NEAR(place["lon"], fix.position.lon_deg, 2e-7);
  EXPECT_NEAR(place["altHAE"], fix.position.height_m, 0.01);
  EXPECT_NEAR(place["altMSL"], client::sea_level_height_m(fix.position).value_or(0), 0.06);
  EXPECT_NEAR(place["epx"], fix.bound_h_m, 0.11) << printed;
  // gpsd reports the sky again after each system, so one of its reports must hold all of this fix's
  // satellites.
  EXPECT_TRUE(std::ranges::any_of(reports(printed, "SKY", "satellites"), [&](const nlohmann::json& sky) {
    return shows_sky(sky["satellites"], fix);
  })) << printed;
  for (const gnss::System system : gnss::kSystems) {
    EXPECT_GT(std::ranges::count(fix.satellites, system, &hal::SatelliteReading::system), 0);
  }
  EXPECT_GT(last_report(printed, "GST", "lat").at("lat"), 0);

  // While the daemon is still paused, gpsd must drop the position.
  daemon.signal(SIGSTOP);
  ASSERT_TRUE(await(1, 3, std::not_fn(is_fix)));
  EXPECT_TRUE(
      eventually([&] { return last_report(gpspipe.printed(), "TPV", "mode").value("mode", 0) == 1; }));
  daemon.signal(SIGCONT);
  ASSERT_TRUE(await(1, 3, is_fix));

  const std::vector<nlohmann::json> places = reports(gpspipe.printed(), "TPV", "altHAE");
  ASSERT_TRUE(await(1, 1, is_fix));
  for (const nlohmann::json& report : places) {
    if (!report.contains("time")) continue;  // gpsd has yet to read a date
    const double bound_m = fix_of(report).bound_h_m;
    EXPECT_GE(report.value("eph", 0.0), bound_m - 0.01) << report;
    EXPECT_GE(report.value("epx", bound_m), bound_m - 0.01) << report;
  }
  daemon.signal(SIGKILL);
  EXPECT_TRUE(
      eventually([&] { return last_report(gpspipe.printed(), "TPV", "mode").value("mode", 0) == 1; }));
  daemon.ending();
  Running restarted(command);
  const auto mode = [&] { return last_report(gpspipe.printed(), "TPV", "mode").value("mode", 0); };
  EXPECT_TRUE(eventually([&] { return mode() == 3; })) << restarted.printed();

  // Without the list it may have been spoofed in a crowd while it was down, and NMEA cannot state that bound.
  ASSERT_TRUE(await(1, 1, is_fix));
  restarted.signal(SIGKILL);
  EXPECT_TRUE(eventually([&] { return mode() == 1; }));
  restarted.ending();
  ASSERT_TRUE(await(1, 5, std::not_fn(is_fix)));
  const Running in_any_crowd(unlisted);
  ASSERT_TRUE(await(1, 4, is_fix)) << in_any_crowd.printed();
  testing::expect_failure("mode()", [&] { EXPECT_EQ(mode(), 3); });
}

TEST_F(Daemons, OneWhoseFolderIsDeletedSaysSoAndExits) {
  generate(1, 20);
  Running daemon(playing(1) + Words{"--solo"});
  ASSERT_TRUE(eventually([&] { return !status(1).empty(); })) << daemon.printed();
  // It may make a segment between the removal of the last and that of the folder.
  ASSERT_TRUE(eventually([&] { return testing::run_program({"rm", "-r", file(1, ".data")}).status == 0; }));
  std::filesystem::create_directory(file(1, ".data"));
  EXPECT_EQ(daemon.ending(), "exit code 2");
  EXPECT_THAT(daemon.printed(), HasSubstr("has been deleted"));
}

}  // namespace
}  // namespace canopy::daemon
