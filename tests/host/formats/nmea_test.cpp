#include "formats/nmea.h"

#include <gmock/gmock.h>

#include <sstream>

#include "support/outputs.h"

namespace canopy::formats {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using testing::kSomeEpoch;
using testing::some_fix;
using ::testing::StartsWith;

// What lies between $ and *, once the framing has been checked.
std::vector<std::string> bodies_of(const std::string& text) {
  std::vector<std::string> bodies;
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    EXPECT_THAT(line, ::testing::MatchesRegex("\\$(G[PNAB]|PGRME)[A-Z0-9,.-]+\\*[0-9A-F]{2}\r"));
    EXPECT_LE(line.size() + 1, 82);
    int checksum = std::stoi(line.substr(line.size() - 3, 2), nullptr, 16);
    for (const char c : bodies.emplace_back(line.substr(1, line.size() - 5))) checksum ^= c;
    EXPECT_EQ(checksum, 0) << line;
  }
  return bodies;
}

// Those after the date.
std::vector<std::string> sentences(const hal::Output& output) {
  std::string text;
  append_nmea(text, output);
  const std::vector<std::string> bodies = bodies_of(text);
  EXPECT_THAT(bodies.at(0), StartsWith("GPZDA,"));
  return {bodies.begin() + 1, bodies.end()};
}

TEST(Nmea, EveryEpochBeginsWithItsDate) {
  for (const hal::Output& output : {some_fix(kSomeEpoch), testing::no_fix(kSomeEpoch)}) {
    std::string text;
    append_nmea(text, output);
    EXPECT_EQ(bodies_of(text).at(0), "GPZDA,080000.00,01,03,2024,00,00");
  }
}

TEST(Nmea, UndatedSentencesAreInvalidAndStateNoDateAsTrue) {
  std::string text;
  append_undated_nmea(text, 1);
  EXPECT_THAT(bodies_of(text),
              ElementsAre("GPZDA,000002.00,01,01,1900,00,00", "GPGGA,000002.00,,,,,0,00,,,,,,,",
                          "GPRMC,000002.00,V,,,,,,,060180,,,N", "GPGSA,A,1,,,,,,,,,,,,,,,",
                          "GPGBS,000002.00,,,,,,,"));
}

TEST(Nmea, Fix) {
  EXPECT_THAT(sentences(some_fix(kSomeEpoch)),
              ElementsAre("GPGGA,080000.00,4736.00000,N,12220.40000,W,1,05,1.7,42.80,M,-22.3,M,,",
                          "GPRMC,080000.00,A,4736.00000,N,12220.40000,W,2.75,315.0,010324,,,A",
                          "GPGSA,A,3,02,07,13,21,32,,,,,,,,3.1,1.7,2.1",
                          "GPGSV,2,1,05,02,80,010,18,07,30,000,15,13,25,120,19,21,20,240,16",
                          "GPGSV,2,2,05,32,10,000,18", "GPGST,080000.00,,,,,4.00,3.00,6.50",
                          "PGRME,31.3,M,48.0,M,57.3,M", "GPGBS,080000.00,31.3,31.3,48.0,09,,,"));
}

TEST(Nmea, DilutionReachesTheWidestBoundInSentencesOfLegalLength) {
  hal::Output output = testing::fix_of_three_systems(kSomeEpoch);
  for (int prn = 22; prn < 30; ++prn) output.fix.satellites.push_back({prn, 0, 0, 15, 22e6, 40, prn * 12.0});
  output.fix.position = {4.7, 78.8, -210};  // where the geoid is lowest
  output.fix.bound_h_m = 1700;
  output.fix.bound_v_m = 160;
  EXPECT_THAT(sentences(output)[0], HasSubstr(",89.5,-103.00,M,-107.0,M"));
  EXPECT_THAT(sentences(output)[2], HasSubstr(",89.9,89.5,7.0,"));
  // Both bounds have their most digits.
  output.fix.bound_h_m = output.fix.bound_v_m = 1200;
  EXPECT_THAT(sentences(output), ::testing::Contains(StartsWith("PGRME,1200.0,M,1200.0,M,")));
}

TEST(Nmea, WithoutTheGeoidThereIsNoAltitude) {
  hal::Output output = some_fix(kSomeEpoch);
  output.fix.position.lon_deg = 180.001;  // off the geoid's grid, which is as if that were not installed
  EXPECT_THAT(sentences(output)[0], HasSubstr(",,M,,M,,"));
}

// gpsd 3.26 and later drop a dilution over 89.99, and then report an error of a few metres.
TEST(Nmea, FixThatNoDilutionCanDescribeIsInvalid) {
  for (const auto& [horizontal_m, vertical_m] :
       {std::pair{1710, 10}, {10, 1710}, {1300, 1300}, {25'000, 25'000}}) {
    hal::Output output = some_fix(kSomeEpoch);
    output.fix.bound_h_m = horizontal_m;
    output.fix.bound_v_m = vertical_m;
    EXPECT_EQ(sentences(output), sentences(testing::no_fix(kSomeEpoch))) << horizontal_m;
  }
}

