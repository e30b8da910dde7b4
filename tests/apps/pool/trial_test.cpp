#include "pool/trial.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "pool/recorded_hardware.h"
#include "pool/survey_check.h"
#include "support/program.h"
#include "support/refusal.h"

namespace canopy::pool {
namespace {

using ::testing::HasSubstr;
using testing::refusal;

class TrialFile : public ::testing::Test {
 protected:
  void SetUp() override {
    const auto scenario = dir_.write("site.toml", "[[venue]]\nname = 'site'\ndevices = 2\n");
    for (const char* id : {"1", "2"}) {
      ASSERT_EQ(
          testing::run_canopy({"generate", scenario, "--out", dir_ / id, "--device", id, "--seconds", "0.01"})
              .status,
          0);
    }
  }

  // Line 1 is the navigation, and each of the three pieces of text follows one fixed line or two.
  Trial read(const std::string& top, const std::string& first = "", const std::string& second = "") {
    const std::string text = "navigation = '1.rnx'\n" + top + "\n[[receiver]]\nsamples = '1.sigmf-meta'\n" +
                             first + "\n[[receiver]]\nsamples = '2.sigmf-meta'\n" + second;
    return read_trial(dir_.write("t.toml", text),
                      [&](const std::string& warning) { warnings_ += warning + "\n"; });
  }
  Trial read_with_distances(const std::string& csv) {
    dir_.write("d.csv", csv);
    return read("distances = 'd.csv'");
  }

  testing::Scratch dir_;
  std::string warnings_;
};

TEST_F(TrialFile, OffsetsGiveDistancesHeightsAndTruth) {
  const Trial trial =
      read("true_origin = [47.6, -122.34, 20]\nfrequency_limit_ppm = 5", "offset_m = [0, 0, 0]",
           "id = 7\noffset_m = [3, 4, 12]\nfrequency_limit_ppm = 0.5\ntime = 2024-03-01T08:00:02.5Z");
  EXPECT_EQ(trial.distances.between(7, 1), 13);
  const Receiver& second = trial.receivers.at(1);
  EXPECT_EQ(second.up_m, 12);
  EXPECT_EQ(trial.site.offsets_m.at(7), Vec3(3, 4, 12));
  EXPECT_NEAR(second.true_place.value_or(gnss::Geodetic{}).height_m, 32, 0.001);
  EXPECT_NEAR(second.true_place.value_or(gnss::Geodetic{}).lat_deg, 47.600036, 1e-6);
  EXPECT_EQ(second.start(), gnss::parse_utc("2024-03-01T08:00:02.5Z"));
  EXPECT_EQ(second.settings.frequency_limit_ppm, 0.5);
  EXPECT_EQ(trial.receivers[0].settings.frequency_limit_ppm, 5);
  EXPECT_THAT(warnings_, AllOf(HasSubstr("using GPS and BeiDou"), Not(HasSubstr("cannot pool"))));
}

// Ten minutes of a log that drifts, and that moves by so much in ten seconds near its end and then back.
std::string sensor_log(double east_m, double up_m) {
  std::string lines;
  double height_m = 20;
  for (int step = 0; step < 6000; ++step) {
    const int way = static_cast<int>(step / 100 == 57) - static_cast<int>(step / 100 == 58);
    const double noise = step % 2 == 0 ? 0.5 : -0.5;
    height_m += 0.001 + way * up_m / 100;
    lines += fmt::format(R"({{"at_ns":{0},"kind":"motion","east_m_s":{1},"north_m_s":0.015}}
{{"at_ns":{0},"kind":"barometer","height_m":{2}}}
)",
                         step * (100 * kNsPerMs), way * east_m / 10 + noise, height_m + noise);
  }
  return lines;
}

TEST_F(TrialFile, AReceiverWhoseSensorsSayThatItMovesLosesItsPlaceInTheSurvey) {
  for (const auto& [east_m, up_m] : {std::pair(0, 0), {6, 0}, {0, 6}}) {
    dir_.write("log.jsonl", sensor_log(east_m, up_m));
    Trial trial = read("", "offset_m = [0, 0, 0]\nsensors = 'log.jsonl'", "offset_m = [30, 0, 0]");
    const bool stands = east_m + up_m == 0;
    EXPECT_EQ(remove_movers(trial).empty(), stands) << east_m << " " << up_m;
    EXPECT_EQ(trial.distances.includes(1), stands);
    EXPECT_EQ(trial.site.offsets_m.contains(1), stands);
  }
}

TEST_F(TrialFile, BadReadingsAreNoMove) {
  dir_.write("log.jsonl",
             sensor_log(0, 0) + R"({"at_ns":600000000000,"kind":"motion","east_m_s":65.535,"north_m_s":0}
{"at_ns":600000000000,"kind":"barometer","height_m":43}
{"at_ns":601000000000,"kind":"barometer","height_m":31}
)");
  Trial trial = read("", "offset_m = [0, 0, 0]\nsensors = 'log.jsonl'", "offset_m = [30, 0, 0]");
  EXPECT_THAT(remove_movers(trial), ::testing::IsEmpty());
}

TEST_F(TrialFile, ABadSensorLineIsNamedAndCostsOnlyItsOwnReading) {
  const std::string bad = R"({"at_ns":1,"kind":"ranging","peer":2,"distance_m":-21.4}
{"at_ns":2,"kind":"motion","east_m_s":NaN,"north_m_s":0}
)";
  const std::string height = R"({"at_ns":0,"kind":"barometer","height_m":20})"
                             "\n";
  dir_.write("log.jsonl", height + bad + height);
  const Trial trial = read("", "sensors = 'log.jsonl'");
  std::string warning;
  RecordedHardware hardware(trial, trial.receivers.at(0), [&](const std::string& text) { warning += text; });
  EXPECT_THAT(warning, AllOf(HasSubstr("log.jsonl:2: `distance_m`"), HasSubstr("1 more")));
  EXPECT_EQ(hardware.poll().barometer.size(), 2);
  dir_.write("log.jsonl", bad);
  EXPECT_THAT(refusal([&] { RecordedHardware(trial, trial.receivers.at(0)); }),
              HasSubstr("log.jsonl:1: `distance_m`"));
}

