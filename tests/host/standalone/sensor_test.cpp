#include <gmock/gmock.h>
#include <sys/stat.h>

#include "frontend/receiver.h"
#include "relative_nav/measurements/report.h"
#include "standalone/sensor_feed.h"
#include "support/expected_failure.h"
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
  EXPECT_NEAR(sample.height_m - sample.reference_error_m.value_or(0), 30.1, 0.1);
  EXPECT_THROW(parse_sensor_line(R"({"at_ns":5,"kind":"barometer","height_m":1,"reference_height_m":20})"),
               InputError);
}

TEST(SensorLine, FaultsAreNamed) {
  const std::pair<const char*, const char*> cases[] = {
      {R"({"kind":"motion"})", "`at_ns`"},
      {R"({"at_ns":-1,"kind":"motion"})", "`at_ns`"},
      {R"({"at_ns":1,"kind":"compass"})", "`kind`"},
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
  std::unique_ptr<frontend::Receiver> receiver_;
};

TEST_F(Sensors, FilePlaysInTimeAsAnEditorSavedIt) {
  settings_.samples.start.emplace();
  scratch_.write("sensors",
                 "\xEF\xBB\xBF{\"at_ns\":0,\"kind\":\"neighbours\",\"peers\":[\"7=192.0.2.7:4710\"]}\r\n\r\n"
                 "{\"at_ns\":100000000,\"kind\":\"motion\",\"east_m_s\":1,\"north_m_s\":-0.5}\r\nnonsense\r\n"
                 "{\"at_ns\":9000000000,\"kind\":\"barometer\",\"height_m\":20}");
  SensorFeed feed(settings_, warn_, feeder_);
  const hal::Readings first = at(feed, 1);
  EXPECT_THAT(first.neighbours, ::testing::Optional(ElementsAre(7)));
  EXPECT_EQ(receiver_->address_of(7), os::parse_udp_address("192.0.2.7:4710"));
  EXPECT_EQ(first.motion.at(0).east_m_s, 1);
  EXPECT_THAT(first.barometer, IsEmpty());
  EXPECT_EQ(at(feed, 9).barometer.at(0).height_m, 20);
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("sensors:4:")));
}

std::string height_line(int second, double height_m) {
  return sensor_json({second * kNsPerSecond, hal::BarometerSample{0, height_m}});
}

TEST_F(Sensors, ALiveRunTakesNoReadingFromTheFileThatADriverWroteBeforeIt) {
  scratch_.write("sensors", R"({"at_ns":0,"kind":"neighbours","peers":["7=192.0.2.7:4710"]})"
                            "\n" +
                                height_line(1, 10) + height_line(5, 10));
  const auto written = std::filesystem::last_write_time(settings_.sensors);
  for (const int took_s : {5, 3600}) {
    std::filesystem::last_write_time(settings_.sensors, written + std::chrono::seconds(took_s));
    SensorFeed feed(settings_, warn_, feeder_);
    const hal::Readings first = at(feed, 5);
    EXPECT_THAT(first.barometer, IsEmpty());
    EXPECT_THAT(first.neighbours, ::testing::Optional(ElementsAre(7)));
  }
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("before this run"), HasSubstr("before this run")));

  SensorFeed feed(settings_, warn_, feeder_);
  std::ofstream(settings_.sensors, std::ios::app) << height_line(6, 20);
  EXPECT_EQ(at(feed, 6).barometer.at(0).height_m, 20);
  std::ofstream(settings_.sensors) << height_line(7, 30);
  EXPECT_EQ(at(feed, 7).barometer.at(0).height_m, 30);
}

TEST_F(Sensors, OnlyTheListOfTheOptionsIsNeverOutOfDate) {
  scratch_.write("sensors", "");
  for (const bool has_peers : {false, true}) {
    settings_.peers.assign(has_peers ? 1 : 0, parse_neighbour("6=127.0.0.1:7006"));
    SensorFeed feed(settings_, warn_, feeder_);
    EXPECT_EQ(at(feed, 1).neighbours_are_exact, has_peers);
  }
  SensorFeed feed(settings_, warn_, feeder_);
  std::ofstream(settings_.sensors) << sensor_json({0, settings_.peers}) << '\n';
  const hal::Readings replaced = at(feed, 2);
  EXPECT_TRUE(replaced.neighbours && !replaced.neighbours_are_exact);
}

