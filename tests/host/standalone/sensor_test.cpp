#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "bulletin/floor.h"
#include "frontend/receiver.h"
#include "relative_nav/measurements/survey.h"
#include "standalone/sensor_feed.h"
#include "support/refusal.h"
#include "support/scratch.h"

namespace canopy::standalone {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using testing::refusal;

TEST(SensorLine, TakesADistanceAndAReferencePressure) {
  const SensorLine line = parse_sensor_line(R"({"at_ns":5,"kind":"ranging","peer":3,"distance_m":41.7})");
  const auto ranging = std::get<hal::RangingResult>(parse_sensor_line(sensor_json(line)).reading);
  EXPECT_EQ(ranging.sent, 5);
  EXPECT_EQ(ranging.distance_m, 41.7);
  const SensorLine pressure = parse_sensor_line(
      R"({"at_ns":5,"kind":"barometer","pressure_pa":100000,"reference_pressure_pa":100120,"reference_height_m":20})");
  const auto sample = std::get<hal::BarometerSample>(parse_sensor_line(sensor_json(pressure)).reading);
  EXPECT_TRUE(std::get<hal::BarometerSample>(pressure.reading).is_pressure_height);
  EXPECT_NEAR(sample.height_m - sample.reference_error_m.value_or(0), 30.4, 0.1);
  EXPECT_THROW(parse_sensor_line(R"({"at_ns":5,"kind":"barometer","height_m":1,"reference_height_m":20})"),
               InputError);
}

TEST(SensorLine, GivesTheHeightOverAReferenceInIndoorAir) {
  for (const auto& [air_c, stated] : {std::pair(22, ""), {-10, R"(,"temperature_c":-10)"}}) {
    const auto sample = std::get<hal::BarometerSample>(
        parse_sensor_line(
            fmt::format(
                R"({{"at_ns":5,"kind":"barometer","pressure_pa":{},"reference_pressure_pa":83500,"reference_height_m":1600{}}})",
                83500 * std::exp(-9.80665 * 400 / (287.05 * (273.15 + air_c))), stated))
            .reading);
    EXPECT_NEAR(sample.height_m - sample.reference_error_m.value_or(0), 2000, 0.2);
  }
}

TEST(SensorLine, EveryFormOfAReferenceGivesTheSameHeight) {
  const auto read = [](const std::string& members) {
    return std::get<hal::BarometerSample>(
        parse_sensor_line(R"({"at_ns":5,"kind":"barometer",)" + members + "}").reading);
  };
  const std::string pressure =
      fmt::format(R"("pressure_pa":{})", 83500 * std::exp(-9.80665 * 400 / (287.05 * 295.15)));
  const std::string error =
      fmt::format(R"("reference_error_m":{})", read(R"("pressure_pa":83500)").height_m - 1500);
  for (const std::string& own : {pressure, fmt::format(R"("height_m":{})", read(pressure).height_m)}) {
    for (const std::string& reference : {error, std::string(R"("reference_pressure_pa":83500)")}) {
      const hal::BarometerSample sample =
          read(fmt::format(R"({},{},"reference_height_m":1500)", own, reference));
      EXPECT_NEAR(sample.height_m - sample.reference_error_m.value_or(0), 1900, 0.2) << own << reference;
    }
  }
  EXPECT_FALSE(read(pressure + "," + error).reference_error_m);
}

TEST(SensorLine, NamesTheFloorOfATowerInRoomAirAndInTheStandardAtmosphere) {
  const auto standard_pa = [](double height_m) { return 101325 * std::pow(1 - height_m / 44330.8, 5.25588); };
  for (const auto& [lobby_m, floor] : {std::pair(1601.0, 25), {21.0, 45}}) {
    bulletin::Venues venues{{"Tower", {47.6, -122.34, lobby_m}, 40}};
    for (int k = 0; k <= 50; ++k) venues[0].floors.push_back({std::to_string(k), lobby_m - 1 + 4 * k});
    const double up_m = 4.0 * floor;
    for (const std::string& own :
         {fmt::format("{}", standard_pa(lobby_m) * std::exp(-9.80665 * up_m / (287.05 * 295.15))),
          fmt::format(R"({},"temperature_c":{})", standard_pa(lobby_m + up_m),
                      15 - 0.0065 * (lobby_m + up_m / 2))}) {
      const std::string line = fmt::format(
          R"({{"at_ns":5,"kind":"barometer","pressure_pa":{},"reference_pressure_pa":{},"reference_height_m":{}}})",
          own, standard_pa(lobby_m), lobby_m);
      const auto sample = std::get<hal::BarometerSample>(parse_sensor_line(line).reading);
      const double height_m = sample.height_m - sample.reference_error_m.value_or(0);
      EXPECT_EQ(bulletin::FloorFinder().likely_floor(venues, {{47.6, -122.34, height_m}, {3, 3, 4}, true}),
                std::to_string(floor))
          << line;
    }
  }
}

TEST(SensorLine, RefusesHectopascals) {
  EXPECT_THROW(parse_sensor_line(R"({"at_ns":5,"kind":"barometer","pressure_pa":1005.9})"), InputError);
}

TEST(SensorLine, AnAccelerationKeepsItsSpan) {
  const auto reread = [](const char* text) {
    return std::get<hal::AccelerationSample>(parse_sensor_line(sensor_json(parse_sensor_line(text))).reading);
  };
  const auto usual = reread(R"({"at_ns":5,"kind":"acceleration","east_m_s2":1.25,"north_m_s2":-2})");
  EXPECT_EQ(std::tuple(usual.at, usual.east_m_s2, usual.north_m_s2), std::tuple(5, 1.25, -2));
  EXPECT_EQ(usual.span, 100 * kNsPerMs);
  EXPECT_EQ(
      reread(R"({"at_ns":5,"kind":"acceleration","east_m_s2":0,"north_m_s2":0,"span_ns":20000000})").span,
      20 * kNsPerMs);
}

TEST(SensorLine, AWholeNumberMayHaveAPointUnlessThatHasRoundedATimestamp) {
  const auto again = [](std::string_view text) { return sensor_json(parse_sensor_line(text)); };
  EXPECT_EQ(again(R"({"at_ns":54626646.0,"kind":"ranging","peer":2.0,"sent_ns":5e7,"distance_m":3})"),
            again(R"({"at_ns":54626646,"kind":"ranging","peer":2,"sent_ns":50000000,"distance_m":3})"));
  EXPECT_EQ(parse_sensor_line(R"({"at_ns":1e17,"kind":"barometer","height_m":3})").at,
            100'000'000 * kNsPerSecond);
  const auto stamped = [](std::string_view stamp) {
    return fmt::format(R"({{"at_ns":1,"kind":"ranging","peer":2,"sent_ns":1,"received_ns":900,)"
                       R"("peer_received_ns":{0},"peer_replied_ns":{0}}})",
                       stamp);
  };
  EXPECT_EQ(again(stamped("9e15")), again(stamped("9000000000000000")));
  EXPECT_THROW(parse_sensor_line(stamped("1.7e18")), InputError);
}

TEST(SensorLine, AnOptionalMemberThatIsNullIsAbsent) {
  const auto again = [](std::string_view members, std::string_view more) {
    return sensor_json(parse_sensor_line(fmt::format(R"({{"at_ns":5,{}{}}})", members, more)));
  };
  for (const auto& [members, nulls] : {
           std::pair{R"("kind":"barometer","height_m":30,"reference_height_m":20,"reference_error_m":3.5)",
                     R"(,"temperature_c":null,"pressure_pa":null,"boot_id":null)"},
           {R"("kind":"ranging","peer":2,"distance_m":3)", R"(,"token":null,"sent_ns":null)"},
           {R"("kind":"position","lat_deg":1,"lon_deg":2,"limit_m":30)", R"(,"height_m":null)"},
       })
    EXPECT_EQ(again(members, nulls), again(members, ""));
  EXPECT_THROW(again(R"("kind":"barometer")", R"(,"height_m":null)"), InputError);
}

TEST(SensorLine, FaultsAreNamed) {
  const std::pair<const char*, const char*> cases[] = {
      {R"({"kind":"motion"})", "`at_ns`"},
      {R"({"at_ns":-1,"kind":"motion"})", "`at_ns`"},
      {R"({"at_ns":1,"kind":"compass"})", "`kind`"},
      {R"({"boot_id":"ab","at_ns":1,"kind":"motion"})", "`boottime_ns`"},
      {R"({"boottime_ns":1,"kind":"motion"})", "`boot_id`"},
      {R"({"boot_id":"ab\n","boottime_ns":1,"kind":"motion"})", "without its newline"},
      {R"({"at_ns":1,"kind":"ranging","peer":2,"distance_m":3,"token":5})", "`token` must be the string"},
      {R"({"at_ns":1,"kind":"acceleration","east_m_s2":0})", "`north_m_s2`"},
      {R"({"at_ns":1,"kind":"acceleration","east_m_s2":0,"north_m_s2":0,"span_ns":100})", "`span_ns`"},
      {R"({"at_ns":1,"kind":"position","lat_deg":47.6,"lon_deg":-122.3})", "`limit_m`"},
      {R"({"at_ns":1,"kind":"position","lat_deg":-122.3,"lon_deg":47.6,"limit_m":50})", "`lat_deg`"},
      {R"({"at_ns":1,"kind":"motion","east_m_s":1e9,"north_m_s":0})", "`east_m_s`"},
      {R"({"at_ns":1,"kind":"ranging","peer":2,"sent_ns":1.5})", "`sent_ns` must be an integer"},
      {R"({"at_ns":1,"kind":"ranging","peer":2,"sent_ns":9,"peer_received_ns":1,"peer_replied_ns":2,"received_ns":3})",
       "backwards"},
      {R"({"at_ns":1,"kind":"neighbours","peers":["0=4710"]})", "like 7="},
      {R"({"at_ns":1,"kind":"neighbours","peers":["7=phone:4710"]})", "an address and port"}};
  for (const auto& fault : cases) {
    EXPECT_THAT(refusal([&] { parse_sensor_line(fault.first); }), HasSubstr(fault.second));
  }
}

// When the daemon's first sample came.
constexpr std::int64_t kFirstSampleNs = 1000 * kNsPerSecond;

class Sensors : public ::testing::Test {
 protected:
  Sensors() {
    feeder_.set_clock(0, 0);
    receiver_ = std::make_unique<frontend::Receiver>(feeder_.path(), [this] { return now_; });
    settings_.sensors = scratch_ / "sensors";
  }

