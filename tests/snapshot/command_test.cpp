// canopy acquire and canopy solve, on recordings that canopy generate makes.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>

#include "gnss/geodesy.h"
#include "support/program.h"

namespace canopy::snapshot {
namespace {

using nlohmann::json;
using ::testing::HasSubstr;
using testing::Outcome;
using testing::run_canopy;

std::vector<json> lines_of(const std::string& text) {
  std::istringstream lines(text);
  std::vector<json> parsed;
  for (std::string line; std::getline(lines, line);) parsed.push_back(json::parse(line));
  return parsed;
}

Vec3 ecef_of(const json& line) { return gnss::to_ecef({line["lat_deg"], line["lon_deg"], line["height_m"]}); }

class SnapshotCommands : public ::testing::Test {
 protected:
  // One device that stands under an open sky. Returns its truth.
  json generate(const std::string& rate, const std::string& events = "",
                const std::string& cn0 = "[42, 45]") {
    const auto scenario =
        scratch.write("open.toml",
                      "duration_s = 5\n[[venue]]\nname = \"open\"\ndevices = 1\nwalking = 0\n"
                      "rician_k_db = 40\nshared_excess_m = 0\ncn0_dbhz = " +
                          cn0 + "\n" + events);
    EXPECT_EQ(run_canopy({"generate", scenario, "--out", name, "--rate", rate, "--seconds", "1.1"}).status,
              0);
    return lines_of(testing::read_text(name + ".truth.jsonl")).at(0);
  }
  Outcome solve(std::vector<std::string> options) {
    options.insert(options.begin(), {"solve", name, "--nav", name + ".rnx", "--json", "--ppm", "2"});
    return run_canopy(options);
  }
  double worst_error_m(const json& truth, const std::vector<std::string>& options, std::size_t fixes) {
    const std::vector<json> lines = lines_of(solve(options).out);
    EXPECT_EQ(lines.size(), fixes);
    double worst_m = 0;
    for (const json& line : lines) {
      const Vec3 error =
          gnss::enu_from_ecef(gnss::to_geodetic(ecef_of(truth))) * (ecef_of(line) - ecef_of(truth));
      worst_m = std::max(worst_m, error.head<2>().norm());
    }
    return worst_m;
  }
  Outcome acquire_raw(const std::string& bytes) {
    return run_canopy(
        {"acquire", scratch.write("raw", bytes), "--format", "ci8", "--rate", "2.048e6", "--ppm", "0"});
  }

  testing::Scratch scratch;
  std::string name = scratch / "made";
};

TEST_F(SnapshotCommands, SolvesFromFortyKilometresAndHalfAMinuteOff) {
  const json truth = generate("2.048e6");
  EXPECT_LT(worst_error_m(truth,
                          {"--ms", "12", "--every", "0.25", "--near", "47.9,-122.6", "--time",
                           "2024-03-01T07:59:30Z", "--time-limit", "40"},
                          5),
            30);
  const Outcome inverted = solve({"--ms", "12", "--invert-q"});
  EXPECT_EQ(inverted.status, 2);
  EXPECT_THAT(inverted.err, HasSubstr("sense of Q"));
}

TEST_F(SnapshotCommands, AWideRecordingIsGoodToMetres) {
  EXPECT_LT(worst_error_m(generate("5e6"), {"--every", "0.5"}, 3), 6);
}

TEST_F(SnapshotCommands, AJammerDoesNotGetInByTheSidelobes) {
  const json truth =
      generate("5e6", "[[event]]\nat_s = 0\nfor_s = 5\nkind = \"jammer\"\njn_db = 25\noffset_hz = 1500100\n");
  EXPECT_LT(worst_error_m(truth, {"--every", "0.5"}, 3), 15);
}

TEST_F(SnapshotCommands, AVeryStrongSatelliteMakesNoGhosts) {
  generate("2.048e6",
           "[[event]]\nat_s = 0\nfor_s = 5\nkind = \"strong_satellite\"\nsatellites = 1\ncn0_dbhz = 55\n",
           "[0, 1]");
  const std::vector<json> found = lines_of(run_canopy({"acquire", name, "--json", "--ppm", "2"}).out);
  ASSERT_EQ(found.size(), 1);
  EXPECT_NEAR(found[0]["cn0_dbhz"].get<double>(), 55, 4);
}

TEST_F(SnapshotCommands, NamesNoiseSilenceAndACutOffFile) {
  std::mt19937 random(1);
  std::string noise(4096 * 20, '\0');
  for (char& value : noise)
    value = static_cast<char>(std::lround(std::normal_distribution(0.0, 10.0)(random)));
  const Outcome empty_sky = acquire_raw(noise);
  EXPECT_EQ(empty_sky.status, 1);
  EXPECT_THAT(empty_sky.err, HasSubstr("no satellite in 20 ms"));
  EXPECT_THAT(acquire_raw(std::string(noise.size(), '\7')).err, HasSubstr("raw: the front end is silent"));
  EXPECT_THAT(acquire_raw(noise.substr(0, 9000)).err, HasSubstr("cut off: it holds 2 ms"));
}

}  // namespace
}  // namespace canopy::snapshot
