// The ledger of lost seconds, on runs whose right values can be worked out by hand.

#include <gmock/gmock.h>

#include "check/verdict.h"
#include "support/made_run.h"
#include "support/scratch.h"

namespace canopy::check {
namespace {

using nlohmann::json;
using Counts = std::map<std::string, std::array<std::uint64_t, 3>>;  // strict, forced and sound

class LostSeconds : public ::testing::Test {
 protected:
  LostSeconds() { run.add_venue("train", 1, 3).add_venue("hall", 4, 2); }

  void refuse(DeviceId id, int from_s, int to_s, hal::Reason reason,
              hal::Status status = hal::Status::kNoFix) {
    for (int second = from_s; second < to_s; ++second) {
      run.devices[id].withhold(second, status);
      run.devices[id].outputs[second].reason_code = reason;
    }
  }
  hal::Output& widen(DeviceId id, int second, const std::string& hypothesis, const std::string& cause) {
    hal::Output& output = run.devices[id].outputs[second];
    output.fix.bound_h_m = 200;
    output.fix.sound_bound_h_m = 40;
    output.fix.bound_h_hypothesis = hypothesis;
    output.bound_cause = cause;
    return output;
  }
  static Counts counts_of(const RiderTally& tally) {
    Counts found;
    for (const auto& [cause, loss] : tally.lost.by_cause)
      found[cause] = {loss.strict, loss.forced, loss.sound};
    return found;
  }
  Counts counts(const Span& span = {}) const { return counts_of(run.summary(span).tally.riders); }

  testing::MadeRun run{80};
};

TEST_F(LostSeconds, AWaitHasItsStartAndItsPhaseAndEndsAtTheFirstFix) {
  refuse(1, 0, 3, hal::Reason::kSearching);
  refuse(1, 3, 5, hal::Reason::kFindingTime);
  refuse(1, 20, 21, hal::Reason::kWeakSignal);
  refuse(1, 30, 32, hal::Reason::kLate, hal::Status::kMissed);
  for (int second = 40; second < 50; ++second) run.devices[2].truth[second].signal = false;
  refuse(2, 40, 54, hal::Reason::kSearching);
  EXPECT_EQ(counts(), (Counts{{"wait from the start: searching", {3, 0, 3}},
                              {"wait from the start: finding_time", {2, 0, 2}},
                              {"no fix: weak_signal", {1, 0, 1}},
                              {"missed: late", {2, 0, 2}},
                              {"wait after a tunnel: searching", {4, 0, 4}}}));
  EXPECT_EQ(counts({52}), (Counts{{"wait after a tunnel: searching", {2, 0, 2}}}));
}

TEST_F(LostSeconds, EachBoundIsChargedToItsOwnHypothesis) {
  widen(1, 10, "ride", "vehicle");
  hal::Output& both = widen(1, 11, "own_signal", "repeater_possible");
  both.fix.sound_bound_h_m = 90;
  both.fix.sound_bound_h_hypothesis = "ionosphere";
  run.devices[1].set_error(12, 20);
  run.devices[1].set_error(13, 20);
  widen(1, 13, "ride", "vehicle");
  EXPECT_EQ(counts(), (Counts{{"wide: ride", {2, 0, 0}},
                              {"wide: own_signal, repeater_possible", {1, 0, 0}},
                              {"wide: ionosphere", {0, 0, 1}},
                              {"error over 15 m", {1, 0, 2}}}));
}

TEST_F(LostSeconds, AreForcedOnlyAmongUnderTenNeighbours) {
  for (const auto& [second, cluster] : {std::pair{10, 10}, {11, 11}}) {
    widen(1, second, "own_signal", "no_crowd");
    run.devices[1].truth[second].cluster = cluster;
  }
  widen(1, 12, "ride", "vehicle");
  run.devices[1].truth[12].cluster = 3;
  EXPECT_EQ(counts(), (Counts{{"wide: own_signal, no_crowd", {2, 1, 0}}, {"wide: ride", {1, 0, 0}}}));
  EXPECT_THAT(describe(conclude(run.summary())),
              ::testing::ContainsRegex("0.50% +0.25% +wide: own_signal, no_crowd. Try anchors"));
}

TEST_F(LostSeconds, AddUpToWhatTheRatesLackAndOutlastASummaryFile) {
  refuse(1, 0, 7, hal::Reason::kSearching);
  widen(4, 10, "ride", "vehicle");
  const testing::Scratch scratch;
  write_summary(run.summary(), scratch.path() / "summary.json.gz");
  const json all = figures(conclude(read_summary(scratch.path() / "summary.json.gz")));
  for (const auto& [column, rate] : {std::pair{"strict", "any_age_rate"}, {"sound", "sound_rate"}}) {
    double sum = all[rate];
    for (const json& loss : all["lost_seconds"]) sum += loss[column].get<double>();
    EXPECT_NEAR(sum, 1, 1e-12) << column;
  }
  EXPECT_EQ(all["lost_seconds"][0]["cause"], "wait from the start: searching");
  EXPECT_EQ(all["riders_by_venue"]["hall"]["lost_seconds"].size(), 1);
}

}  // namespace
}  // namespace canopy::check