  hal::Readings at(SensorFeed& feed, double seconds) {
    now_ = std::llround(seconds * kNsPerSecond);
    feed.pump(now_);
    return receiver_->poll();
  }
  std::vector<double> heights_at(SensorFeed& feed, double seconds) {
    const std::vector<hal::BarometerSample> samples = at(feed, seconds).barometer;
    std::vector<double> heights_m(samples.size());
    std::ranges::transform(samples, heights_m.begin(), &hal::BarometerSample::height_m);
    return heights_m;
  }

  testing::Scratch scratch_;
  Settings settings_;
  std::vector<std::string> warnings_;
  Warn warn_ = [this](const std::string& text) { warnings_.push_back(text); };
  frontend::Feeder feeder_{1};
  LocalNs now_ = 0;
  Boot boot_{"b007", [this] { return kFirstSampleNs + now_; }};
  std::unique_ptr<frontend::Receiver> receiver_;
};

TEST_F(Sensors, FilePlaysInTimeAsAnEditorSavedIt) {
  settings_.samples.start.emplace();
  scratch_.write("sensors",
                 "\xEF\xBB\xBF{\"at_ns\":0,\"kind\":\"neighbours\",\"peers\":[\"7=192.0.2.7:4710\"]}\r\n\r\n"
                 "{\"at_ns\":100000000,\"kind\":\"motion\",\"east_m_s\":1,\"north_m_s\":-0.5}\r\nnonsense\r\n"
                 "{\"at_ns\":9000000000,\"kind\":\"barometer\",\"height_m\":20}");
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  const hal::Readings first = at(feed, 1);
  EXPECT_THAT(first.neighbours, ::testing::Optional(ElementsAre(7)));
  EXPECT_EQ(receiver_->address_of(7), os::parse_udp_address("192.0.2.7:4710"));
  EXPECT_EQ(first.motion.at(0).east_m_s, 1);
  EXPECT_THAT(first.barometer, IsEmpty());
  EXPECT_EQ(at(feed, 9).barometer.at(0).height_m, 20);
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("sensors:4:")));
}

