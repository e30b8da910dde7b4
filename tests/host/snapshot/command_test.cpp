// canopy acquire and canopy solve, on recordings that canopy generate makes.
#include <gmock/gmock.h>

#include <complex>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>
#include <regex>

#include "gnss/codes.h"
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
  json generate(const std::string& rate, const std::string& events = "", const std::string& cn0 = "[42, 45]",
                const std::string& systems = R"(["G"])") {
    const auto scenario = scratch.write(
        "open.toml", top + "systems = " + systems +
                         "\nduration_s = 5\n[[venue]]\nname = \"open\"\ndevices = 1\nwalking = 0\n"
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

  std::string top;  // of the scenario
  testing::Scratch scratch;
  std::string name = scratch / "made";
};

TEST_F(SnapshotCommands, AListedSnapshotThatTheNavigationFileMissesCostsNoOther) {
  generate("2.048e6");
  json file;
  for (const char* time : {"2024-03-01T08:00:00", "2000-01-01T00:00:00", "2024-03-01T08:00:02"})
    file["snapshots"].push_back({{"timestamp", time}, {"data", std::string(8184, 'A')}});
  const Outcome outcome = run_canopy({"solve", scratch.write("walk.json", file.dump()), "--nav",
                                      name + ".rnx", "--near", "47.6,-122.3", "--json"});
  EXPECT_EQ(outcome.status, 2);
  EXPECT_THAT(outcome.err, HasSubstr("stale ephemeris"));
  EXPECT_EQ(lines_of(outcome.out).size(), 2);
}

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

TEST_F(SnapshotCommands, AJammerInTheSidelobesCostsLittle) {
  const json truth =
      generate("5e6", "[[event]]\nat_s = 0\nfor_s = 5\nkind = \"jammer\"\njn_db = 25\noffset_hz = 1500100\n");
  EXPECT_LT(worst_error_m(truth, {"--every", "0.5"}, 3), 15);
}

// The sum of three Gold codes is another of their family, as those of QZSS and SBAS are.
TEST_F(SnapshotCommands, AStrongSatelliteThatIsNotSearchedForMakesNoGhosts) {
  constexpr double kRateHz = 2.048e6;
  constexpr double kSigma = 20;
  // Each of these noises raises one leak above the others.
  for (const int seed : {8, 20, 29, 53}) {
    std::mt19937 random(seed);
    std::normal_distribution<double> noise(0, kSigma);
    const auto code = [](int number) {
      return gnss::CodeBook().primary({gnss::System::kGps, number}, gnss::Component::kData);
    };
    const std::array codes{code(6), code(13), code(26)};
    const double amplitude = kSigma * std::sqrt(2 * 1e5 / kRateHz);
    std::string bytes;
    for (int k = 0; k < 2048 * 64; ++k) {
      const int chip = k * gnss::kCodeChips / 2048 % gnss::kCodeChips;
      const std::complex<double> signal = std::polar(amplitude, 2 * M_PI * 470 * k / kRateHz) *
                                          (1.0 * codes[0][chip] * codes[1][chip] * codes[2][chip]);
      for (const double part : {signal.real(), signal.imag()})
        bytes += static_cast<char>(std::lround(part + noise(random)));
    }
    const Outcome outcome = run_canopy({"acquire", scratch.write("raw", bytes), "--format", "ci8", "--rate",
                                        "2.048e6", "--ppm", "0", "--systems", "G", "--json"});
    EXPECT_EQ(outcome.out, "") << seed;
    EXPECT_THAT(outcome.err, HasSubstr("no satellite"));
  }
}

TEST_F(SnapshotCommands, AVeryStrongSatelliteMakesNoGhosts) {
  generate("2.048e6",
           "[[event]]\nat_s = 0\nfor_s = 5\nkind = \"strong_satellite\"\nsatellites = 1\ncn0_dbhz = 55\n",
           "[0, 1]");
  const std::vector<json> found = lines_of(run_canopy({"acquire", name, "--json", "--ppm", "2"}).out);
  ASSERT_EQ(found.size(), 1);
  EXPECT_NEAR(found[0]["cn0_dbhz"].get<double>(), 55, 4);
}

TEST_F(SnapshotCommands, ThreeSystemsAreUsedInEitherBandAndGalileoOnlyWithItsCodes) {
  for (const auto& [rate, within_m] : {std::pair("4.096e6", 4), {"2.048e6", 7}}) {
    const json truth = generate(rate, "", "[42, 45]", R"(["G", "E", "C"])");
    const std::vector<std::string> options = {"--ms", "24", "--galileo-codes", name + ".galileo.txt"};
    EXPECT_LT(worst_error_m(truth, options, 2), within_m) << rate;
    EXPECT_GE(lines_of(solve(options).out).at(0)["satellites"].size() + 2, truth["satellites"].size())
        << rate;
  }
  const Outcome without = solve({"--ms", "12"});
  EXPECT_THAT(without.err, HasSubstr("using GPS and BeiDou"));
  EXPECT_THAT(without.out,
              ::testing::AllOf(HasSubstr(R"("id":"C)"), ::testing::Not(HasSubstr(R"("id":"E)"))));
}

