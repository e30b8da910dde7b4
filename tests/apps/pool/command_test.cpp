// `canopy pool` on generated recordings, and the other commands on its folder.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "client/output_file.h"
#include "gnss/time.h"
#include "support/program.h"

namespace canopy::pool {
namespace {

using nlohmann::json;
using ::testing::HasSubstr;
using testing::run_canopy;

class Pooling : public ::testing::Test {
 protected:
  // Receiver k starts `k * stagger_s` into the scenario.
  void generate(double stagger_s, int duration_s = 24, const char* cn0_dbhz = "[33, 36]") {
    const auto scenario =
        dir_.write("site.toml",
                   fmt::format("start = {}\nduration_s = {}\nsystems = ['G']\n[clock]\noffset_ppm = [-0.03, "
                               "0.03]\n[[venue]]\nname = 'site'\n"
                               "devices = {}\nradius_m = 30\nwalking = 0\nchurn_per_min = 0\ncn0_dbhz = {}\n",
                               start_, duration_s, receivers_, cn0_dbhz));
    for (int id = 1; id <= receivers_; ++id) {
      const std::string name = std::to_string(id);
      ASSERT_EQ(run_canopy({"generate", scenario, "--out", dir_ / name, "--device", name, "--from",
                            std::to_string(id * stagger_s), "--rate", id == 2 ? "2.4e6" : "2.048e6"})
                    .status,
                0);
    }
  }

  gnss::Geodetic true_place(int id) const {
    const std::string lines = testing::read_text(dir_ / fmt::format("{}.truth.jsonl", id));
    const json first = json::parse(lines.substr(0, lines.find('\n')));
    return {first["lat_deg"], first["lon_deg"], first["height_m"]};
  }
  std::string offset_line(int id) const {
    const Vec3 offset_m =
        gnss::enu_from_ecef(true_place(1)) * (gnss::to_ecef(true_place(id)) - gnss::to_ecef(true_place(1)));
    return fmt::format("offset_m = [{:.2f}]\n", fmt::join(offset_m, ", "));
  }

  testing::Outcome pool(const std::string& top, const std::function<std::string(int)>& keys,
                        const char* jobs = "2") {
    std::string trial = "navigation = '1.rnx'\nposition_limit_m = 400\nfrequency_limit_ppm = 0.05\n" + top;
    for (int id = 1; id <= receivers_; ++id)
      trial += fmt::format("[[receiver]]\nsamples = '{}.sigmf-meta'\n{}", id, keys(id));
    return run_canopy({"pool", dir_.write("trial.toml", trial), "--out", run_, "-j", jobs});
  }
  json figures() const { return json::parse(run_canopy({"check", run_, "--json", "--from", "0"}).out); }
  std::vector<Epoch> pooled_epochs(int id) const {
    std::vector<Epoch> epochs;
    client::read_outputs(run_ / fmt::format("outputs/{}.jsonl", id), [&](const hal::Output& output) {
      if (output.fix.peers == receivers_ - 1) epochs.push_back(output.epoch);
    });
    return epochs;
  }