TEST_F(Sensors, ANeighbourBehindAMissingInterfaceCostsTheListNoOne) {
  settings_.samples.start.emplace();
  scratch_.write("sensors", R"({"at_ns":0,"kind":"neighbours","peers":["6=[fe80::6%gone0]:4710","7=7007"]})");
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  EXPECT_THAT(at(feed, 1).neighbours, ::testing::Optional(ElementsAre(6, 7)));
  EXPECT_EQ(receiver_->address_of(7), os::parse_udp_address("7007"));
  const os::SocketAddress lost(receiver_->address_of(6).value_or(os::UdpAddress{}));
  const os::Descriptor socket(::socket(AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  EXPECT_NE(::connect(socket.get(), lost.get(), lost.size()), 0);
}

std::string height_line(int second, double height_m) {
  return sensor_json({second * kNsPerSecond, hal::BarometerSample{0, height_m}});
}

// Of an instant so long after the first sample.
std::string live_line(double second, const decltype(SensorLine::reading)& reading,
                      const char* boot_id = "b007") {
  return sensor_json({kFirstSampleNs + std::llround(second * 1e9), reading, boot_id});
}

std::string live_height(double second, double height_m, const char* boot_id = "b007") {
  return live_line(second, hal::BarometerSample{0, height_m}, boot_id);
}

std::string live_list(double second, const char* peer, const char* boot_id = "b007") {
  return live_line(second, std::vector{parse_neighbour(peer)}, boot_id);
}

TEST_F(Sensors, ALiveRunTakesOnlyTheLatestListOfThisBootFromWhatADriverWroteBeforeIt) {
  std::string heights;
  while (heights.size() < 1'500'000) heights += live_height(-1, 10) + live_height(1, 10, "01d");
  scratch_.write("sensors", live_list(-900, "6=7006") + live_list(-800, "7=7007") + heights +
                                live_list(-900, "6=7006") + live_list(-5, "8=7008", "01d") + heights);
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  const hal::Readings first = at(feed, 5);
  EXPECT_THAT(first.barometer, IsEmpty());
  EXPECT_THAT(first.neighbours, ::testing::Optional(ElementsAre(7)));
  EXPECT_THAT(warnings_, IsEmpty());
  EXPECT_EQ(feed.dropped_lines(), 0);
}

std::string live_position(double second, double lat_deg) {
  return live_line(second, RoughPosition{.lat_deg = lat_deg, .lon_deg = 8, .limit_m = 50});
}

TEST_F(Sensors, TheLatestPositionCountsWithItsAgeEvenFromBeforeTheRun) {
  scratch_.write("sensors", live_position(-60, 1) + live_position(-40, 2) + live_height(-1, 10));
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  const auto position_at = [&](double seconds) {
    at(feed, seconds);
    const RoughPosition position = feed.position().value_or(RoughPosition{});
    return std::pair(position.at / kNsPerSecond, position.lat_deg);
  };
  EXPECT_EQ(position_at(1), std::pair(LocalNs{-40}, 2.0));
  scratch_.write("sensors", live_position(2, 3) + live_position(1, 4));
  EXPECT_EQ(position_at(3), std::pair(LocalNs{2}, 3.0));
  // The host sleeps for 100 s, which the oscillator does not count.
  now_ += 100 * kNsPerSecond;
  feed.pump(3 * kNsPerSecond);
  EXPECT_EQ(feed.position().value_or(RoughPosition{}).at, -98 * kNsPerSecond);
  EXPECT_THAT(warnings_, IsEmpty());
}

TEST_F(Sensors, AStumpDoesNotHideThePositionBeforeIt) {
  const std::string cut = live_position(-40, 2);
  scratch_.write("sensors", live_position(-60, 1) + cut.substr(0, cut.size() - 10) + "\n");
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  at(feed, 1);
  EXPECT_EQ(feed.position().value_or(RoughPosition{}).lat_deg, 1);
}

TEST_F(Sensors, ALiveLineThatDoesNotShowItsRunIsDroppedCountedAndExplained) {
  const std::pair<std::string, const char*> cases[] = {
      {height_line(1, 10), "needs `boot_id` and `boottime_ns`"},
      {live_height(1, 10, "01d"), "not this machine's, b007"},
      {live_height(-500, 10), "too long ago"},
      {live_height(2, 10), "in the future"},
      {"nonsense\n", "sensors:1:"}};
  for (const auto& [text, cause] : cases) {
    scratch_.write("sensors", "");
    warnings_.clear();
    SensorFeed feed(settings_, warn_, feeder_, boot_);
    scratch_.write("sensors", text + live_height(1, 20));
    EXPECT_THAT(heights_at(feed, 1), ElementsAre(20));
    EXPECT_THAT(warnings_, ElementsAre(HasSubstr(cause)));
    EXPECT_EQ(feed.dropped_lines(), 1);
  }
}

// An earlier run's file has the same content as one that was written ahead.
TEST_F(Sensors, ARecordingsFileGivesALiveRunNoReadingAndIsNamed) {
  scratch_.write("sensors", height_line(3, 10) + height_line(600, 10));
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  EXPECT_THAT(heights_at(feed, 3), IsEmpty());
  EXPECT_THAT(warnings_, ElementsAre(AllOf(HasSubstr("sensors:2:"), HasSubstr("`boot_id`"))));
}

TEST_F(Sensors, ALiveDistanceStatesItsTimeOnTheLinesClockOrElseIsUndated) {
  scratch_.write("sensors", "");
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  const auto distance = [](LocalNs sent) {
    return live_line(3, hal::RangingResult{.peer = 7, .sent = sent, .distance_m = 5});
  };
  scratch_.write(
      "sensors",
      distance(kFirstSampleNs + kNsPerSecond) + distance(kNsPerSecond) +
          distance(kFirstSampleNs - kNsPerSecond) +
          R"({"boot_id":"b007","boottime_ns":1003000000000,"kind":"ranging","peer":7,"distance_m":5})"
          "\n" +
          live_line(3, hal::RangingResult{7, 10, 0, 0, 20}));
  const std::vector<hal::RangingResult> results = at(feed, 3).ranging;
  ASSERT_EQ(results.size(), 3);
  EXPECT_EQ(results[0].sent, kNsPerSecond);
  EXPECT_EQ(results[1].sent, 0);
  EXPECT_FALSE(results[2].sent_is_local);
  EXPECT_EQ(feed.dropped_lines(), 1);
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("`sent_ns` is too long ago")));
}