TEST_F(SnapshotCommands, SolvesWithoutGps) {
  const json truth = generate("4.096e6", "", "[42, 45]", R"(["E", "C"])");
  EXPECT_LT(worst_error_m(truth, {"--ms", "12", "--galileo-codes", name + ".galileo.txt"}, 2), 8);
}

TEST_F(SnapshotCommands, AFastReceiverGetsTheDopplersThatAcquireFinds) {
  for (const std::string speed : {"80", "100"}) {
    generate("2.048e6", "[[event]]\nat_s = 0\nfor_s = 5\nkind = \"carry\"\nspeed_m_s = " + speed + "\n");
    for (const std::string skip : {"0.1", "0.9"}) {
      std::map<std::string, double> acquired;
      for (const json& line : lines_of(
               run_canopy({"acquire", name, "--json", "--ppm", "2", "--systems", "G", "--skip", skip}).out)) {
        acquired[line["id"]] = line["doppler_hz"];
      }
      const json fix =
          lines_of(solve({"--skip", "0.1", "--every", "0.8"}).out).at(skip == "0.1" ? 0 : 1)["snapshot"];
      ASSERT_EQ(fix["satellites"].size(), acquired.size());
      for (const json& satellite : fix["satellites"])
        EXPECT_NEAR(satellite["doppler_hz"].get<double>(), acquired[satellite["id"]], 5);
    }
  }
}

// The satellites of a generated recording again, as square chips with two samples in each.
TEST_F(SnapshotCommands, ChipsLockedToTheSamplesLowerTheConfidence) {
  constexpr double kRateHz = 2 * gnss::kChipRateHz;
  const json truth = generate("2.046e6");
  const json filtered = lines_of(solve({"--ms", "20"}).out).at(0);
  EXPECT_GT(filtered["confidence"], 0.5);
  std::mt19937 random(1);
  std::normal_distribution<float> noise;
  std::vector<std::complex<float>> samples(21 * 2046);
  for (std::complex<float>& sample : samples) sample = {noise(random), noise(random)};
  for (const json& satellite : filtered["snapshot"]["satellites"]) {
    const auto id = gnss::parse_satellite(satellite["id"].get<std::string>()).value_or(gnss::SatelliteId{});
    const gnss::Code code = gnss::CodeBook().primary(id, gnss::Component::kData);
    const double doppler_hz = satellite["doppler_hz"];
    for (std::size_t n = 0; n < samples.size(); ++n) {
      const double chips =
          satellite["code_phase_chips"].get<double>() + n * 0.5 * (1 + doppler_hz / gnss::kCarrierHz);
      samples[n] += std::complex<float>(std::polar(0.17, 2 * kPi * doppler_hz * n / kRateHz) *
                                        (1.0 * code[static_cast<int>(chips) % code.size()]));
    }
  }
  scratch.write("made.sigmf-data",
                std::string(reinterpret_cast<const char*>(samples.data()), 8 * samples.size()));
  const json square = lines_of(solve({"--ms", "20", "--format", "cf32"}).out).at(0);
  EXPECT_LT(square["confidence"], 0.15);
  EXPECT_LT(worst_error_m(truth, {"--ms", "20", "--format", "cf32"}, 1), square["snapshot"]["bound_h_m"]);
}

TEST_F(SnapshotCommands, ACombOfSpursIsNoSatellite) {
  constexpr double kRateHz = 4e6;
  // Lines that stand well out of the snapshot's spectrum, and many more that hardly do.
  for (const auto& [spacing_hz, spurs, power] : {std::tuple(8000, 121, 0.25), {1000, 1500, 0.2}}) {
    std::mt19937 random(1);
    std::normal_distribution<double> noise(0, std::sqrt(0.5));
    std::vector<std::complex<double>> period(4000);
    for (int k = -spurs / 2; k < spurs - spurs / 2; ++k) {
      const double phase = 10 * noise(random);
      for (std::size_t n = 0; n < period.size(); ++n)
        period[n] += std::polar(std::sqrt(power / spurs), phase + 2 * kPi * k * spacing_hz * n / kRateHz);
    }
    std::vector<std::complex<float>> samples(61 * period.size());
    for (std::size_t n = 0; n < samples.size(); ++n) {
      samples[n] = period[n % period.size()] * std::polar(1.0, 2 * kPi * 137 * n / kRateHz) +
                   std::complex(noise(random), noise(random));
    }
    const auto file = scratch.write(
        "spurs", std::string(reinterpret_cast<const char*>(samples.data()), 8 * samples.size()));
    const Outcome outcome =
        run_canopy({"acquire", file, "--format", "cf32", "--rate", "4e6", "--ppm", "0", "--systems", "G"});
    EXPECT_EQ(outcome.out, "") << spacing_hz;
    EXPECT_EQ(outcome.status, 1);
  }
}

