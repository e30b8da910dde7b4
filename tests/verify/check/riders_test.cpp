// The any-age rate, the sound rate and the waits, on runs whose right values can be worked out by hand.

#include <gmock/gmock.h>

#include "check/verdict.h"
#include "support/made_run.h"
#include "support/scratch.h"

namespace canopy::check {
namespace {

using nlohmann::json;

class Riders : public ::testing::Test {
 protected:
  Riders() { run.add_venue("train", 1, 3).add_venue("hall", 4, 2); }
  json all(const Span& span = {}) const { return figures(conclude(run.summary(span))); }
  void withhold(DeviceId id, int from_s, int to_s) {
    for (int second = from_s; second < to_s; ++second) run.devices[id].withhold(second);
  }
  void clear(bool TruthLine::*flag, DeviceId id, int from_s, int to_s) {
    for (int second = from_s; second < to_s; ++second) run.devices[id].truth[second].*flag = false;
    withhold(id, from_s, to_s);
  }
  // The signal is back at 50.5 s. The riders then wait 2.5 s, 7.5 s, and for ever.
  void ride_through_tunnel() {
    run.info.events = {{"fade", 40, 10.5, "train", {1, 2, 3}}};
    for (const DeviceId id : {1, 2, 3}) clear(&TruthLine::signal, id, 40, 50);
    withhold(1, 50, 52);
    withhold(2, 50, 57);
    withhold(3, 50, 80);
  }
  static json waits(int count, int infinite, const json& p50, const json& p90) {
    return {{"count", count}, {"infinite", infinite}, {"p50", p50}, {"p90", p90}, {"max", p90}};
  }

  testing::MadeRun run{80};
};

TEST_F(Riders, CountTheFirstSecondsButNotATunnelOrAFault) {
  withhold(1, 0, 6);
  clear(&TruthLine::signal, 2, 40, 50);
  clear(&TruthLine::running, 3, 60, 65);
  const json found = all();
  EXPECT_EQ(found["any_age_seconds"], 385);
  EXPECT_EQ(found["any_age_rate"], 379.0 / 385);
  EXPECT_EQ(found["riders_by_venue"]["hall"]["any_age_rate"], 1);
  EXPECT_EQ(found["wait_s"], waits(7, 0, 1, 7));
}

TEST_F(Riders, WaitFromTheInstantAtWhichTheSignalReturns) {
  ride_through_tunnel();
  const json found = all({30});
  EXPECT_EQ(found["wait_s"], waits(3, 1, 7.5, "inf"));
  EXPECT_EQ(
      found["waits_by_start"],
      json::array({{{"at_s", 50.5}, {"venue", "train"}, {"cause", "signal"}, {"wait_s", found["wait_s"]}}}));
  EXPECT_THAT(describe(conclude(run.summary())), ::testing::ContainsRegex("train +signal +50.5 +7.5 +inf"));
}

TEST_F(Riders, WaitFromAnEntryAndFromTheEndOfAFault) {
  testing::MadeDevice& late = run.devices[1];
  for (TruthLine& truth : late.truth) truth.age_s -= 40.25;
  withhold(1, 40, 43);
  late.truth.erase(late.truth.begin(), late.truth.begin() + 40);
  late.outputs.erase(late.outputs.begin(), late.outputs.begin() + 40);
  run.info.events = {{"pause", 50, 4.75, "", {2}}};
  clear(&TruthLine::running, 2, 49, 55);
  const json starts = all({1})["waits_by_start"];
  ASSERT_EQ(starts.size(), 2);
  EXPECT_EQ(starts[0]["cause"], "return");
  EXPECT_EQ(starts[0]["wait_s"]["max"], 1.25);
  EXPECT_EQ(starts[1]["at_s"], nullptr);
  EXPECT_EQ(starts[1]["wait_s"]["max"], 4.75);
}

TEST_F(Riders, AWaitCountsAfterTenSecondsAndIsInfiniteIfItIsCutShort) {
  withhold(1, 0, 9);
  clear(&TruthLine::signal, 1, 9, 80);
  clear(&TruthLine::signal, 2, 9, 80);
  withhold(3, 0, 10);
  clear(&TruthLine::running, 3, 10, 71);
  EXPECT_EQ(all()["riders_by_venue"]["train"]["wait_s"], waits(1, 1, "inf", "inf"));
}

TEST_F(Riders, AFixThatIsNotGoodEndsNoWait) {
  for (int second = 0; second < 4; ++second) run.devices[4].outputs[second].fix.bound_h_m = 76;
  run.devices[4].set_error(4, 16);
  EXPECT_EQ(all()["wait_s"]["max"], 6);
}

TEST_F(Riders, TheSoundRateTakesTheSoundBound) {
  for (int second = 0; second < 20; ++second) {
    hal::Fix& fix = run.devices[1].outputs[second].fix;
    fix.bound_h_m = 14'000;
    fix.sound_bound_h_m = second < 12 ? 75 : second < 16 ? 76 : 0;
  }
  run.devices[1].set_error(0, 16);
  EXPECT_EQ(all()["any_age_rate"], 380.0 / 400);
  EXPECT_EQ(all()["sound_rate"], 391.0 / 400);
}

TEST_F(Riders, ASpanLimitsSecondsAndTheStartsOfWaitsButCutsNoWaitShort) {
  ride_through_tunnel();
  const json found = all({45, 55});
  EXPECT_EQ(found["any_age_seconds"], 35);
  EXPECT_EQ(found["riders_by_venue"]["train"]["any_age_rate"], 3.0 / 15);
  EXPECT_EQ(found["eligible_seconds"], 50);
  EXPECT_EQ(found["wait_s"]["p50"], 7.5);
  EXPECT_EQ(all({51})["wait_s"]["count"], 0);
  EXPECT_THROW(require_seconds({60, 60.5}), InputError);
}

TEST_F(Riders, OfAGroupAndOverSeveralMachines) {
  ride_through_tunnel();
  run.info.events.push_back(
      {.kind = "isolate", .at_s = 70, .for_s = 0, .venue = "", .devices = {2, 4}, .group = "pair"});
  const json whole = all({30});
  EXPECT_EQ(whole["riders_by_group"]["pair"]["any_age_rate"], 83.0 / 90);
  const testing::Scratch scratch;
  std::vector<Summary> machines;
  for (int index = 0; index < 3; ++index) {
    write_summary(run.share(index, 3).summary({30}), scratch / "summary");
    machines.push_back(read_summary(scratch / "summary"));
  }
  const json merged = figures(conclude(machines));
  for (const char* key : {"any_age_rate", "sound_rate", "wait_s", "riders_by_venue", "riders_by_group",
                          "waits_by_start", "span"})
    EXPECT_EQ(merged[key], whole[key]) << key;
}

}  // namespace
}  // namespace canopy::check