TEST_F(Sensors, ARecordingsTimestampsAreDatedThoughTheirCountWrapsOrLeads) {
  constexpr LocalNs kTurnNs = 125 * kNsPerMs;
  constexpr LocalNs kUwbNs = 17'207'401'025;
  constexpr LocalNs kNeverNs = 1000 * kNsPerSecond;
  constexpr DeviceId kTurns = 800;
  struct Radio {
    LocalNs period_ns;
    LocalNs lead_ns;
    LocalNs backlog_ns;  // from the 30th second on
  };
  settings_.samples.start.emplace();
  for (const Radio radio :
       {Radio{kNeverNs, 0, 0}, Radio{kNeverNs, 0, 8 * kNsPerSecond}, Radio{kUwbNs, 0, 0},
        Radio{kUwbNs, 0, 2 * kNsPerSecond}, Radio{1LL << 32, 0, 0}, Radio{kNeverNs, 600 * kNsPerMs, 0}}) {
    SCOPED_TRACE(::testing::Message() << radio.period_ns << " " << radio.lead_ns << " " << radio.backlog_ns);
    std::string lines;
    // The peer's id tells when the exchange began.
    for (DeviceId turn = 1; turn <= kTurns; ++turn) {
      const LocalNs at = turn * kTurnNs;
      const LocalNs stamp = (at + radio.lead_ns) % radio.period_ns;
      const LocalNs delay_ns =
          (20 + turn % 4 * 10) * kNsPerMs + (at > 30 * kNsPerSecond ? radio.backlog_ns : 0);
      lines += sensor_json({at + delay_ns, hal::RangingResult{turn, stamp, 5, 10, stamp + 205}});
    }
    scratch_.write("sensors", lines);
    now_ = 0;
    frontend::Feeder feeder(1);
    feeder.set_clock(0, 0);
    receiver_ = std::make_unique<frontend::Receiver>(feeder.path(), [this] { return now_; });
    SensorFeed feed(settings_, warn_, feeder, boot_);
    DeviceId dated = 0;
    for (int second = 0; second < 110; ++second) {
      for (const hal::RangingResult& result : at(feed, second).ranging) {
        if (radio.period_ns == kNeverNs && radio.lead_ns == 0) {
          ASSERT_TRUE(result.sent_is_local && !result.distance_m);
        }
        if (!result.distance_m && !result.sent_is_local) continue;
        ASSERT_NEAR(result.distance_m.value_or(30), 30, 0.2);
        ASSERT_LE(std::abs(result.sent - result.peer * kTurnNs), 50 * kNsPerMs) << result.peer;
        ++dated;
      }
    }
    EXPECT_GE(dated, kTurns - kTurns * kTurnNs / radio.period_ns);
  }
}

