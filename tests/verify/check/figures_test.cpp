// The figures, on runs whose right values can be worked out by hand.

#include <gtest/gtest.h>

#include "check/verdict.h"
#include "support/made_run.h"

namespace canopy::check {
namespace {

using testing::kStart;
using testing::MadeRun;

class Figures : public ::testing::Test {
 protected:
  Figures() { run.add_venue("hall", 1, 10); }
  nlohmann::json all() const { return figures(conclude(run.summary())); }
  void withhold(int from_s, int to_s, DeviceId last = 10) {
    for (DeviceId id = 1; id <= last; ++id) {
      for (int second = from_s; second < to_s; ++second) run.devices[id].withhold(second);
    }
  }

  MadeRun run{80};
};

TEST_F(Figures, OfAFaultlessRun) {
  run.info.cpu = {800, 8, 12};
  const auto found = all();
  EXPECT_EQ(found["eligible_seconds"], 500);
  EXPECT_EQ(found["good_fix_rate"], 1);
  EXPECT_EQ(found["fixes"], 800);
  EXPECT_EQ(found["cluster_epochs"], 80);
  EXPECT_EQ(found["grids_verified"], 800);
  EXPECT_EQ(found["link_kbit_s"]["value"], 200);
  EXPECT_NEAR(found["error_h_m"]["p95"], 3, 0.001);
  EXPECT_NEAR(found["error_v_m"]["p50"], 2, 0.001);
  EXPECT_NEAR(found["code_phase_m"]["p95"], 0.02 * 293.05, 0.01) << "the short way round the code";
  EXPECT_NEAR(found["doppler_hz"]["p95"], 2, 0.001);
  EXPECT_EQ(found["devices_per_core"],
            nlohmann::json({{"canopyd", 100}, {"world", 800.0 / 12}, {"together", 40}}));
}

TEST_F(Figures, AGoodFixIsCloseAndTightlyBounded) {
  testing::MadeDevice& device = run.devices[1];
  device.set_error(40, 14.9);
  device.set_error(41, 15.1);
  device.outputs[42].fix.bound_h_m = 75;
  device.outputs[43].fix.bound_h_m = 75.1;
  device.outputs[44].fix.bound_h_m = 250.1;
  device.withhold(45, hal::Status::kMissed);
  const auto found = all();
  EXPECT_EQ(found["good_fix_rate"], 496.0 / 500);
  EXPECT_EQ(found["availability"], 498.0 / 500);
  EXPECT_EQ(found["missed_share"], 1.0 / 500);
  EXPECT_EQ(found["longest_outage_s"],
            nlohmann::json({{"value", 2}, {"device", "1"}, {"epoch", kStart + 44}}));
}

TEST_F(Figures, LeaveOutTheWarmUpTheYoungAndTheStopped) {
  withhold(0, 30);
  withhold(30, 33, 1);
  run.devices[1].truth[30].running = false;
  run.devices[1].truth[31].age_s = 9.9;
  run.devices[1].truth[32].age_s = 10;
  EXPECT_EQ(all()["good_fix_rate"], 497.0 / 498);
  EXPECT_EQ(all()["cluster_start_s"], 31);
}

TEST_F(Figures, ASecondWithoutAFixIsAnInfiniteError) {
  withhold(40, 45, 5);
  EXPECT_NEAR(all()["error_h_m"]["p95"], 3, 0.001);
  withhold(45, 46, 1);
  EXPECT_EQ(all()["error_h_m"]["p95"], "inf");
  EXPECT_NEAR(all()["error_v_m"]["p95"], 2, 0.001);
}

TEST_F(Figures, FirstFixIsOfDevicesThatEnterAfterTheWarmUp) {
  testing::MadeDevice& late = run.devices[1];
  for (TruthLine& truth : late.truth) truth.age_s -= 39.75;
  withhold(40, 43, 1);
  late.truth.erase(late.truth.begin(), late.truth.begin() + 40);
  late.outputs.erase(late.outputs.begin(), late.outputs.begin() + 40);
  EXPECT_EQ(all()["first_fix_s"]["count"], 1);
  EXPECT_EQ(all()["first_fix_s"]["max"], 4.25);
}

TEST_F(Figures, RecoveryAndRatesAroundAnEvent) {
  run.add_venue("far", 11, 10);
  run.info.events = {{"kill", 40, 10, "hall", {1, 2}}};
  withhold(40, 53, 2);
  const auto found = all();
  EXPECT_EQ(found["events"][0]["recovery_s"], 3);
  EXPECT_EQ(found["events"][0]["good_during"]["rate"], 0.8);
  EXPECT_EQ(found["events"][0]["good_of_drawn"]["rate"], 0);
  EXPECT_EQ(found["good_outside_events"]["rate"], 894.0 / 900);
  EXPECT_EQ(found["restart_fix_s"]["max"], 4);
  withhold(53, 80, 1);
  EXPECT_EQ(all()["events"][0]["recovery_s"], "inf");
  withhold(30, 80, 10);
  EXPECT_EQ(all()["events"][0]["recovery_s"], nullptr);
}

TEST_F(Figures, AFaultFromOutsideTheScenario) {
  withhold(40, 57);
  const Summary summary = run.summary();
  const std::vector<EventInfo> faults{{"fault", 40, 15, "", {}}};
  EXPECT_EQ(conclude({&summary, 1}, faults).events.at(0).recovery_s, 2);
}

TEST_F(Figures, CalibrationByTenth) {
  for (int second = 40; second < 44; ++second) run.devices[1].outputs[second].fix.confidence = 0.75;
  run.devices[1].set_error(40, 20);
  run.devices[2].outputs[40].fix.confidence = 1;
  const auto tenths = all()["calibration"];
  EXPECT_EQ(tenths[7]["fixes"], 4);
  EXPECT_EQ(tenths[7]["within_15_m"], 0.75);
  EXPECT_EQ(tenths[9]["fixes"], 496);
}

TEST_F(Figures, ADeadClusterStandsOut) {
  for (DeviceId copy = 0; copy < 12; ++copy) run.add_venue(fmt::format("block.{}", copy), 20 + 2 * copy, 2);
  for (int second = 0; second < 80; ++second) run.devices[34].withhold(second);
  const auto found = all();
  EXPECT_EQ(found["worst_venues"].size(), 10);
  EXPECT_EQ(found["worst_venues"][0], nlohmann::json({{"venue", "block.7"}, {"rate", 0.5}, {"of", 100}}));
  EXPECT_EQ(found["good_by_cluster_size"][0],
            nlohmann::json({{"from", 2}, {"rate", 23.0 / 24}, {"of", 1200}}));
  EXPECT_EQ(found["good_by_venue"]["hall"]["rate"], 1);
}

TEST(Histogram, RoundsPercentilesUpByLittle) {
  Histogram odd;
  Histogram even;
  for (int value = 1; value <= 1000; ++value) (value % 2 == 0 ? even : odd).add(value);
  odd.merge(even);
  for (const double percent : {1.0, 50.0, 95.0, 99.9, 100.0}) {
    EXPECT_GE(odd.percentile(percent), percent * 10 - 1e-9);
    EXPECT_LE(odd.percentile(percent), percent * 10 * 1.004);
  }
}

}  // namespace
}  // namespace canopy::check