TEST(Nmea, GeometryThatGivesNoPositionHasADilutionThatGpsdTakes) {
  hal::Output output = some_fix(kSomeEpoch);
  for (hal::SatelliteReading& satellite : output.fix.satellites) satellite.azimuth_deg = 0;
  EXPECT_THAT(sentences(output)[2], ::testing::EndsWith(",89.9,89.9,89.9"));
}

TEST(Nmea, DirectionsAndErrorsThatAreNotStatedAreLeftOut) {
  hal::Output output = some_fix(kSomeEpoch);
  output.fix.sigma_enu_m.setZero();
  for (hal::SatelliteReading& satellite : output.fix.satellites)
    satellite.elevation_deg = satellite.azimuth_deg = 0;
  EXPECT_THAT(sentences(output),
              ElementsAre(HasSubstr(",05,1.7,"), StartsWith("GPRMC"), HasSubstr(",3.1,1.7,2.1"),
                          "GPGSV,2,1,05,02,,,18,07,,,15,13,,,19,21,,,16", "GPGSV,2,2,05,32,,,18",
                          StartsWith("PGRME"), StartsWith("GPGBS")));
}

TEST(Nmea, MissedEpochIsInvalidAndHasNoPosition) {
  hal::Output output = some_fix(kSomeEpoch);
  output.status = hal::Status::kMissed;
  EXPECT_THAT(sentences(output),
              ElementsAre("GPGGA,080000.00,,,,,0,00,,,,,,,", "GPRMC,080000.00,V,,,,,,,010324,,,N",
                          "GPGSA,A,1,,,,,,,,,,,,,,,", "GPGBS,080000.00,,,,,,,"));
}

TEST(Nmea, EachSystemHasItsOwnSatelliteSentences) {
  EXPECT_THAT(
      sentences(testing::fix_of_three_systems(kSomeEpoch)),
      ElementsAre(StartsWith("GNGGA,080000.00,4736.00000,N,12220.40000,W,1,07,"), StartsWith("GNRMC,"),
                  "GNGSA,A,3,02,07,13,21,32,,,,,,,,3.1,1.7,2.1,1", "GNGSA,A,3,11,,,,,,,,,,,,3.1,1.7,2.1,3",
                  "GNGSA,A,3,45,,,,,,,,,,,,3.1,1.7,2.1,4", StartsWith("GPGSV,2,1,05,"),
                  "GPGSV,2,2,05,32,10,000,18,1", "GAGSV,1,1,01,11,45,090,16,7", "GBGSV,1,1,01,45,55,200,14,3",
                  StartsWith("GNGST,"), StartsWith("PGRME,"), "GNGBS,080000.00,31.3,31.3,48.0,20,,,,4,3"));
}

TEST(Nmea, ThirteenthSatelliteOfASystemIsListedAsUsed) {
  hal::Output output = some_fix(kSomeEpoch);
  for (int prn = 22; prn < 30; ++prn) output.fix.satellites.push_back({prn, 0, 0, 15, 22e6, 40, prn * 12.0});
  EXPECT_THAT(sentences(output)[3], StartsWith("GPGSA,A,3,29,,"));
}

TEST(Nmea, UnmeasuredSpeedAndCourseAreEmpty) {
  hal::Output output = some_fix(kSomeEpoch);
  output.fix.velocity_enu_m_s.setZero();
  EXPECT_EQ(sentences(output)[1], "GPRMC,080000.00,A,4736.00000,N,12220.40000,W,,,010324,,,A");
}

TEST(Nmea, SpeedAndCourseAreLeftOutUnlessTheDeviceKnowsThem) {
  const auto text_of = [](bool horizontal, bool climb) {
    hal::Output output = some_fix(kSomeEpoch);
    output.fix.set_known_velocity(horizontal, climb);
    return sentences(output)[1];
  };
  EXPECT_THAT(text_of(false, true), HasSubstr(",W,,,010324,"));
  EXPECT_THAT(text_of(true, false), HasSubstr(",W,2.75,315.0,010324,"));
}

TEST(Nmea, MinutesCarryIntoDegreesSouthAndEast) {
  hal::Output output = some_fix(kSomeEpoch);
  output.fix.position = {-8.99999999999, 0.5, -1234.5};
  EXPECT_THAT(sentences(output)[0], HasSubstr(",0900.00000,S,00030.00000,E,"));
}

TEST(Nmea, DateIsUtcAcrossMidnight) {
  EXPECT_THAT(sentences(some_fix(kSomeEpoch - 8 * 3600 - 1))[1],
              AllOf(StartsWith("GPRMC,235959.00"), HasSubstr(",290224,")));
}

TEST(Nmea, HasNoTraceOfAnEstimate) {
  hal::Output output = testing::no_fix(kSomeEpoch);
  const std::vector<std::string> without = sentences(output);
  output.estimate = {47.5, -122.25, 8, 3};
  EXPECT_EQ(sentences(output), without);
}

}  // namespace
}  // namespace canopy::formats