TEST_F(Sensors, OnlyTheListOfTheOptionsIsNeverOutOfDate) {
  scratch_.write("sensors", "");
  for (const bool has_peers : {false, true}) {
    settings_.peers.assign(has_peers ? 1 : 0, parse_neighbour("6=127.0.0.1:7006"));
    SensorFeed feed(settings_, warn_, feeder_, boot_);
    EXPECT_EQ(at(feed, 1).neighbours_are_exact, has_peers);
  }
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  scratch_.write("sensors", live_line(0, settings_.peers));
  const hal::Readings replaced = at(feed, 2);
  EXPECT_TRUE(replaced.neighbours && !replaced.neighbours_are_exact);
}

TEST_F(Sensors, ADeviceWithoutSensorsExcludesACrowdOnlyByItsPeers) {
  settings_.sensors.clear();
  settings_.peers.clear();
  for (const bool is_only_peer : {false, true}) {
    settings_.is_only_peer = is_only_peer;
    SensorFeed feed(settings_, warn_, feeder_, boot_);
    const hal::Readings readings = at(feed, 1);
    EXPECT_TRUE(readings.neighbours);
    EXPECT_EQ(readings.neighbours_are_exact, is_only_peer);
  }
}

TEST_F(Sensors, ALiveRunFollowsAFileThatIsWrittenAnewAtAnyLengthOrReplaced) {
  scratch_.write("sensors", live_height(1, 90, "dead"));
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  std::ofstream(settings_.sensors) << live_height(1, 10);
  EXPECT_THAT(heights_at(feed, 1), ElementsAre(10));
  std::ofstream(settings_.sensors) << live_height(2, 20);
  EXPECT_THAT(heights_at(feed, 2), ElementsAre(20));
  const std::string longer = live_height(3, 30) + live_height(3, 31);
  std::ofstream(settings_.sensors) << longer;
  EXPECT_THAT(heights_at(feed, 3), ElementsAre(30, 31));
  // As an editor adds a line.
  std::filesystem::rename(scratch_.write("draft", longer + live_height(4, 40)), settings_.sensors);
  EXPECT_THAT(heights_at(feed, 4), ElementsAre(40));
  std::filesystem::remove(settings_.sensors);
  EXPECT_THAT(heights_at(feed, 5), IsEmpty());
  std::ofstream(settings_.sensors) << live_height(6, 60);
  EXPECT_THAT(heights_at(feed, 6), ElementsAre(60));
  EXPECT_THAT(warnings_, IsEmpty());
}