TEST_F(Sensors, ALiveRunFindsTheLastNeighboursFarBackInADriversFile) {
  const auto list = [](const char* peer) { return sensor_json({0, std::vector{parse_neighbour(peer)}}); };
  std::string heights;
  while (heights.size() < 1'500'000) heights += height_line(1, 10);
  scratch_.write("sensors", list("6=127.0.0.1:7006") + heights + list("7=127.0.0.1:7007") + heights);
  std::filesystem::last_write_time(
      settings_.sensors, std::filesystem::last_write_time(settings_.sensors) + std::chrono::hours(1));
  SensorFeed feed(settings_, warn_, feeder_);
  EXPECT_THAT(at(feed, 1).neighbours, ::testing::Optional(ElementsAre(7)));
}

TEST_F(Sensors, ALiveRunPlaysNoEarlierRunOfAFileThatWasWrittenAhead) {
  scratch_.write("sensors",
                 height_line(1, 10) + height_line(60, 10) + height_line(1, 20) + height_line(60, 20));
  SensorFeed feed(settings_, warn_, feeder_);
  for (const hal::BarometerSample& sample : at(feed, 1).barometer) EXPECT_EQ(sample.height_m, 20);
  EXPECT_THAT(warnings_, ::testing::Contains(HasSubstr("before this run")));
}

TEST_F(Sensors, ALiveRunFollowsAFileThatIsWrittenAnewAtAnyLengthOrReplaced) {
  scratch_.write("sensors", "");
  SensorFeed feed(settings_, warn_, feeder_);
  std::ofstream(settings_.sensors) << height_line(1, 10);
  EXPECT_THAT(heights_at(feed, 1), ElementsAre(10));
  std::ofstream(settings_.sensors) << height_line(2, 20);
  EXPECT_THAT(heights_at(feed, 2), ElementsAre(20));
  const std::string longer = height_line(3, 30) + height_line(3, 31);
  std::ofstream(settings_.sensors) << longer;
  EXPECT_THAT(heights_at(feed, 3), ElementsAre(30, 31));
  // As an editor adds a line.
  std::filesystem::rename(scratch_.write("draft", longer + height_line(4, 40)), settings_.sensors);
  EXPECT_THAT(heights_at(feed, 4), ElementsAre(40));
  std::filesystem::remove(settings_.sensors);
  EXPECT_THAT(heights_at(feed, 5), IsEmpty());
  std::ofstream(settings_.sensors) << height_line(6, 60);
  EXPECT_THAT(heights_at(feed, 6), ElementsAre(60));
  EXPECT_THAT(warnings_, IsEmpty());
}

TEST_F(Sensors, AFileThatIsTrimmedOrRotatedRepeatsAndLosesNoReading) {
  scratch_.write("sensors", "");
  SensorFeed feed(settings_, warn_, feeder_);
  std::ofstream(settings_.sensors) << height_line(1, 10) << height_line(2, 20);
  EXPECT_THAT(heights_at(feed, 2), ElementsAre(10, 20));
  std::ofstream driver(settings_.sensors);
  driver << height_line(2, 20) << height_line(3, 30) << std::flush;
  EXPECT_THAT(heights_at(feed, 3), ElementsAre(30));
  std::filesystem::rename(settings_.sensors, scratch_ / "sensors.1");
  scratch_.write("sensors", "");
  driver << height_line(4, 40) << std::flush;
  EXPECT_THAT(heights_at(feed, 4), ElementsAre(40));
  std::ofstream(settings_.sensors) << height_line(5, 50);
  EXPECT_THAT(heights_at(feed, 5), ElementsAre(50));
}

// A driver's file that holds an earlier run of 600 s, at a height of 10 m.
class SensorsAfterARestart : public Sensors {
 protected:
  SensorsAfterARestart() {
    scratch_.write("sensors", lines(1, 600, 10));
    std::filesystem::last_write_time(
        settings_.sensors, std::filesystem::last_write_time(settings_.sensors) + std::chrono::hours(1));
    feed_ = std::make_unique<SensorFeed>(settings_, warn_, feeder_);
  }

  static std::string lines(int from_s, int to_s, double height_m) {
    std::string text;
    for (int second = from_s; second <= to_s; ++second) text += height_line(second, height_m);
    return text;
  }
  void replace(const std::string& text) {
    std::filesystem::rename(scratch_.write("draft", text), settings_.sensors);
  }
  // The driver goes on, at 20 m. Returns the heights that the device gets.
  std::vector<double> drive(int from_s, int to_s) {
    std::vector<double> heights_m;
    for (int second = from_s; second <= to_s; ++second) {
      std::ofstream(settings_.sensors, std::ios::app) << height_line(second, 20);
      std::ranges::copy(heights_at(*feed_, second), std::back_inserter(heights_m));
    }
    return heights_m;
  }

  std::unique_ptr<SensorFeed> feed_;
};

