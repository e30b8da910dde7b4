#include <gmock/gmock.h>

#include <map>
#include <nlohmann/json.hpp>
#include <sstream>

#include "support/expected_failure.h"
#include "support/program.h"
#include "support/seeds.h"

namespace canopy::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

constexpr std::string_view kFaults = R"(
duration_s = 20
venue = [{devices = 6, cn0_dbhz = [28, 32], churn_per_min = 1}]
event = [
  {kind = "kill", at_s = 8, for_s = 2, share = 0.3, disk = "torn"},
  {kind = "kill", at_s = 9, for_s = 2, share = 0.3, disk = "old"},
  {kind = "pause", at_s = 12, for_s = 2, share = 0.3},
  {kind = "disk", at_s = 13, for_s = 3, share = 0.5, sync_ms = 400},
  {kind = "link", at_s = 15, for_s = 2, delay_ms = [5, 20]},
])";

class VirtualRun : public ::testing::Test {
 protected:
  // Every file of the run, by its path.
  std::map<std::string, std::string> run(std::string_view scenario, const std::vector<std::string>& options) {
    std::vector<std::string> words{"run", scratch.write("s.toml", scenario), "--virtual", "--out",
                                   scratch / "out"};
    words.insert(words.end(), options.begin(), options.end());
    const Outcome outcome = run_canopy(words);
    EXPECT_EQ(outcome.status, 0) << outcome.out << outcome.err;
    std::map<std::string, std::string> files;
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(scratch / "out")) {
      if (entry.is_regular_file()) files[entry.path().lexically_relative(scratch / "out")] = read_text(entry);
    }
    return files;
  }

  Scratch scratch;
};

TEST_F(VirtualRun, ASeedGivesTheSameFolderWhateverTheThreads) {
  auto one = run(kFaults, {"--signal", "correlator", "--audit", "--jobs", "1"});
  EXPECT_THAT(one["outputs/1.jsonl"], HasSubstr(R"("mode":"pooled")"));
  EXPECT_TRUE(fs::exists(scratch / "out/archive"));
  EXPECT_TRUE(one == run(kFaults, {"--signal", "correlator", "--audit", "--jobs", "5"}));
}

TEST_F(VirtualRun, AScenarioIsCutDownFromTheCommandLine) {
  auto files = run("duration_s = 2\nvenue = [{name = 'stop', devices = 1, copies = 30}, {name = 'hall'}]",
                   {"--signal", "correlator", "--scale", "0.1", "--set", "venue.hall.devices=2"});
  EXPECT_EQ(nlohmann::json::parse(files["run.json"])["stays"].size(), 3 + 2);
  for (const auto& [option, value] : {std::pair{"--scale", "0"}, {"--scale", "nan"}, {"--set", "seed=1,2"}}) {
    const Outcome refused = run_canopy({"run", scratch / "s.toml", "--out", scratch / "out", option, value});
    EXPECT_EQ(refused.status, 2);
    EXPECT_THAT(refused.err, HasSubstr(option));
  }
}

TEST_F(VirtualRun, ASlowCpuMissesTheSameDeadlinesWhateverTheThreads) {
  constexpr std::string_view kSlow = R"(
    duration_s = 16
    venue = [{devices = 4, cn0_dbhz = [30, 34], churn_per_min = 0}]
    event = [{kind = "slow_cpu", at_s = 9, for_s = 5, share = 0.5, factor = 400},
             {kind = "pause", at_s = 13.4, for_s = 0.2}])";
  auto one = run(kSlow, {"--signal", "correlator", "--audit", "--jobs", "1"});
  int missing = 0;
  for (const auto& [path, text] : one) {
    const bool is_output = path.starts_with("outputs/");
    missing +=
        is_output && text.find(R"("missed")", text.find(R"("status":"fix")")) != std::string::npos ? 1 : 0;
  }
  EXPECT_EQ(missing, 2);
  EXPECT_TRUE(one == run(kSlow, {"--signal", "correlator", "--audit", "--jobs", "3"}));
}

// One wide bound wakes the whole crowd, so a seed's longest gap lies anywhere from 60 to 520 ms.
TEST_F(VirtualRun, AStrongCrowdSleepsAndTakesWholeWindowsAgainInAFade) {
  const testing::Figures longest_ms = testing::over_seeds(1, [&](int seed) {
    run(R"(duration_s = 22
      venue = [{devices = 12, cn0_dbhz = [26, 30], radius_m = 50, churn_per_min = 0}]
      event = [{kind = "fade", at_s = 18, for_s = 9, db = 15}])",
        {"--signal", "correlator", "--jobs", "1", "--seed", std::to_string(seed)});
    std::istringstream log(run_canopy({"log", scratch / "out/devices/1"}).out);
    std::vector<int> gaps_ms;
    for (std::string line; std::getline(log, line);) {
      const auto grid = nlohmann::json::parse(line);
      if (grid["grid"].get<std::string>().ends_with("/a")) gaps_ms.push_back(grid["span_ms"][0]);
    }
    EXPECT_GT(gaps_ms.size(), 15U);
    if (gaps_ms.empty()) return 0.0;
    EXPECT_EQ(gaps_ms.back(), 0);
    return static_cast<double>(std::ranges::max(gaps_ms));
  });
  // The mean of 72 seeds is about 350 ms, and a redraw of the noise moves that of these eight by 40.
  testing::expect_at_least(longest_ms, {.mean = 320, .each = 60});
  if (testing::kInstrumented) return;
  testing::expect_failure("longest_ms.mean", [&] { EXPECT_GE(longest_ms.mean(), 400); });
}

TEST_F(VirtualRun, TheSeedOptionReplacesTheScenarios) {
  constexpr std::string_view kShort = "seed = 5\nduration_s = 3\nvenue = [{devices = 1}]";
  auto own = run(kShort, {});
  auto other = run(kShort, {"--seed", "6"});
  EXPECT_EQ(nlohmann::json::parse(other["run.json"])["seed"], 6);
  EXPECT_NE(own["truth/1.jsonl"], other["truth/1.jsonl"]);
}

TEST_F(VirtualRun, SoloDevicesFixFromSamplesAndSendNothing) {
  auto files =
      run("duration_s = 10\nvenue = [{devices = 2, cn0_dbhz = [35, 40], churn_per_min = 0}]", {"--solo"});
  EXPECT_THAT(files["outputs/1.jsonl"], HasSubstr(R"("mode":"solo")"));
  std::istringstream truth(files["truth/1.jsonl"]);
  int lines = 0;
  for (std::string line; std::getline(truth, line); ++lines)
    EXPECT_EQ(nlohmann::json::parse(line)["link_bytes"], 0);
  EXPECT_EQ(lines, 10);
}

TEST_F(VirtualRun, ABadScenarioIsNamedAndWritesNothing) {
  const Outcome outcome = run_canopy(
      {"run", scratch.write("s.toml", "[[venue]]\ndevises = 4"), "--virtual", "--out", scratch / "out"});
  EXPECT_EQ(outcome.status, 2);
  EXPECT_THAT(outcome.err, AllOf(HasSubstr("s.toml, line 2"), HasSubstr("devises")));
  EXPECT_FALSE(fs::exists(scratch / "out"));
}

}  // namespace
}  // namespace canopy::testing