  int receivers_ = 3;
  std::string start_ = "2024-03-01T08:00:00Z";
  testing::Scratch dir_;
  std::filesystem::path run_ = dir_ / "run";
};

TEST_F(Pooling, SurveyedRecordingsThatStartApartPoolThoughOneStartTimeIsWrong) {
  generate(1.3);
  const gnss::Geodetic origin = true_place(1);
  const testing::Outcome outcome =
      pool(fmt::format("true_origin = [{}, {}, {}]\n", origin.lat_deg, origin.lon_deg, origin.height_m),
           [&](int id) { return offset_line(id) + (id == 1 ? "time = 2024-03-01T08:00:02.3Z\n" : ""); });
  ASSERT_EQ(outcome.status, 0) << outcome.err << outcome.out;
  EXPECT_THAT(outcome.err, ::testing::ContainsRegex("receiver 1's signal is (0.9|1.0). s earlier"));
  for (int id = 1; id <= receivers_; ++id) ASSERT_GE(pooled_epochs(id).size(), 3) << id << outcome.out;
  EXPECT_LT(figures()["error_h_m"]["p50"], 15);

  EXPECT_EQ(run_canopy({"replay", run_, "1", std::to_string(pooled_epochs(1).back())}).status, 0);
  EXPECT_EQ(run_canopy({"report", run_}).status, 0);
  EXPECT_THAT(run_canopy({"export", "nmea", run_, "--device", "2"}).out, HasSubstr(",A,4"));
}

TEST_F(Pooling, LiveDevicesFindTheirNeighboursAsTheyDidLive) {
  generate(0, 16, "[38, 40]");
  const auto replay = [&](const json& facts) {
    for (int id = 1; id <= receivers_; ++id) {
      const std::string name = fmt::format("{}.sigmf-meta", id);
      json metadata = json::parse(testing::read_text(dir_ / name));
      metadata["global"]["canopy:live"] = facts;
      dir_.write(name, metadata.dump());
    }
    const testing::Outcome outcome = pool("systems = ['G']\n", [](int id) {
      return fmt::format("sensors = '{0}.sensors.jsonl'\ntruth = '{0}.truth.jsonl'\n", id);
    });
    EXPECT_EQ(outcome.status, 0) << outcome.err;
    EXPECT_THAT(outcome.out, ::testing::Not(HasSubstr("--search-effort")));
    return figures()["bound_h_m"]["p50"].get<double>();
  };
  const double listed_m = replay({{"neighbours", {1, 2, 3}}, {"neighbours_are_exact", true}});
  EXPECT_GE(pooled_epochs(1).size(), 2);
  // Three whom beacons have found may be the spoofed fifth of a crowd.
  EXPECT_GT(replay({{"multicast", true}, {"needs_discovery", true}}), 5 * listed_m);
  EXPECT_GE(pooled_epochs(1).size(), 2);
  replay(json::object());
  EXPECT_EQ(pooled_epochs(1).size(), 0);
}

TEST_F(Pooling, AReceiverWithASlipInItsOffsetIsNamedAndStillRight) {
  generate(0);
  const testing::Outcome outcome = pool("", [&](int id) {
    return (id == 3 ? "offset_m = [90, -150, 0]\n" : offset_line(id)) +
           fmt::format("truth = '{}.truth.jsonl'\n", id);
  });
  EXPECT_EQ(outcome.status, 1);
  EXPECT_THAT(outcome.err, HasSubstr("receiver 3's signal comes from"));
  EXPECT_EQ(figures()["violations"], 0);
  EXPECT_GT(figures()["fixes"], 20);
}

TEST_F(Pooling, ASurveyedPlaceThatNoSignalChecksIsNamedAsInTheBound) {
  receivers_ = 2;
  generate(0, 2);
  dir_.write("survey.csv", "from,to,distance_m\n1,2,20\n");
  EXPECT_THAT(pool("distances = 'survey.csv'\n", [](int) { return ""; }).err,
              HasSubstr("could not be checked for receivers 1, 2"));
}

TEST_F(Pooling, AWrongHeightIsNamed) {
  generate(0);
  const testing::Outcome outcome = pool("", [&](int id) {
    const std::string offset = offset_line(id);
    return (id == 3 ? offset.substr(0, offset.rfind(',')) + ", 150]\n" : offset) +
           fmt::format("truth = '{}.truth.jsonl'\n", id);
  });
  EXPECT_EQ(outcome.status, 1);
  EXPECT_THAT(outcome.err, ::testing::ContainsRegex("receiver 3's signal comes from 1.. m below"));
  EXPECT_EQ(figures()["violations"], 0);
}

// Receiver 2 is the weakest, so its peers know their time before it does.
TEST_F(Pooling, EachStartIsFoundAloneBeforePeersCanConfirmAWrongOne) {
  receivers_ = 4;
  generate(0, 42, "[24, 34]");
  const testing::Outcome outcome =
      pool("", [&](int id) { return offset_line(id) + (id == 2 ? "time = 2024-03-01T08:00:06Z\n" : ""); });
  EXPECT_THAT(outcome.err, ::testing::ContainsRegex("receiver 2's signal is (5.9|6.0). s earlier"));
  EXPECT_GE(pooled_epochs(2).size(), 20);
}

TEST_F(Pooling, AnIfThatIsWrongByTheChipRateIsRefused) {
  ASSERT_EQ(run_canopy({"generate", dir_.write("a.toml", "systems = ['G']\nvenue = [{cn0_dbhz = [48, 50]}]"),
                        "--out", dir_ / "1", "--rate", "4.096e6", "--seconds", "0.2"})
                .status,
            0);
  receivers_ = 1;
  const testing::Outcome outcome = pool("if = 1023000\n", [](int) { return "frequency_limit_ppm = 3\n"; });
  EXPECT_EQ(outcome.status, 2);
  EXPECT_THAT(outcome.err, HasSubstr("two peaks"));
}

TEST_F(Pooling, AnAnnouncedLeapSecondIsSecondSixty) {
  receivers_ = 1;
  const auto scenario = dir_.write("a.toml",
                                   "systems = ['G']\nstart = 2028-01-01T23:59:40Z\nduration_s = 24\n"
                                   "venue = [{devices = 1, churn_per_min = 0, cn0_dbhz = [42, 45]}]");
  ASSERT_EQ(run_canopy({"generate", scenario, "--out", dir_ / "1"}).status, 0);
  const std::string announcement = fmt::format("{:60}LEAP SECONDS", "    18    19  2503     7");
  dir_.write("1.rnx", std::regex_replace(testing::read_text(dir_ / "1.rnx"), std::regex(".*LEAP SECONDS"),
                                         announcement));
  pool("", [](int) { return "frequency_limit_ppm = 3\n"; });
  EXPECT_THAT(testing::read_text(run_ / "outputs/1.jsonl"), HasSubstr("T23:59:60Z"));
}

// With one more leap second, the same signal begins a second earlier by UTC.
TEST_F(Pooling, ARightStartIsNotMovedAfterANewLeapSecondAndAWrongOneIsMovedToIt) {
  start_ = "2028-03-01T08:00:00Z";
  receivers_ = 2;
  generate(0);
  dir_.write("1.rnx", std::regex_replace(testing::read_text(dir_ / "1.rnx"), std::regex("18(.*LEAP SECONDS)"),
                                         "19$1"));
  const testing::Outcome outcome = pool("", [&](int id) {
    return offset_line(id) + fmt::format("time = 2028-03-01T07:59:{}Z\n", id == 1 ? 59 : 58);
  });
  ASSERT_EQ(outcome.status, 0) << outcome.err;
  EXPECT_THAT(outcome.err, ::testing::Not(HasSubstr("receiver 1's signal is")));
  // Once, before the pooling. After that move its start is right too.
  EXPECT_THAT(outcome.err, ::testing::ContainsRegex("receiver 2's signal is (1.0|0.9). s later"));
  EXPECT_EQ(outcome.err.find("receiver 2's signal is"), outcome.err.rfind("receiver 2's signal is"));
}

// It depends on the sky.
TEST_F(Pooling, ARoughHeightWithinTheLimitCostsFewFixes) {
  receivers_ = 1;
  const auto fixes = [&](double low_m) {
    const gnss::Geodetic place = true_place(1);
    const auto trial = dir_.write(
        "trial.toml",
        fmt::format("navigation = '1.rnx'\nposition = [{}, {}, {}]\n[[receiver]]\nsamples = '1.sigmf-meta'\n",
                    place.lat_deg, place.lon_deg, place.height_m - low_m));
    // The effort of a live daemon.
    run_canopy({"pool", trial, "--out", run_, "-j", "1", "--search-effort", "1"});
    std::size_t count = 0;
    client::read_outputs(run_ / "outputs/1.jsonl", [&](const hal::Output& output) {
      count += output.status == hal::Status::kFix ? 1 : 0;
    });
    return count;
  };
  int poor_skies = 0;
  for (int hour = 10; hour < 22; hour += 3) {
    const auto scenario = dir_.write(
        "site.toml",
        fmt::format("start = 2024-03-01T{}:00:00Z\nduration_s = 24\nsystems = ['G']\n"
                    "origin = {{lat_deg = 5, lon_deg = 10, height_m = 2900}}\n"
                    "venue = [{{devices = 1, radius_m = 10, churn_per_min = 0, cn0_dbhz = [33, 36]}}]\n",
                    hour));
    ASSERT_EQ(run_canopy({"generate", scenario, "--out", dir_ / "1", "--device", "1"}).status, 0);
    const std::size_t at_its_height = fixes(0);
    ASSERT_GE(at_its_height, 5) << hour;
    poor_skies += 4 * fixes(2850) < 3 * at_its_height ? 1 : 0;
  }
  EXPECT_EQ(poor_skies, 0);
}

TEST_F(Pooling, AnIfThatIsWrongIsNamedIndoorsToo) {
  receivers_ = 1;
  for (const auto& [rate, if_hz, cn0_dbhz] :
       {std::tuple("4.096e6", 1'023'000, 31), {"2.048e6", -1'023'000, 34}, {"16.368e6", 4'092'000, 50}}) {
    const auto scenario =
        dir_.write("a.toml", fmt::format("systems = ['G']\nduration_s = 10\nvenue = [{{devices = 1, "
                                         "churn_per_min = 0, cn0_dbhz = [{0}, {0}]}}]",
                                         cn0_dbhz));
    ASSERT_EQ(run_canopy({"generate", scenario, "--out", dir_ / "1", "--rate", rate}).status, 0);
    const testing::Outcome outcome = pool(fmt::format("if = {}\n", if_hz), [](int) { return ""; });
    EXPECT_EQ(outcome.status, 2) << rate;
    EXPECT_THAT(outcome.err, HasSubstr("check --if")) << rate;
  }
}

TEST_F(Pooling, AFewLostSamplesDoNotPassForAWrongIf) {
  receivers_ = 1;
  const auto scenario = dir_.write(
      "a.toml",
      "seed = 13\nstart = 2027-01-03T11:05:00Z\nsystems = ['G']\nduration_s = 10\nvenue = [{devices = 1, "
      "churn_per_min = 0, walking = 0, cn0_dbhz = [42, 49], rician_k_db = 40}]\nclock.offset_ppm = [-0.03, "
      "0.03]");
  ASSERT_EQ(run_canopy({"generate", scenario, "--out", dir_ / "1"}).status, 0);
  const std::string whole = testing::read_text(dir_ / "1.sigmf-data");
  constexpr std::size_t kBytesInMs = 4096;
  for (std::size_t at_ms = 1100; at_ms < 3000; at_ms += 300) {
    dir_.write("1.sigmf-data", std::string(whole).erase(at_ms * kBytesInMs, 12));
    const testing::Outcome outcome = pool("", [](int) { return ""; });
    EXPECT_NE(outcome.status, 2) << at_ms << outcome.err;
  }
}

TEST_F(Pooling, ATrueTrackThatScoresNothingFails) {
  generate(0);
  dir_.write("unix.jsonl", R"({"epoch": 1709280010, "lat_deg": 47.6, "lon_deg": -122.34, "height_m": 20})");
  const testing::Outcome outcome = pool("", [&](int id) {
    return offset_line(id) +
           (id == 2 ? "truth = 'unix.jsonl'\n" : fmt::format("truth = '{}.truth.jsonl'\n", id));
  });
  EXPECT_EQ(outcome.status, 1);
  EXPECT_THAT(outcome.err, HasSubstr("receiver 2's true track scores nothing"));
}

TEST_F(Pooling, ATrialWithoutAFixSaysWhy) {
  generate(0);
  const testing::Outcome outcome = pool("position = [10, 20, 0]\n", [&](int id) { return offset_line(id); });
  EXPECT_EQ(outcome.status, 1);
  EXPECT_THAT(outcome.err,
              ::testing::AllOf(HasSubstr("never found the signal"), HasSubstr("no receiver had a fix")));
}

TEST_F(Pooling, ASensorLineThatIsOutOfOrderIsNamed) {
  receivers_ = 1;
  generate(0, 2);
  std::string lines;
  for (const int second : {0, 900, 1})
    lines += fmt::format(R"({{"at_ns":{},"kind":"barometer","height_m":20}})"
                         "\n",
                         second * kNsPerSecond);
  dir_.write("log.jsonl", lines);
  const testing::Outcome outcome = pool("", [](int) { return "sensors = 'log.jsonl'\n"; });
  EXPECT_EQ(outcome.status, 2);
  EXPECT_THAT(outcome.err, HasSubstr("log.jsonl:3: the lines are out of order"));
}

TEST_F(Pooling, SensorLogsPoolAlikeOnAnyCoresAndAreNotScoredWithoutTruth) {
  generate(0);
  const auto sensors = [](int id) { return fmt::format("sensors = '{}.sensors.jsonl'\n", id); };
  const testing::Outcome outcome = pool("", sensors);
  ASSERT_EQ(outcome.status, 0) << outcome.err << outcome.out;
  EXPECT_THAT(outcome.out, HasSubstr("No truth was given"));
  EXPECT_GE(pooled_epochs(1).size(), 3);
  EXPECT_TRUE(figures()["good_fix_rate"].is_null());
  EXPECT_GT(figures()["availability"], 0.5);
  EXPECT_EQ(run_canopy({"report", run_}).status, 0);

  const std::string outputs = testing::read_text(run_ / "outputs/1.jsonl");
  ASSERT_EQ(pool("", sensors, "1").status, 0);
  EXPECT_EQ(testing::read_text(run_ / "outputs/1.jsonl"), outputs);

  const testing::Outcome misplaced =
      pool("", [&](int id) { return sensors(id) + "truth = [47.61, -122.34, 20]\n"; });
  EXPECT_EQ(misplaced.status, 1);
  EXPECT_GT(figures()["violations"], 0);
}

}  // namespace
}  // namespace canopy::pool
