// `canopy replay` succeeds on an honest run, and on nothing else.
#include "client/json.h"
#include "client/output_file.h"
#include "os/file.h"
#include "store/alignments.h"
#include "store/format.h"
#include "support.h"

namespace canopy::daemon {
namespace {

using ::testing::HasSubstr;

class Replay : public ::testing::Test {
 protected:
  void SetUp() override {
    const auto scenario = dir_.write("hall.toml",
                                     "duration_s = 12\n[[venue]]\nname = 'hall'\ndevices = 8\n"
                                     "churn_per_min = 0\ncn0_dbhz = [22, 25]\n");
    ASSERT_EQ(testing::run_canopy(
                  {"run", scenario, "--out", run_, "--virtual", "--audit", "--signal", "correlator"})
                  .status,
              0);
    client::read_outputs(run_ / "outputs/1.jsonl", [&](const hal::Output& output) {
      if (output.fix.peers > 1) fixes_.push_back(output);
    });
    ASSERT_GE(fixes_.size(), 3);
  }

  testing::Outcome replay(Epoch epoch, const Words& more = {}) const {
    return testing::run_canopy(Words{"replay", run_, "1", std::to_string(epoch)} + more);
  }
  void expect_failure(const char* cause) const {
    const testing::Outcome outcome = replay(fixes_.back().epoch);
    EXPECT_EQ(outcome.status, 1);
    EXPECT_THAT(outcome.err, HasSubstr(cause));
  }
  void rewrite_last_fix() const {
    std::string line;
    client::append_json(line, fixes_.back());
    dir_.write("run/outputs/1.jsonl", line);
  }
  std::filesystem::path a_peers_folder() const {
    const auto& grids = fixes_.back().fix.grids;
    return "devices/" + std::to_string(std::ranges::max(grids, {}, &hal::GridId::device).device);
  }

  testing::Scratch dir_;
  std::filesystem::path run_ = dir_ / "run";
  std::vector<hal::Output> fixes_;
};

TEST_F(Replay, ReproducesEveryFix) {
  for (const hal::Output& fix : fixes_) EXPECT_EQ(replay(fix.epoch).status, 0);
  EXPECT_EQ(replay(5).status, 1);
}

TEST_F(Replay, FailsIfTheFixMovedByACentimetre) {
  fixes_.back().fix.position.height_m += 0.01;
  rewrite_last_fix();
  expect_failure("differs");
}

TEST_F(Replay, FailsIfTheLineHasAnotherDateOrHeightAboveTheSea) {
  std::string text;
  client::append_json(text, fixes_.back());
  const auto line = nlohmann::json::parse(text);
  const auto rewrite = [&](const nlohmann::json& patch) {
    nlohmann::json changed = line;
    changed.merge_patch(patch);
    dir_.write("run/outputs/1.jsonl", changed.dump() + "\n");
  };
  // The device's machine may have had no geoid.
  rewrite({{"height_msl_m", nullptr}});
  EXPECT_EQ(replay(fixes_.back().epoch).status, 0);
  rewrite({{"utc", "2024-03-02T08:00:00Z"}});
  expect_failure("`utc`");
  if (!line.contains("height_msl_m")) return;
  rewrite({{"height_msl_m", line["height_msl_m"].get<double>() + 0.1}});
  expect_failure("`height_msl_m`");
}

TEST_F(Replay, NamesAnotherBuild) {
  EXPECT_THAT(replay(fixes_.back().epoch).err, Not(HasSubstr("build")));
  auto run = nlohmann::json::parse(testing::read_text(run_ / "run.json"));
  run["commit"] = "bd4a0de12345";
  dir_.write("run/run.json", run.dump());
  EXPECT_THAT(replay(fixes_.back().epoch).err, HasSubstr("made by build \"bd4a0de12345\""));
}

TEST_F(Replay, FailsIfTheFixHidesAGrid) {
  fixes_.back().fix.grids.pop_back();
  rewrite_last_fix();
  expect_failure("other grids");
}

TEST_F(Replay, FailsIfALoggedGridWasChanged) {
  const auto folder = run_ / a_peers_folder();
  Bytes segment;
  for (hal::GridRecord grid : store::read_log(folder).grids) {
    for (std::uint8_t& byte : std::span(grid.payload).last(16)) byte ^= 0x55;
    std::ranges::copy(store::encode_record(grid), std::back_inserter(segment));
  }
  os::write_file(folder / store::segment_name(1), segment);
  expect_failure("not reproduced");
}

TEST_F(Replay, FindsAGridOnAnotherMachineOnlyIfToldOfIt) {
  std::filesystem::create_directories(dir_ / "other/devices");
  std::filesystem::rename(run_ / a_peers_folder(), dir_ / "other" / a_peers_folder());
  expect_failure("not in its sender's log");
  EXPECT_EQ(replay(fixes_.back().epoch, {"--with", dir_ / "other"}).status, 0);
}

class ReplayByHand : public Replay {
 protected:
  // As a daemon's --audit file would have it.
  void append(const hal::Output& fix) const {
    std::string line;
    client::append_json(line, fix);
    const Bytes alignment = store::find_fixes(store::alignment_path(run_, 1), fix.epoch).at(0).alignment;
    ASSERT_TRUE(store::append_alignment(audit_, fix.epoch, alignment));
    ASSERT_TRUE(store::append_answer(audit_, fix.epoch, {"", line}));
  }
  testing::Outcome replay_last() const {
    Words words{"replay", audit_, "1", std::to_string(fixes_.back().epoch), "--logs"};
    for (const auto& folder : std::filesystem::directory_iterator(run_ / "devices"))
      words.push_back(folder.path());
    return testing::run_canopy(words);
  }

  std::filesystem::path audit_ = dir_ / "1.audit";
};

TEST_F(ReplayByHand, FindsThePlayThatTheLogsAreOf) {
  hal::Output other_play = fixes_.back();
  other_play.fix.position.height_m += 1;
  append(other_play);
  EXPECT_EQ(replay_last().status, 1);
  append(fixes_.back());
  append(other_play);
  const testing::Outcome outcome = replay_last();
  EXPECT_EQ(outcome.status, 0);
  EXPECT_THAT(outcome.err, HasSubstr("has 3 fixes for that epoch, and this is number 2"));
}

TEST_F(ReplayByHand, ALogThatHasLostItsIdStandsOnlyForItsOwnDevice) {
  append(fixes_.back());
  const auto segment = run_ / a_peers_folder() / store::segment_name(1);
  dir_.write(segment, testing::read_text(segment).substr(1, store::kFramesBytes - 2));
  EXPECT_EQ(replay_last().status, 0);
  const testing::Outcome log = testing::run_canopy({"log", run_ / a_peers_folder()});
  EXPECT_THAT(log.out, ::testing::StartsWith(R"({"grid":"?/)"));
  EXPECT_THAT(log.err, HasSubstr("id is lost"));
}

}  // namespace
}  // namespace canopy::daemon