// A driver that does not append goes on at its old place, after a hole.
TEST_F(Sensors, ALineThatIsTooLongOrAHoleCostsNoOtherLine) {
  scratch_.write("sensors", "");
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  int second = 0;
  for (std::size_t size = kMaxSensorLineBytes; size < kMaxSensorLineBytes + 80'000; size += 4090) {
    scratch_.write("sensors", std::string(size, '\0') + live_height(++second, 10));
    EXPECT_THAT(heights_at(feed, second), ElementsAre(10)) << size;
  }
  EXPECT_GE(feed.dropped_lines(), second);
}

TEST_F(Sensors, LinesThatAreDatedTooLateHoldBackNoOthers) {
  settings_.samples.start.emplace();
  scratch_.write("sensors", height_line(1, 10) + height_line(200, 20) + height_line(201, 21) +
                                height_line(3, 30) + height_line(4, 40));
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  EXPECT_THAT(heights_at(feed, 3), ElementsAre(10, 30));
  EXPECT_THAT(heights_at(feed, 4), ElementsAre(40));
  EXPECT_THAT(heights_at(feed, 200), ElementsAre(20));
  EXPECT_THAT(warnings_, ElementsAre(AllOf(HasSubstr("sensors:4:"), HasSubstr("out of order"))));
}

TEST_F(Sensors, ADriverMayServeARecordingAsItServesLiveSamples) {
  settings_.samples.start.emplace();
  ASSERT_EQ(::mkfifo(settings_.sensors.c_str(), 0600), 0);
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  scratch_.write("sensors", live_height(1.5, 20));
  EXPECT_EQ(at(feed, 2).barometer.at(0).at, 1500 * kNsPerMs);
}

TEST_F(Sensors, ASecondRunInARecordedFileIsNotMixedWithTheFirst) {
  settings_.samples.start.emplace();
  std::string text;
  for (const int height_m : {10, 20}) {
    for (int second = 0; second < 200; ++second) text += height_line(second, height_m);
  }
  scratch_.write("sensors", text);
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  for (int second = 0; second < 199; ++second)
    EXPECT_THAT(heights_at(feed, second), ElementsAre(10)) << second;
}