TEST_F(SnapshotCommands, SamplesThatSlipGiveTheRightFixOrNone) {
  constexpr std::size_t kBytesPerMs = 2 * 4096;
  const json truth = generate("4.096e6", "", "[42, 45]", R"(["G", "C"])");
  const std::string whole = testing::read_text(name + ".sigmf-data").substr(0, 70 * kBytesPerMs);
  for (const auto& [samples, at_ms] : {std::pair{0, 0}, {2, 24}, {6, 30}, {6, 57}, {500, 35}}) {
    scratch.write("made.sigmf-data",
                  std::string(whole).erase(at_ms * kBytesPerMs, 2 * static_cast<std::size_t>(samples)));
    const json line = lines_of(solve({}).out).at(0);
    if (samples > 0 && at_ms < 40) {
      EXPECT_EQ(line.value("reason_code", ""), "samples_lost") << samples << " at " << at_ms;
    } else {
      EXPECT_LT((ecef_of(line) - ecef_of(truth)).norm(), 30) << samples << " at " << at_ms;
    }
  }
}

TEST_F(SnapshotCommands, ItsLinesExportAsATrack) {
  generate("2.048e6");
  const auto lines = scratch.write("lines.jsonl", solve({"--ms", "12", "--every", "0.5"}).out);
  const json features = json::parse(run_canopy({"export", "geojson", lines}).out)["features"];
  ASSERT_EQ(features.size(), 4);
  EXPECT_EQ(features[2]["properties"]["time"], "2024-03-01T08:00:01Z");
  EXPECT_EQ(features[3]["geometry"]["coordinates"][0].size(), 3);
}

TEST_F(SnapshotCommands, ALineIsTrueOfTheSecondThatItNames) {
  const json truth = generate("4.096e6", "[[event]]\nat_s = 0\nfor_s = 5\nkind = 'carry'\nspeed_m_s = 100\n",
                              "[42, 45]", R"(["G", "C"])");
  for (const char* stamp : {"2024-03-01T08:00:00Z", "2024-03-01T08:00:08Z"}) {
    const json line = lines_of(solve({"--skip", "0.6", "--time", stamp}).out).at(0);
    EXPECT_EQ(line["epoch"], truth["epoch"]);
    EXPECT_LT((ecef_of(line) - ecef_of(truth)).norm(), 10);
    EXPECT_NEAR((ecef_of(line["snapshot"]) - ecef_of(truth)).norm(), 37, 10);
    EXPECT_GT(line["bound_h_m"], line["snapshot"]["bound_h_m"].get<double>() + 37);
    EXPECT_NEAR(line["velocity_enu_m_s"][0].get<double>(), 100, 3);
    EXPECT_GT(line["sigma_enu_m"][0], 0);
    std::map<std::string, json> seen;
    for (const json& satellite : truth["satellites"]) seen[satellite["id"]] = satellite;
    for (const json& satellite : line["satellites"]) {
      const json& right = seen.at(satellite["id"]);
      EXPECT_NEAR(satellite["code_phase_chips"].get<double>(), right["code_phase_chips"].get<double>(), 0.1);
      EXPECT_NEAR(satellite["doppler_hz"].get<double>(), right["doppler_hz"].get<double>(), 15);
      EXPECT_GT(satellite["pseudorange_m"], 19e6);
      EXPECT_GT(satellite["elevation_deg"], 5);
    }
  }
}

TEST_F(SnapshotCommands, EpochsNeverGoBack) {
  generate("2.048e6");
  std::vector<Epoch> epochs;
  for (const json& line : lines_of(solve({"--ms", "12", "--every", "0.04"}).out))
    epochs.push_back(line["epoch"]);
  ASSERT_GT(epochs.size(), 20);
  EXPECT_TRUE(std::ranges::is_sorted(epochs));
}

TEST_F(SnapshotCommands, ALineCarriesALeapSecondThatOnlyTheFileKnows) {
  top = "start = 2028-03-01T08:00:00Z\n";
  generate("2.048e6");
  scratch.write("made.rnx", std::regex_replace(testing::read_text(name + ".rnx"),
                                               std::regex("    18(.*LEAP SECONDS)"), "    19$1"));
  const json line = lines_of(solve({"--skip", "0.9"}).out).at(0);
  EXPECT_EQ(line["unlisted_leap_seconds"], 1);
  EXPECT_THAT(line["utc"].get<std::string>(), HasSubstr("08:00:00"));
}