TEST_F(SensorsAfterARestart, ATrimmedFileBringsBackNoEarlierRun) {
  ASSERT_THAT(drive(1, 5), ElementsAre(20, 20, 20, 20, 20));
  replace(lines(3, 600, 10) + lines(1, 5, 20));
  EXPECT_THAT(drive(6, 8), ElementsAre(20, 20, 20));
  replace(lines(599, 600, 10) + lines(1, 8, 20));
  EXPECT_THAT(drive(9, 10), ElementsAre(20, 20));
}

TEST_F(SensorsAfterARestart, AFileThatWasTrimmedWhileTheDaemonWasDownIsTheDriversOnceItWrites) {
  for (const int last_s : {30, 600}) {
    replace(lines(2, last_s, 10));
    feed_ = std::make_unique<SensorFeed>(settings_, warn_, feeder_);
    EXPECT_THAT(heights_at(*feed_, 0), IsEmpty());
    EXPECT_THAT(drive(1, 5), ElementsAre(20, 20, 20, 20, 20)) << last_s;
  }
}

// A file that was written ahead has the same content and dates.
TEST_F(SensorsAfterARestart, OpenSuchAFileGivesNoReadingWhileItsDriverIsSilent) {
  replace(lines(3, 600, 10));
  feed_ = std::make_unique<SensorFeed>(settings_, warn_, feeder_);
  const std::vector<double> heights_m = heights_at(*feed_, 3);
  testing::expect_failure([&] { EXPECT_THAT(heights_m, IsEmpty()); });
}

TEST_F(SensorsAfterARestart, ACopyThatIsWrittenBackOverTheDriversLineBringsBackNoEarlierRun) {
  ASSERT_THAT(drive(1, 2), ElementsAre(20, 20));
  scratch_.write("sensors", "");
  EXPECT_THAT(drive(3, 3), ElementsAre(20));
  std::ofstream(settings_.sensors) << lines(2, 600, 10) + lines(1, 2, 20);
  const std::vector<double> heights_m = drive(4, 9);
  EXPECT_THAT(heights_m, AllOf(::testing::Each(20), ::testing::SizeIs(6)));
}

class SensorsWrittenBack : public SensorsAfterARestart, public ::testing::WithParamInterface<int> {
 protected:
  // Ten readings a second, of which the driver's are at 20 m.
  static std::string tenths(int from, int to, double height_m) {
    std::string text;
    for (int tenth = from; tenth < to; ++tenth)
      text += sensor_json({tenth * kNsPerSecond / 10, hal::BarometerSample{0, height_m}});
    return text;
  }
};

// As by `: > file; filter copy >> file`. The parameter is how many lines the filter writes in 0.1 s.
TEST_P(SensorsWrittenBack, ByAppendingBringBackNoEarlierRun) {
  ASSERT_THAT(drive(1, 5), ElementsAre(20, 20, 20, 20, 20));
  scratch_.write("sensors", "");
  std::ofstream file(settings_.sensors, std::ios::app);
  std::vector<double> heights_m;
  for (int tenth = 51, copied = 10; tenth < 200; ++tenth) {
    const int from = copied;
    if (tenth > 53) copied = std::min(copied + GetParam(), 1200);
    file << tenths(from, copied, 10) << tenths(tenth, tenth + 1, 20) << std::flush;
    std::ranges::copy(heights_at(*feed_, tenth / 10.0), std::back_inserter(heights_m));
  }
  EXPECT_THAT(heights_m, ::testing::Each(20));
  EXPECT_GT(heights_m.size(), 90);
}

INSTANTIATE_TEST_SUITE_P(Lines, SensorsWrittenBack, ::testing::Values(40, 2000));

TEST_F(SensorsAfterARestart, AFileThatIsTrimmedBeforeTheDriversFirstLineGivesNoReading) {
  for (const int first_s : {2, 599}) {
    replace(lines(first_s, 600, 10));
    for (const int later_s : {0, 1, 2, 3}) EXPECT_THAT(heights_at(*feed_, first_s - 2 + later_s), IsEmpty());
  }
}

TEST_F(SensorsAfterARestart, AFileThatIsTrimmedInPlaceIsNotPlayedWhileHalfWritten) {
  ASSERT_THAT(drive(1, 2), ElementsAre(20, 20));
  std::ofstream copy(settings_.sensors);
  EXPECT_THAT(heights_at(*feed_, 2.9), IsEmpty());
  copy << lines(2, 300, 10) << std::flush;
  EXPECT_THAT(heights_at(*feed_, 3), IsEmpty());
  copy << lines(301, 600, 10) << lines(1, 2, 20) << std::flush;
  EXPECT_THAT(drive(4, 6), ElementsAre(20, 20, 20));
}

