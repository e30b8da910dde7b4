// Whole pools whose devices have different navigation files, judged from outside.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "check/folder.h"
#include "check/rules/fix_error.h"
#include "check/verdict.h"
#include "support/program.h"

namespace canopy {
namespace {

// Nine peers, and one device that is too weak to do without them.
class TwoFiles : public ::testing::Test {
 protected:
  static constexpr DeviceId kWeak = 10;
  static constexpr int kDurationS = 30;

  // Each of `peers` and `weak` goes on in its venue's table.
  void run(const std::string& keys, const std::string& peers, const std::string& weak) {
    const auto scenario = scratch_.write("files.toml", fmt::format(R"(duration_s = {}
        {}
        [[venue]]
        name = 'peers'
        devices = 9
        radius_m = 40
        churn_per_min = 0
        cn0_dbhz = [24, 29]
        {}
        [[venue]]
        name = 'weak'
        devices = 1
        radius_m = 40
        churn_per_min = 0
        cn0_dbhz = 5
        {})",
                                                                   kDurationS, keys, peers, weak));
    const testing::Outcome outcome =
        testing::run_canopy({"run", scenario, "--virtual", "--signal", "correlator", "--audit", "-j", "1",
                             "--out", scratch_ / "run"});
    ASSERT_LE(outcome.status, 1) << outcome.err;
    const check::RunFolder folder(scratch_ / "run");
    start_ = folder.run().start_epoch;
    const check::Verdict verdict =
        check::conclude(check::check_folder(folder, {0}, [&](const check::DeviceRecords& records) {
          if (records.device == kWeak) weak_ = records;
        }));
    EXPECT_TRUE(verdict.passed()) << check::describe(verdict);
    EXPECT_EQ(verdict.tally.uncovered_fixes, 0);
  }

  struct Errors {
    int fixes = 0;
    double mean_m = 0;  // horizontal
    double worst_code_m = 0;
  };

  // Of the weak device, from this second to the end.
  Errors errors(int from_s) const {
    Errors errors;
    for (const check::OutputLine& line : weak_.outputs) {
      const auto truth = std::ranges::find(weak_.truth, line.epoch, &check::TruthLine::epoch);
      if (!line.place || line.epoch < start_ + from_s || truth == weak_.truth.end()) continue;
      const double error_m = check::offset_enu_m(truth->place, *line.place).head<2>().norm();
      const double count = ++errors.fixes;
      errors.mean_m += (error_m - errors.mean_m) / count;
      for (const check::SatelliteLine& read : line.satellites) {
        const auto real = std::ranges::find(truth->satellites, read.id(), &check::SatelliteLine::id);
        errors.worst_code_m = std::max(errors.worst_code_m, real == truth->satellites.end()
                                                                ? check::kInfinity
                                                                : check::code_phase_error_m(*real, read));
      }
    }
    return errors;
  }

  void expect_exact_from(int from_s) const {
    const Errors found = errors(from_s);
    EXPECT_EQ(found.fixes, kDurationS - from_s);
    EXPECT_LT(found.mean_m, 12);
    EXPECT_LT(found.worst_code_m, 60);
  }

  void expect_replay(int second) const {
    const testing::Outcome outcome = testing::run_canopy(
        {"replay", scratch_ / "run", std::to_string(kWeak), std::to_string(start_ + second)});
    EXPECT_EQ(outcome.status, 0) << outcome.err;
  }

 private:
  testing::Scratch scratch_;
  Epoch start_ = 0;
  check::DeviceRecords weak_;
};

TEST_F(TwoFiles, TheErrorsOfPeersCoarseRecordsCancel) {
  run("systems = ['G']", "navigation = {sigma_m = 40}", "");
  expect_exact_from(20);
  expect_replay(25);
}

TEST_F(TwoFiles, TheyCancelOnPilotsToo) {
  run("", "navigation = {sigma_m = 25, ionosphere = false}", "");
  expect_exact_from(20);
  expect_replay(25);
}

TEST_F(TwoFiles, APeersSignalIsNotListedUnderTheOwnWrongRecord) {
  run("", "", "navigation = {wrong_m = 5000}");
  expect_exact_from(20);
}

TEST_F(TwoFiles, PeersThatRenewTheirFileCostNoFix) {
  run("systems = ['G']", "navigation = {sigma_m = 10, from_s = 24}", "");
  expect_exact_from(20);
  expect_replay(24);
}

TEST_F(TwoFiles, ADeviceThatRenewsItsFileLosesNoFix) {
  run("systems = ['G']", "", "navigation = {wrong_m = 5, ionosphere = false, from_s = 24}");
  expect_exact_from(20);
  expect_replay(24);
}

// The peers see no digest of the device's, and so no difference.
TEST_F(TwoFiles, ADeviceThatCanPublishNoGridAsksForPredictions) {
  run("systems = ['G']\nevent = [{kind = 'disk', venue = 'weak', at_s = 15, for_s = 99, full = true}]", "",
      "navigation = {wrong_m = 5, from_s = 18}");
  expect_exact_from(20);
}

}  // namespace
}  // namespace canopy