TEST_F(SnapshotCommands, AFalseCountOfLeapSecondsIsNamedAndMovesNoTime) {
  generate("2.048e6");
  scratch.write("made.rnx", std::regex_replace(testing::read_text(name + ".rnx"),
                                               std::regex("    18(.*LEAP SECONDS)"), "    20$1"));
  const Outcome solved = solve({});
  EXPECT_EQ(lines_of(solved.out).at(0)["utc"], "2024-03-01T08:00:00Z");
  EXPECT_THAT(solved.err, HasSubstr("20 leap seconds is impossible"));
}

// Each end of a snapshot finds either twin of a satellite, so the ends often seem to differ by a jump.
TEST_F(SnapshotCommands, AWrongIfIsNeverTakenForLostSamples) {
  generate("4.092e6");
  const std::vector<json> lines = lines_of(solve({"--if", "1.023e6", "--every", "0.1"}).out);
  EXPECT_EQ(lines.size(), 11);
  for (const json& line : lines) EXPECT_THAT(line.value("reason", ""), HasSubstr("check --if"));
}

TEST_F(SnapshotCommands, ALossOfOneChipIsNotTakenForAWrongIf) {
  generate("4.092e6");
  constexpr std::size_t kBytesInMs = 2 * 4092;
  scratch.write("made.sigmf-data", testing::read_text(name + ".sigmf-data").erase(30 * kBytesInMs, 8));
  EXPECT_EQ(lines_of(solve({}).out).at(0)["reason_code"], "samples_lost");
  EXPECT_THAT(run_canopy({"acquire", name, "--ppm", "2", "--systems", "G"}).err, HasSubstr("lost samples"));
}

TEST_F(SnapshotCommands, AForgottenIfOfTheChipRateIsNamed) {
  generate("4.092e6");
  std::string bytes = testing::read_text(name + ".sigmf-data");
  std::complex<int> turn = 1;
  for (std::size_t n = 0; n < bytes.size(); n += 2, turn *= std::complex(0, 1)) {
    const std::complex<int> value =
        turn * std::complex<int>(static_cast<std::int8_t>(bytes[n]), static_cast<std::int8_t>(bytes[n + 1]));
    bytes[n] = static_cast<char>(value.real());
    bytes[n + 1] = static_cast<char>(value.imag());
  }
  scratch.write("made.sigmf-data", bytes);
  EXPECT_EQ(solve({"--if", "1.023e6"}).status, 0);
  const Outcome solved = solve({"--every", "0.25"});
  EXPECT_EQ(solved.status, 1);
  EXPECT_THAT(solved.out, HasSubstr("check --if"));
  const Outcome acquired = run_canopy({"acquire", name, "--ppm", "2", "--systems", "G"});
  EXPECT_EQ(acquired.out, "");
  EXPECT_THAT(acquired.err, HasSubstr("two peaks"));
}

TEST_F(SnapshotCommands, ASeriesFixesWhatItsSnapshotsFixAlone) {
  constexpr int kCount = 8;
  constexpr int kEveryS = 20;
  const auto scenario = scratch.write("ride.toml", R"(seed = 2
      duration_s = 1000
      venue = [{devices = 1, walking = 0, churn_per_min = 0, cn0_dbhz = [30, 39]}]
      event = [{kind = 'carry', at_s = 0, for_s = 1000, speed_m_s = 25}])");
  // Between the snapshots the file is a hole.
  std::ofstream samples(scratch / "ride", std::ios::binary);
  for (int k = kCount - 1; k >= 0; --k) {
    run_canopy(
        {"generate", scenario, "--out", name, "--from", std::to_string(k * kEveryS), "--seconds", "0.02"});
    samples.seekp(std::int64_t{k} * kEveryS * 2 * 4'096'000) << testing::read_text(name + ".sigmf-data");
  }
  samples.close();
  std::filesystem::rename(scratch / "ride", name + ".sigmf-data");
  const auto fixes = [&](int every_s, int skip_s) {
    return std::ranges::count_if(
        lines_of(solve({"--ms", "12", "--galileo-codes", name + ".galileo.txt", "--every",
                        std::to_string(every_s), "--skip", std::to_string(skip_s)})
                     .out),
        [](const json& line) { return line["status"] == "fix"; });
  };
  std::ptrdiff_t alone = 0;
  for (int k = 0; k < kCount; ++k) alone += fixes(1000, k * kEveryS);
  ASSERT_GE(alone, kCount / 2);
  EXPECT_GE(fixes(kEveryS, 0), alone);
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