TEST_F(SensorsAfterARestart, AFileWithLinesTakenOutOfItsEndBringsBackNoEarlierRun) {
  ASSERT_THAT(drive(1, 3), ElementsAre(20, 20, 20));
  replace(lines(1, 590, 10) + lines(1, 2, 20));
  EXPECT_THAT(drive(4, 8), ElementsAre(20, 20, 20, 20, 20));
}

TEST_F(Sensors, ARotationBetweenTwoTurnsLosesNoLine) {
  scratch_.write("sensors", "");
  SensorFeed feed(settings_, warn_, feeder_);
  std::ofstream driver(settings_.sensors);
  driver << height_line(1, 10) << std::flush;
  EXPECT_THAT(heights_at(feed, 1), ElementsAre(10));
  driver << sensor_json({kNsPerSecond, std::vector{parse_neighbour("7=127.0.0.1:7007")}}) << '\n'
         << height_line(2, 20) << std::flush;
  std::filesystem::rename(settings_.sensors, scratch_ / "sensors.1");
  scratch_.write("sensors", height_line(3, 30));
  EXPECT_THAT(at(feed, 1.025).neighbours, ::testing::Optional(ElementsAre(7)));
  EXPECT_THAT(heights_at(feed, 1.05), IsEmpty());
  EXPECT_THAT(heights_at(feed, 3), ElementsAre(20, 30));
}

TEST_F(Sensors, ARunNoticesThatAnEarlierRunsFileIsWrittenAnewAtTheSameLength) {
  scratch_.write("sensors", height_line(1, 10));
  std::filesystem::last_write_time(
      settings_.sensors, std::filesystem::last_write_time(settings_.sensors) + std::chrono::hours(1));
  SensorFeed feed(settings_, warn_, feeder_);
  EXPECT_THAT(heights_at(feed, 1), IsEmpty());
  std::ofstream(settings_.sensors) << height_line(2, 20);
  EXPECT_THAT(heights_at(feed, 2), ElementsAre(20));
}

TEST_F(Sensors, LinesThatAreDatedTooLateHoldBackNoOthers) {
  settings_.samples.start.emplace();
  scratch_.write("sensors", height_line(1, 10) + height_line(200, 20) + height_line(201, 21) +
                                height_line(3, 30) + height_line(4, 40));
  SensorFeed feed(settings_, warn_, feeder_);
  EXPECT_THAT(heights_at(feed, 3), ElementsAre(10, 30));
  EXPECT_THAT(heights_at(feed, 4), ElementsAre(40));
  EXPECT_THAT(heights_at(feed, 200), ElementsAre(20));
  EXPECT_THAT(warnings_, ElementsAre(AllOf(HasSubstr("sensors:4:"), HasSubstr("out of order"))));
}

TEST_F(Sensors, ALiveLineThatIsEarlyHoldsBackNoOthers) {
  ASSERT_EQ(::mkfifo(settings_.sensors.c_str(), 0600), 0);
  SensorFeed feed(settings_, warn_, feeder_);
  scratch_.write("sensors", height_line(3, 30));
  EXPECT_THAT(heights_at(feed, 1.5), IsEmpty());
  scratch_.write("sensors", height_line(2, 20));
  EXPECT_THAT(heights_at(feed, 2), ElementsAre(20));
  EXPECT_THAT(heights_at(feed, 3), ElementsAre(30));
}

TEST_F(Sensors, ASecondRunInARecordedFileIsNotMixedWithTheFirst) {
  settings_.samples.start.emplace();
  std::string text;
  for (const int height_m : {10, 20}) {
    for (int second = 0; second < 200; ++second) text += height_line(second, height_m);
  }
  scratch_.write("sensors", text);
  SensorFeed feed(settings_, warn_, feeder_);
  for (int second = 0; second < 199; ++second)
    EXPECT_THAT(heights_at(feed, second), ElementsAre(10)) << second;
}

TEST_F(Sensors, ADriverThatIsKilledInMidLineCostsItsSuccessorNoLine) {
  const std::string torn =
      height_line(1, 10).substr(0, 30) + sensor_json({0, std::vector{parse_neighbour("7=7007")}});
  scratch_.write("sensors", torn);
  for (const int took_s : {0, 3600}) {
    std::filesystem::last_write_time(settings_.sensors, std::filesystem::last_write_time(settings_.sensors) +
                                                            std::chrono::seconds(took_s));
    SensorFeed feed(settings_, warn_, feeder_);
    EXPECT_THAT(at(feed, 1).neighbours, ::testing::Optional(ElementsAre(7))) << took_s;
  }
  std::filesystem::remove(settings_.sensors);
  ASSERT_EQ(::mkfifo(settings_.sensors.c_str(), 0600), 0);
  SensorFeed feed(settings_, warn_, feeder_);
  scratch_.write("sensors", torn);
  EXPECT_THAT(at(feed, 2).neighbours, ::testing::Optional(ElementsAre(7)));
  EXPECT_THAT(warnings_, ::testing::Contains(HasSubstr("sensors:1:")));
}

