// `canopy export`, and RTKLIB on what it writes.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "client/calendar.h"
#include "client/json.h"
#include "support/outputs.h"
#include "support/program.h"

namespace canopy::formats {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using testing::kSomeEpoch;
using testing::no_fix;
using ::testing::Not;
using testing::run_canopy;
using testing::some_fix;

class Export : public ::testing::Test {
 protected:
  void record(const std::vector<hal::Output>& outputs) {
    std::string text;
    for (const hal::Output& output : outputs) client::append_json(text, output);
    std::filesystem::create_directories(run_ / "outputs");
    run_.write("outputs/" + std::to_string(outputs.at(0).device) + ".jsonl", text);
  }

  testing::Scratch run_;
};

TEST_F(Export, GeoJsonTrackBreaksAtGapsAndAtTheAntimeridian) {
  record({some_fix(1), some_fix(2), no_fix(3), some_fix(4), some_fix(5), some_fix(6), some_fix(8)});
  std::vector<hal::Output> crossing{some_fix(9, 8), some_fix(10, 8)};
  crossing[0].fix.position.lon_deg = 179.99999;
  crossing[1].fix.position.lon_deg = -179.99999;
  record(crossing);

  const auto json = nlohmann::json::parse(run_canopy({"export", "geojson", run_.path()}).out);
  const auto& features = json["features"];
  ASSERT_EQ(features.size(), 9);
  EXPECT_THAT(features[0]["geometry"]["coordinates"], ElementsAre(-122.34, 47.6, 20.5));
  EXPECT_EQ(features[0]["properties"]["bound_h_m"], 31.25);
  EXPECT_EQ(features[0]["properties"]["time"], "1980-01-06T00:00:02Z");
  EXPECT_EQ(features[8]["geometry"]["type"], "MultiLineString");
  EXPECT_THAT(features[8]["geometry"]["coordinates"],
              ElementsAre(::testing::SizeIs(2), ::testing::SizeIs(3)));
  EXPECT_EQ(features[7]["geometry"]["type"], "Point");
}

TEST_F(Export, GeoJsonHasATrackForEachOfTwoInterleavedDevices) {
  record({some_fix(1, 7), some_fix(1, 8), some_fix(2, 7), some_fix(2, 8), some_fix(3, 8)});
  const auto features =
      nlohmann::json::parse(run_canopy({"export", "geojson", run_ / "outputs/7.jsonl"}).out).at("features");
  ASSERT_EQ(features.size(), 7);
  EXPECT_THAT(features[5]["geometry"]["coordinates"], ElementsAre(::testing::SizeIs(2)));
  EXPECT_THAT(features[6]["geometry"]["coordinates"], ElementsAre(::testing::SizeIs(3)));
  EXPECT_EQ(features[6]["properties"]["device"], "8");
}

TEST_F(Export, StatesTheSoundBoundsOnlyIfAskedAndIfALineHasThem) {
  std::vector<hal::Output> outputs{some_fix(1), some_fix(2)};
  for (hal::Output& output : outputs) output.fix.bound_h_m = output.fix.bound_v_m = 13'200;
  outputs[0].fix.sound_bound_h_m = 42;
  outputs[0].fix.sound_bound_v_m = 90;
  outputs[1].fix.sound_bound_h_m = outputs[1].fix.sound_bound_v_m = 0;
  record(outputs);
  EXPECT_THAT(run_canopy({"export", "nmea", run_.path()}).out, Not(HasSubstr("PGRME")));
  EXPECT_THAT(run_canopy({"export", "nmea", run_.path(), "--bound", "sound"}).out,
              AllOf(HasSubstr("PGRME,42.0,M,90.0,M"), HasSubstr("RMC,000003.00,V")));
  const auto features =
      nlohmann::json::parse(run_canopy({"export", "geojson", run_.path(), "--bound", "sound"}).out)
          .at("features");
  EXPECT_EQ(features[0]["properties"]["radius_m"], 42);
  EXPECT_EQ(features[0]["properties"]["bound_h_m"], 13'200);
  EXPECT_EQ(features[1]["properties"]["radius_m"], 13'200);

  const testing::Outcome wrong = run_canopy({"export", "nmea", run_.path(), "--bound", "tight"});
  EXPECT_EQ(wrong.status, 2);
  EXPECT_THAT(wrong.err, HasSubstr("--bound is `strict` or `sound`"));
}

TEST_F(Export, WhatALineLacksIsNotWrittenAsZero) {
  const auto file = run_.write(
      "old.jsonl", R"({"device":"1","epoch":5,"status":"fix","peers":0,"lat_deg":1,"lon_deg":2,"height_m":3,)"
                   R"("bound_h_m":40,"bound_v_m":50,"confidence":0.5,"grids":[],)"
                   R"("satellites":[{"id":"G02","code_phase_chips":1,"doppler_hz":2,"cn0_dbhz":40}]})");
  EXPECT_THAT(run_canopy({"export", "geojson", file}).out,
              AllOf(HasSubstr("bound_h_m"), Not(HasSubstr("velocity"))));
  EXPECT_THAT(run_canopy({"export", "nmea", file}).out, AllOf(HasSubstr(",02,,,40*"), Not(HasSubstr("GST"))));
  const testing::Outcome rinex = run_canopy({"export", "rinex", file});
  EXPECT_EQ(rinex.status, 2);
  EXPECT_THAT(rinex.err, HasSubstr("no pseudoranges"));

  std::string again;
  client::append_json(again, client::parse_json(testing::read_text(file)).output);
  for (const char* name : {"pseudorange", "elevation", "azimuth", "sigma", "velocity"})
    EXPECT_THAT(again, Not(HasSubstr(name)));

  hal::Output output = some_fix(kSomeEpoch);
  output.fix.satellites[0].pseudorange_m = 0;
  record({output});
  EXPECT_THAT(run_canopy({"export", "rinex", run_.path()}).out,
              HasSubstr("\nG02                     -1200.250"));
}

TEST_F(Export, LeapSecondIsSecondSixtyWhetherListedOrAnnounced) {
  gnss::NavigationData navigation;
  navigation.next_leap_seconds = 19;
  navigation.next_leap = gnss::parse_utc("2027-01-01T00:00:00Z") + 1;
  for (const char* year : {"2016", "2026"}) {
    const Epoch first = gnss::parse_utc(std::string(year) + "-12-31T23:59:59Z").seconds - 1;
    std::vector<hal::Output> outputs;
    for (Epoch epoch = first; epoch < first + 4; ++epoch)
      client::set_leap_seconds(outputs.emplace_back(some_fix(epoch)), navigation);
    record(outputs);
    EXPECT_THAT(run_canopy({"export", "nmea", run_.path()}).out,
                ::testing::ContainsRegex("RMC,235959.*RMC,235960[^$]*,3112.*RMC,000000.*RMC,000001"))
        << year;
    EXPECT_EQ(client::utc_text_of_fix(outputs[1]), std::string(year) + "-12-31T23:59:60Z");
  }
}

TEST_F(Export, UtcAllowsForALeapSecondNewerThanTheRelease) {
  hal::Output output = some_fix(kSomeEpoch);
  output.unlisted_leap_seconds = 1;
  record({output});
  EXPECT_THAT(run_canopy({"export", "nmea", run_.path()}).out, HasSubstr("RMC,075959.00,"));
}

TEST_F(Export, DeviceWithNoFix) {
  record({no_fix(1)});
  EXPECT_TRUE(
      nlohmann::json::parse(run_canopy({"export", "geojson", run_.path()}).out).at("features").empty());
  EXPECT_THAT(run_canopy({"export", "nmea", run_.path()}).out, HasSubstr(",V,"));
  const testing::Outcome rinex = run_canopy({"export", "rinex", run_.path()});
  EXPECT_EQ(rinex.status, 2);
  EXPECT_THAT(rinex.err, HasSubstr("no fix"));
}

TEST_F(Export, RinexNeedsOneDeviceAndIsInGpsTime) {
  record({some_fix(kSomeEpoch, 7)});
  record({some_fix(kSomeEpoch, 8)});
  EXPECT_THAT(run_canopy({"export", "rinex", run_.path()}).err, HasSubstr("--device"));
  EXPECT_THAT(run_canopy({"export", "rinex", run_.path(), "--device", "8"}).out,
              HasSubstr("END OF HEADER       \n> 2024 03 01 08 00 18.0000000  0  5\n"
                        "G02  21000000.000       -1200.250          17.500\n"));
}

TEST_F(Export, RinexHasEachEpochOnce) {
  record({some_fix(kSomeEpoch), some_fix(kSomeEpoch), some_fix(kSomeEpoch + 1), some_fix(kSomeEpoch + 1)});
  const std::string rinex = run_canopy({"export", "rinex", run_.path()}).out;
  EXPECT_EQ(std::ranges::count(rinex, '>'), 2) << rinex;
}

TEST_F(Export, RinexHasTheObservationsOfEverySystem) {
  record({testing::fix_of_three_systems(kSomeEpoch)});
  EXPECT_THAT(run_canopy({"export", "rinex", run_.path()}).out,
              AllOf(HasSubstr("E    3 C1C D1C S1C"), HasSubstr("C    3 C1P D1P S1P"),
                    HasSubstr("\nE11  26000000.000"), HasSubstr("\nC45  27000000.000")));
}

TEST(Rtklib, GetsThePooledPositionFromTheObservations) {
  const testing::Scratch scratch;
  const auto scenario = scratch.write(
      "hall.toml", "duration_s = 30\n[[venue]]\nname = 'hall'\ndevices = 20\nchurn_per_min = 0\n");
  ASSERT_EQ(
      run_canopy({"run", scenario, "--out", scratch / "run", "--virtual", "--signal", "correlator"}).status,
      0);
  ASSERT_EQ(run_canopy({"generate", scenario, "--out", scratch / "sky", "--seconds", "0.01"}).status, 0);
  const auto observations =
      scratch.write("3.obs", run_canopy({"export", "rinex", scratch / "run", "--device", "3"}).out);
  const auto options = scratch.write(
      "rtklib.conf", "pos1-ionoopt=brdc\npos1-tropopt=saas\nstats-errphase=0.1\nout-timeform=tow\n");
  const testing::Outcome rtklib = testing::run_program(
      {"rnx2rtkp", "-k", options, "-p", "0", "-m", "5", "-e", observations, scratch / "sky.rnx"});

  std::map<Epoch, Vec3> truth;
  std::istringstream truth_lines(testing::read_text(scratch / "run/truth/3.jsonl"));
  for (std::string line; std::getline(truth_lines, line);) {
    const auto json = nlohmann::json::parse(line);
    truth[json["epoch"]] = gnss::to_ecef({json["lat_deg"], json["lon_deg"], json["height_m"]});
  }
  std::vector<double> errors_m;
  std::istringstream solutions(rtklib.out);
  for (std::string line; std::getline(solutions, line);) {
    Epoch week = 0;
    double second = 0;
    Vec3 ecef;
    if (!(std::istringstream(line) >> week >> second >> ecef.x() >> ecef.y() >> ecef.z())) continue;
    errors_m.push_back((ecef - truth.at(week * 604800 + std::llround(second) - 1)).norm());
  }
  ASSERT_GE(errors_m.size(), 20) << rtklib.out;
  std::ranges::sort(errors_m);
  RecordProperty("median_3d_error_m", std::to_string(errors_m[errors_m.size() / 2]));
  EXPECT_LT(errors_m[errors_m.size() / 2], 20);
}

}  // namespace
}  // namespace canopy::formats