TEST_F(TrialFile, HeightsCountFromOneOriginWhateverEachRoughPosition) {
  const Trial trial = read("", "offset_m = [0, 0, 5]\nposition = [47.6, -122.34, 25]",
                           "offset_m = [0, 0, 45]\nposition = [47.6, -122.34, 70]");
  const auto reading_m = [&](std::size_t k) {
    return RecordedHardware(trial, trial.receivers.at(k)).poll().barometer.at(0).height_m;
  };
  EXPECT_DOUBLE_EQ(reading_m(1) - reading_m(0), 40);
}

TEST_F(TrialFile, ReceiverWithNoGeometryIsWarnedOf) {
  read("");
  EXPECT_THAT(warnings_, HasSubstr("receiver 2 has no `offset_m`, distance or `sensors`"));
}

TEST_F(TrialFile, FaultsNameTheirLineAndKey) {
  const std::pair<std::array<const char*, 3>, const char*> cases[] = {
      {{"navigaton = 'x'", "", ""}, "t.toml:2: `navigaton` is an unknown key"},
      {{"", "offset_m = [1, 2]", ""}, "t.toml:5: `offset_m` must be [east, north, up]"},
      {{"", "offset_m = [1, 2, nan]", ""}, "`offset_m` must be"},
      {{"", "time = 2024-03-01T08:00:00", ""}, "`time` must be a time with its zone"},
      {{"", "", "time = 2024-03-01T09:00:00Z"}, "check its date and zone"},
      {{"", "", "id = 1"}, "t.toml:8: `id` 1 is taken"},
      {{"", "truth = [47.6, -122.34, 20]", ""}, "for every receiver, or for none"},
      {{"", "truth = [-122.34, 47.6, 20]", ""}, "must be [latitude, longitude, height]"},
      {{"", "", "[[receiver]]\nsamples = '1.sigmf-data'"}, "would be summed twice"},
      {{"", "", "[[receiver]]\nsamples = 'absent.bin'"}, "absent.bin"},
      {{"time_limit_s = '1'", "", ""}, "`time_limit_s` must be a number"},
      {{"systems = ['G', 'E']", "", ""}, "give `galileo_codes`"}};
  for (const auto& fault : cases) {
    EXPECT_THAT(refusal([&] { read(fault.first[0], fault.first[1], fault.first[2]); }),
                HasSubstr(fault.second));
  }
}

TEST_F(TrialFile, DistancesAsASpreadsheetSavesThem) {
  for (const char* csv :
       {"\xEF\xBB\xBF\"from\",\"to\",\"distance_m\"\r\n,,\r\n2, 1, 12.5\r\n1,2,12.50\r\n1,1,0",
        "Distance_m;From;To;note\n12.5;1;2;by tape, twice\n", "from\tto\tdistance_m\t\n1\t2\t12.5\t\n",
        "from,to,distance_m\r1,2,12.5\r", "from;to;distance_m\n1;2;12,5", "from;to;distance_m\n1;2;12,500",
        "from,to,distance_m\n1,2,\"12,5\"", "from\tto\tdistance_m\n1\t2\t12,500\n2\t1\t12,5",
        "sep=;\r\nfrom;to;distance_m\r\n1;2;12.500",
        "Hall, by tape;;\n1 March\n\nfrom;to;distance_m\n1;2;12,5", "from,to,distance_m\n1.0,2.0,12.5",
        "from;to;distance_m\n1,0;2,0;1,25E+01",
        "note,from,to,distance_m\n\"a \"\"long\"\" tape, twice\",1,2,12.5\n6\" pole,2,1,12.5"}) {
    EXPECT_EQ(read_with_distances(csv).distances.between(1, 2), 12.5) << csv;
  }
}

TEST_F(TrialFile, DistancesThatCouldBeMisreadAreRefused) {
  const std::pair<const char*, const char*> cases[] = {
      {"1,2,12,5", "d.csv:2: the row has 4 cells"},
      {"", "holds no distances"},
      {"1,2,12.5 ft", "'12.5 ft' is not a number of metres"},
      {"1,2,-3", "-3 m cannot be"},
      {"1,3,12", "no receiver 3"},
      {"1,2.5,12", "no receiver 2.5"},
      {"1,2,\"1,250\"", "d.csv:2: in '1,250' the mark may be decimal, or may group thousands"},
      {"1,2,\"1,250.5\"", "'1,250.5' is not a number"},
      {"1,2,12\n2,1,13", "d.csv:3: receivers 2 and 1 have another distance"}};
  for (const auto& fault : cases) {
    EXPECT_THAT(refusal([&] { read_with_distances(std::string("from,to,distance_m\n") + fault.first); }),
                HasSubstr(fault.second));
  }
  for (const char* csv : {"from;to;distance_m\n1;2;1.250\n1;1;0,0", "from;to;distance_m\n1;2;1,250\n1;1;0.0",
                          "from;to;distance_m\n1;2;1.250\n1;1;0"})
    EXPECT_THAT(refusal([&] { read_with_distances(csv); }), HasSubstr("may group thousands"));
  EXPECT_THAT(refusal([&] { read_with_distances("1,2,12.5"); }), HasSubstr("no line names the columns"));
}

}  // namespace
}  // namespace canopy::pool