TEST_F(Sensors, ALineOfSpacesIsBlank) {
  settings_.samples.start.emplace();
  scratch_.write("sensors", " \t \r\n" + height_line(1, 10));
  SensorFeed feed(settings_, warn_, feeder_);
  EXPECT_THAT(heights_at(feed, 1), ElementsAre(10));
  EXPECT_THAT(warnings_, IsEmpty());
}

TEST_F(Sensors, DriverOnPipesMayComeAndGo) {
  settings_.ranging_requests = scratch_ / "requests";
  ASSERT_EQ(::mkfifo(settings_.sensors.c_str(), 0600), 0);
  ASSERT_EQ(::mkfifo(settings_.ranging_requests.c_str(), 0600), 0);
  SensorFeed feed(settings_, warn_, feeder_);
  now_ = 5;
  receiver_->request_ranging(7, now_);
  EXPECT_THAT(at(feed, 1).ranging, IsEmpty());
  std::string request;
  std::getline(std::ifstream(settings_.ranging_requests), request);
  EXPECT_EQ(request, R"({"at_ns":5,"peer":7})");

  const hal::RangingResult result{7, 10, (LocalNs{1} << 58) + 1, (LocalNs{1} << 58) + 3, 20};
  const std::string line = sensor_json({kNsPerSecond, result});
  scratch_.write("sensors", sensor_json({3600 * kNsPerSecond, result}) + line.substr(0, 30));
  EXPECT_THAT(at(feed, 2).ranging, IsEmpty());
  scratch_.write("sensors", line.substr(30));
  EXPECT_EQ(at(feed, 3).ranging.at(0).peer_received, result.peer_received);
  EXPECT_THAT(warnings_, ElementsAre(HasSubstr("in the future")));
}

TEST_F(Sensors, TimestampsMayCountFrom1970Or1980) {
  ASSERT_EQ(::mkfifo(settings_.sensors.c_str(), 0600), 0);
  SensorFeed feed(settings_, warn_, feeder_);
  constexpr LocalNs kUnix = 1'799'000'000 * kNsPerSecond;
  constexpr LocalNs kGps = 1'483'000'000 * kNsPerSecond;
  const hal::RangingResult result{7, kUnix, kGps, kGps + 500'000, kUnix + 500'200};
  feeder_.push(result, kNsPerSecond);
  scratch_.write("sensors", sensor_json({kNsPerSecond, result}));
  const std::vector<hal::RangingResult> taken = at(feed, 1).ranging;
  ASSERT_EQ(taken.size(), 2);
  for (const hal::RangingResult& each : taken)
    EXPECT_NEAR(relative_nav::to_ranging(each).value_or(relative_nav::Ranging{}).range_m, 30, 0.1);
}

TEST_F(Sensors, ADriverThatComesLateFindsOnlyRecentRequests) {
  settings_.sensors.clear();
  settings_.ranging_requests = scratch_ / "requests";
  ASSERT_EQ(::mkfifo(settings_.ranging_requests.c_str(), 0600), 0);
  SensorFeed feed(settings_, warn_, feeder_);
  for (DeviceId second = 1; second <= 100; ++second) {
    receiver_->request_ranging(second, now_);
    at(feed, second);
  }
  std::ifstream driver(settings_.ranging_requests);
  for (const char* peer : {":98}", ":99}", ":100}"}) {
    std::string request;
    std::getline(driver, request);
    ASSERT_THAT(request, AllOf(::testing::StartsWith("{"), HasSubstr(peer)));
  }
}

TEST_F(Sensors, RequestsThatNobodyReadsNeverBlock) {
  settings_.sensors.clear();
  settings_.ranging_requests = scratch_ / "requests";
  ASSERT_EQ(::mkfifo(settings_.ranging_requests.c_str(), 0600), 0);
  SensorFeed feed(settings_, warn_, feeder_);
  for (int turn = 0; turn < 10'000; ++turn) {
    receiver_->request_ranging(7, now_);
    at(feed, turn);
  }
  EXPECT_THAT(feeder_.take_ranging_requests(), IsEmpty());
}

}  // namespace
}  // namespace canopy::standalone