TEST_F(Sensors, ADriverThatIsKilledInMidLineCostsItsSuccessorNoLine) {
  const std::string torn = live_height(0, 10).substr(0, 30) + live_list(0, "7=7007");
  scratch_.write("sensors", torn);
  {
    SensorFeed feed(settings_, warn_, feeder_, boot_);
    EXPECT_THAT(at(feed, 1).neighbours, ::testing::Optional(ElementsAre(7)));
  }
  std::filesystem::remove(settings_.sensors);
  ASSERT_EQ(::mkfifo(settings_.sensors.c_str(), 0600), 0);
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  scratch_.write("sensors", torn);
  EXPECT_THAT(at(feed, 2).neighbours, ::testing::Optional(ElementsAre(7)));
  EXPECT_THAT(warnings_, ::testing::Contains(HasSubstr("sensors:1:")));
}

// `canopy generate` of commit b367a66 wrote this file, for a device with timestamps and with distances.
TEST_F(Sensors, AnEarlierReleasesRecordingPlaysWholeFromItsStartOrFromTheMiddle) {
  settings_.samples.start.emplace();
  settings_.sensors = CANOPY_TEST_DATA "/b367a66.sensors.jsonl";
  std::vector<SensorLine> lines;
  std::ifstream file(settings_.sensors);
  for (std::string text; std::getline(file, text);) lines.push_back(parse_sensor_line(text));
  ASSERT_GT(lines.size(), 50);
  for (const LocalNs from : {LocalNs{0}, 2 * kNsPerSecond}) {
    frontend::Feeder feeder(1);
    feeder.set_clock(0, 0);
    now_ = from;
    frontend::Receiver receiver(feeder.path(), [this] { return now_; });
    SensorFeed feed(settings_, warn_, feeder, boot_);
    relative_nav::Survey survey(1);
    std::ptrdiff_t readings = 0;
    std::set<bool> have_timestamps;
    for (; now_ < lines.back().at + kNsPerSecond; now_ += 25 * kNsPerMs) {
      feed.pump(now_);
      const hal::Readings polled = receiver.poll();
      readings += std::ssize(polled.motion) + std::ssize(polled.barometer) + std::ssize(polled.ranging);
      survey.add_readings(polled, now_);
      for (const relative_nav::Ranging& ranging : survey.take_report(now_).rangings)
        have_timestamps.insert(ranging.offset_ns.has_value());
    }
    EXPECT_EQ(readings,
              std::ranges::count_if(lines, [&](const SensorLine& line) { return line.at >= from; }));
    EXPECT_EQ(survey.undated_rangings(), 0);
    EXPECT_THAT(have_timestamps, ElementsAre(false, true));
  }
  EXPECT_THAT(warnings_, IsEmpty());
}

TEST_F(Sensors, ALineOfSpacesIsBlank) {
  settings_.samples.start.emplace();
  scratch_.write("sensors", " \t \r\n" + height_line(1, 10));
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  EXPECT_THAT(heights_at(feed, 1), ElementsAre(10));
  EXPECT_THAT(warnings_, IsEmpty());
}

TEST_F(Sensors, ALiveRunsLogKeepsItsRangesThoughTheyHaveTokens) {
  settings_.samples.start.emplace();
  scratch_.write("sensors", R"({"at_ns":900000000,"kind":"ranging","peer":2,"distance_m":3,"token":"5"})"
                            "\n");
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  const hal::RangingResult taken = at(feed, 1).ranging.at(0);
  EXPECT_EQ(taken.token, std::nullopt);
  EXPECT_EQ(taken.sent, 900 * kNsPerMs);
}

TEST_F(Sensors, DriverOnPipesMayComeAndGo) {
  settings_.ranging_requests = scratch_ / "requests";
  ASSERT_EQ(::mkfifo(settings_.sensors.c_str(), 0600), 0);
  ASSERT_EQ(::mkfifo(settings_.ranging_requests.c_str(), 0600), 0);
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  now_ = 5;
  receiver_->request_ranging(7, now_);
  EXPECT_THAT(at(feed, 1).ranging, IsEmpty());
  std::string request;
  std::getline(std::ifstream(settings_.ranging_requests), request);
  EXPECT_EQ(request, R"({"at_ns":5,"peer":7,"token":"5"})");

  const hal::RangingResult result{7, 10, (LocalNs{1} << 58) + 1, (LocalNs{1} << 58) + 3, 20, {}, 5};
  const std::string line = live_line(1, result);
  scratch_.write("sensors", live_line(3600, result) + line.substr(0, 30));
  EXPECT_THAT(at(feed, 2).ranging, IsEmpty());
  scratch_.write("sensors", line.substr(30));
  const hal::RangingResult taken = at(feed, 3).ranging.at(0);
  EXPECT_EQ(taken.peer_received, result.peer_received);
  EXPECT_EQ(taken.token, 5);
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("in the future")));
}

