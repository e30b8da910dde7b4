#include "standalone/assistant.h"

#include <gmock/gmock.h>

#include "capture/rinex_writer.h"
#include "frontend/receiver.h"
#include "gnss/rinex.h"
#include "standalone/front_end.h"
#include "support/refusal.h"
#include "support/scratch.h"
#include "world/world.h"

namespace canopy::standalone {
namespace {

using ::testing::HasSubstr;
using testing::refusal;

std::string navigation_at(const std::string& utc) {
  const world::World world(world::parse_scenario("start = " + utc + "\n[[venue]]\nname = 'hall'\n"));
  return capture::to_rinex(*world.broadcast_navigation());
}

TEST(LiveStart, ADriversEarlierNeighboursReplaceTheGivenPeers) {
  const testing::Scratch dir;
  Settings settings;
  settings.samples.data = dir.write("samples", std::string(200'000, '\1'));
  settings.samples.format.rate_hz = 2'048'000;
  settings.navigation = dir.write(
      "nav.rnx", navigation_at(gnss::utc_text(gnss::gps_from_unix(std::floor(wall_clock_unix_s())))));
  settings.peers = {parse_neighbour("6=127.0.0.1:7006")};
  const auto neighbours = [&](const std::string& lines) {
    settings.sensors = dir.write("sensors", lines);
    const FrontEnd front_end(settings, [](const std::string&) {});
    return frontend::Receiver(front_end.path(), [] { return LocalNs{0}; }).poll().neighbours;
  };
  EXPECT_EQ(neighbours(""), std::vector<DeviceId>{6});
  EXPECT_EQ(
      neighbours(sensor_json({0, std::vector{parse_neighbour("7=127.0.0.1:7007")}, Boot::present().id})),
      std::vector<DeviceId>{7});
}

TEST(Assistant, TimeAllowsForALeapSecondThatOnlyTheFileKnows) {
  Settings settings;
  const gnss::GpsTime start = gnss::parse_utc("2031-03-01T08:00:00Z");
  settings.samples.start = start;
  gnss::NavigationData navigation;
  navigation.leap_seconds = gnss::leap_seconds_at(start) + 1;
  EXPECT_EQ(assistance_at(settings, navigation, 0).time, start + 1);
}

TEST(Assistant, ARecordingsTimeDoesNotStepAtALeapSecond) {
  Settings settings;
  const gnss::GpsTime start = gnss::parse_utc("2031-06-30T23:59:50Z");
  settings.samples.start = start;
  gnss::NavigationData navigation;
  navigation.leap_seconds = gnss::leap_seconds_at(start);
  navigation.next_leap = start + 11;
  navigation.next_leap_seconds = navigation.leap_seconds + 1;
  EXPECT_EQ(assistance_at(settings, navigation, 20 * kNsPerSecond).time, start + 20);
}

TEST(Assistant, TimeOfLiveSamplesIsWithinItsLimitAtAnyDelayUpToTheStatedOne) {
  Settings settings;
  settings.sample_delay_s = 0.5;
  const gnss::GpsTime before = gnss::gps_from_unix(wall_clock_unix_s());
  const hal::Assistance assistance = assistance_at(settings, {}, 0);
  const gnss::GpsTime after = gnss::gps_from_unix(wall_clock_unix_s());
  EXPECT_LE(assistance.time - after - assistance.time_limit_s, -0.5 - settings.time_limit_s + 1e-6);
  EXPECT_GE(assistance.time - before + assistance.time_limit_s, settings.time_limit_s - 1e-6);
}

TEST(Assistant, ReadsAFileThatItCouldNotReadThoughItsTimeStaysTheSame) {
  const testing::Scratch dir;
  const auto replace = [&](const std::string& text) {
    std::filesystem::last_write_time(dir.write("nav.rnx", text), std::filesystem::file_time_type());
  };
  replace(navigation_at("2024-03-01T08:00:00Z"));
  Settings settings;
  settings.samples.start = gnss::parse_utc("2024-03-01T08:00:00Z");
  settings.navigation = dir / "nav.rnx";
  const Warn warn;
  frontend::Feeder feeder(1);
  Assistant assistant(settings, warn, feeder, 0);
  replace("<html>Not found</html>");
  EXPECT_THAT(refusal([&] { assistant.renew_navigation(assistant.time_at(0)); }), HasSubstr("nav.rnx"));
  replace(navigation_at("2024-03-05T08:00:00Z"));
  EXPECT_NO_THROW(assistant.renew_navigation(gnss::parse_utc("2024-03-05T08:00:00Z")));
}

TEST(Assistant, KeepsTheRecordsOfTheSignalsTimeWhereverTheWallClockSteps) {
  const testing::Scratch dir;
  const gnss::GpsTime today = gnss::parse_utc("2024-03-01T08:00:00Z");
  Settings settings;
  settings.samples.start = today;
  settings.navigation = dir.write("nav.rnx", navigation_at("2024-03-01T08:00:00Z"));
  const Warn warn = [](const std::string&) {};
  frontend::Feeder feeder(1);
  feeder.set_clock(0, 0);
  Assistant assistant(settings, warn, feeder, 0);
  assistant.note_signal_time(today.seconds);
  for (const double step_s : {3600.0, 36000.0, -86400.0, -1.7e9}) {
    EXPECT_NO_THROW(assistant.renew_navigation(today + step_s));
    const auto navigation = frontend::Receiver(feeder.path()).poll().navigation;
    EXPECT_TRUE(gnss::covers(*navigation, today, gnss::SystemSet::all())) << step_s;
  }
}

TEST(Assistant, FollowsTheNavigationFileThroughAStaleAndABrokenOne) {
  const testing::Scratch dir;
  auto replace = [&, version = 0](const std::string& text) mutable {
    std::filesystem::last_write_time(dir.write("nav.rnx", text),
                                     std::filesystem::file_time_type(std::chrono::seconds(++version)));
  };
  const gnss::GpsTime today = gnss::parse_utc("2024-03-01T08:00:00Z");
  const gnss::GpsTime later = gnss::parse_utc("2024-03-05T08:00:00Z");
  replace(navigation_at("2024-03-01T08:00:00Z"));
  Settings settings;
  settings.samples.start = today;
  settings.navigation = dir / "nav.rnx";
  const Warn warn = [](const std::string&) {};
  frontend::Feeder feeder(1);
  feeder.set_clock(0, 0);
  frontend::Receiver device(feeder.path());
  const auto is_given = [&](gnss::GpsTime time) {
    const auto navigation = device.poll().navigation;
    return navigation && gnss::select_ephemeris(*navigation, 5, time) != nullptr;
  };

  Assistant assistant(settings, warn, feeder, 0);
  EXPECT_TRUE(is_given(today));
  replace("<html>Not found</html>");
  EXPECT_THAT(refusal([&] { assistant.renew_navigation(today + 10); }), HasSubstr("nav.rnx"));
  assistant.renew_navigation(today + 700);
  EXPECT_TRUE(is_given(today));

  gnss::NavigationData warning = gnss::parse_navigation(navigation_at("2024-03-01T08:00:00Z"), "nav");
  std::erase_if(warning.ephemerides, [](const gnss::Ephemeris& record) { return record.prn != 5; });
  for (gnss::Ephemeris& record : warning.ephemerides) record.health = 1;
  replace(capture::to_rinex(warning));
  EXPECT_THAT(refusal([&] { assistant.renew_navigation(today + 710); }), HasSubstr("4 are needed"));
  const auto given = device.poll().navigation;
  ASSERT_TRUE(given);
  EXPECT_EQ(gnss::select_ephemeris(*given, 5, today + 710), nullptr);
  EXPECT_NE(gnss::select_ephemeris(*given, 6, today + 710), nullptr);

  EXPECT_THAT(refusal([&] { assistant.renew_navigation(later); }), HasSubstr("2024-03-05"));
  replace(navigation_at("2024-03-05T08:00:00Z"));
  assistant.renew_navigation(later + 10);
  EXPECT_TRUE(is_given(later));
}

}  // namespace
}  // namespace canopy::standalone