TEST_F(Sensors, WhatADriverLeftInItsPipeWhileTheDaemonWasDownIsNoFault) {
  ASSERT_EQ(::mkfifo(settings_.sensors.c_str(), 0600), 0);
  const os::Descriptor held = open_stream(settings_.sensors, 0);
  const std::string line = live_height(1, 20);
  scratch_.write("sensors", live_list(-300, "7=7007") + live_height(-200, 10) + line.substr(0, 30));
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  EXPECT_THAT(at(feed, 1).neighbours, ::testing::Optional(ElementsAre(7)));
  scratch_.write("sensors", line.substr(30));
  EXPECT_THAT(heights_at(feed, 2), ElementsAre(20));
  EXPECT_THAT(warnings_, IsEmpty());
}

TEST_F(Sensors, TimestampsMayCountFrom1970Or1980) {
  ASSERT_EQ(::mkfifo(settings_.sensors.c_str(), 0600), 0);
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  constexpr LocalNs kUnix = 1'799'000'000 * kNsPerSecond;
  constexpr LocalNs kGps = 1'483'000'000 * kNsPerSecond;
  const hal::RangingResult result{7, kUnix, kGps, kGps + 500'000, kUnix + 500'200};
  feeder_.push(result, kNsPerSecond);
  scratch_.write("sensors", live_line(1, result));
  const std::vector<hal::RangingResult> taken = at(feed, 1).ranging;
  ASSERT_EQ(taken.size(), 2);
  for (const hal::RangingResult& each : taken)
    EXPECT_NEAR(relative_nav::to_ranging(each).value_or(relative_nav::Ranging{}).range_m, 30, 0.1);
}

TEST_F(Sensors, ADriverThatComesLateFindsOnlyRecentRequests) {
  settings_.sensors.clear();
  settings_.ranging_requests = scratch_ / "requests";
  ASSERT_EQ(::mkfifo(settings_.ranging_requests.c_str(), 0600), 0);
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  for (DeviceId second = 1; second <= 100; ++second) {
    receiver_->request_ranging(second, now_);
    at(feed, second);
  }
  std::ifstream driver(settings_.ranging_requests);
  for (const char* peer : {":98,", ":99,", ":100,"}) {
    std::string request;
    std::getline(driver, request);
    ASSERT_THAT(request, AllOf(::testing::StartsWith("{"), HasSubstr(peer)));
  }
}

TEST_F(Sensors, ARequestOrALiveLineEndsTheWaitForATurn) {
  settings_.samples.start.reset();
  settings_.sensors = scratch_ / "piped";
  ASSERT_EQ(::mkfifo(settings_.sensors.c_str(), 0600), 0);
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  EXPECT_FALSE(feed.await_turn(0));
  feed.wake();
  EXPECT_TRUE(feed.await_turn(0));
  EXPECT_FALSE(feed.await_turn(0));
  std::ofstream(settings_.sensors) << "\n";
  EXPECT_TRUE(feed.await_turn(0));
  at(feed, 1);
  EXPECT_FALSE(feed.await_turn(0));
}

// Its lines wait in the pipe until they are due, and would leave the feed no rest.
TEST_F(Sensors, ARecordingsPipeDoesNotEndTheWait) {
  settings_.samples.start.emplace();
  settings_.sensors = scratch_ / "piped";
  ASSERT_EQ(::mkfifo(settings_.sensors.c_str(), 0600), 0);
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  std::ofstream(settings_.sensors) << "\n";
  EXPECT_FALSE(feed.await_turn(0));
}

TEST_F(Sensors, RequestsThatNobodyReadsNeverBlock) {
  settings_.sensors.clear();
  settings_.ranging_requests = scratch_ / "requests";
  ASSERT_EQ(::mkfifo(settings_.ranging_requests.c_str(), 0600), 0);
  SensorFeed feed(settings_, warn_, feeder_, boot_);
  for (int turn = 0; turn < 10'000; ++turn) {
    receiver_->request_ranging(7, now_);
    at(feed, turn);
  }
  EXPECT_THAT(feeder_.take_ranging_requests(), IsEmpty());
}

}  // namespace
}  // namespace canopy::standalone
