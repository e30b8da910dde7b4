// Whole devices in the simulated world, whose stated likely errors are held against the truth.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "simulation/simulate.h"
#include "support/expected_failure.h"

namespace canopy::device {
namespace {

struct Track {
  std::map<Epoch, hal::Fix> fixes;
  std::map<Epoch, gnss::Geodetic> truth;
};

class TrackKeeper final : public simulation::Keeper, private run::Records {
 public:
  explicit TrackKeeper(Track& track) : track_(track) {}
  run::Records& records() override { return *this; }

 private:
  void add_output(const hal::Output& output, double /*latency_ms*/) override {
    if (output.status == hal::Status::kFix) track_.fixes[output.epoch] = output.fix;
  }
  void add_truth(const records::TruthLine& line) override {
    track_.truth[line.epoch] = {line.place.lat_deg, line.place.lon_deg, line.place.height_m};
  }
  void add_audit(const records::AuditRecord& /*record*/) override {}

  Track& track_;
};

// The shares of the fixes that are within `radius95_m` and `height95_m`.
struct Held {
  double radius = 0;
  double height = 0;
  // Of the fixes with a confidence from 0.6 to `most_confidence`: its mean, less their share within 15 m.
  double overclaim = 0;
  // What the device sees of those, as means: its confidence, radius95_m, satellites and their C/N0.
  Eigen::Array4d seen = Eigen::Array4d::Zero();
  double surely_wrong =
      0;  // the share of all fixes that state a confidence of 0.7 or more, and err by over 15 m
};

// Lone devices, each in a venue of its own.
Held run(const std::string& keys, const std::string& venue, int devices = 12, double most_confidence = 1) {
  const world::World world(world::parse_scenario(
      fmt::format("duration_s = 30\n{}\n[[venue]]\ndevices = 1\ncopies = {}\nchurn_per_min = 0\n{}", keys,
                  devices, venue)));
  std::map<DeviceId, Track> tracks;
  simulation::simulate(world, {.signal = run::Signal::kCorrelator},
                       [&](DeviceId id) { return std::make_unique<TrackKeeper>(tracks[id]); });
  Held held;
  double fixes = 0;
  double confident = 0;
  for (const auto& [id, track] : tracks) {
    for (const auto& [epoch, truth] : track.truth) {
      const auto found = track.fixes.find(epoch);
      if (found == track.fixes.end()) continue;
      const hal::Fix& fix = found->second;
      const Vec3 error_m = gnss::enu_from_ecef(truth) * (gnss::to_ecef(fix.position) - gnss::to_ecef(truth));
      held.radius += error_m.head<2>().norm() <= fix.radius95_m ? 1 : 0;
      held.height += std::abs(error_m.z()) <= fix.height95_m ? 1 : 0;
      EXPECT_LE(fix.radius95_m, fix.bound_h_m);
      EXPECT_LE(fix.height95_m, fix.bound_v_m);
      ++fixes;
      held.surely_wrong += fix.confidence >= 0.7 && error_m.head<2>().norm() > 15 ? 1 : 0;
      if (fix.confidence < 0.6 || fix.confidence > most_confidence) continue;
      held.overclaim += fix.confidence - (error_m.head<2>().norm() <= 15 ? 1 : 0);
      const auto satellites = static_cast<double>(fix.satellites.size());
      double cn0_dbhz = 0;
      for (const hal::SatelliteReading& reading : fix.satellites) cn0_dbhz += reading.cn0_dbhz / satellites;
      held.seen += Eigen::Array4d(fix.confidence, fix.radius95_m, satellites, cn0_dbhz);
      ++confident;
    }
  }
  EXPECT_GT(fixes, 200);
  return {held.radius / fixes, held.height / fixes, held.overclaim / std::max(confident, 1.0),
          held.seen / std::max(confident, 1.0), held.surely_wrong / fixes};
}

TEST(LikelyError, AllowsForTheSlopeOfATropicalIonosphere) {
  const Held held = run(R"(start = 2024-12-14T07:00:00Z
      origin = {lat_deg = 31.2, lon_deg = 121.5}
      ionosphere = {extra_m = 2, north_m_deg = -0.6})",
                        "cn0_dbhz = [33, 38]");
  EXPECT_GT(held.radius, 0.9);
  EXPECT_GT(held.height, 0.9);
}

TEST(LikelyError, AllowsForABarometerThatIsWrong) {
  const Held held = run(R"(systems = ['G']
      start = 2024-03-01T15:00:00Z
      event = [{kind = 'bad_barometer', at_s = 0, for_s = 30, offset_m = 35}])",
                        "cn0_dbhz = [25, 30]");
  EXPECT_GT(held.height, 0.8);
}

// This sky's own height errs the same way, so the barometer looks sound.
TEST(LikelyError, AllowsForABarometerThatIsWrongByLittleMoreThanTheSatellites) {
  const Held held = run("event = [{kind = 'bad_barometer', at_s = 0, for_s = 30, offset_m = 20}]",
                        "cn0_dbhz = [30, 35]\nreference_pressure = true");
  EXPECT_GT(held.height, 0.9);
}

// Its peers' slices lie too far from where it then looks, so it has no pool that could contradict it.
int sure_moved_fixes_after_a_restart(const std::string& keys, const std::string& peers_dbhz = "[25, 30]") {
  const world::World world(world::parse_scenario(keys + R"(duration_s = 32
      systems = ["G"]
      ranging.timestamps = false
      venue = [{name = "one", devices = 1, radius_m = 100, cn0_dbhz = [25, 30], churn_per_min = 0},
               {name = "rest", devices = 12, radius_m = 100, churn_per_min = 0, cn0_dbhz = )" +
                                                 peers_dbhz + R"(}]
      event = [{kind = "kill", venue = "one", at_s = 12, for_s = 3},
               {kind = "liar", venue = "one", at_s = 13, for_s = 30, offset_m = 600}])"));
  std::map<DeviceId, Track> tracks;
  simulation::simulate(world, {.signal = run::Signal::kCorrelator},
                       [&](DeviceId id) { return std::make_unique<TrackKeeper>(tracks[id]); });
  int moved = 0;
  int sure = 0;
  for (const auto& [id, track] : tracks) {
    for (const auto& [epoch, fix] : track.fixes) {
      if (epoch < world.first_epoch() + 22 || !track.truth.contains(epoch)) continue;
      const double error_m = (gnss::to_ecef(fix.position) - gnss::to_ecef(track.truth.at(epoch))).norm();
      moved += error_m > 400 ? 1 : 0;
      sure += error_m > 400 && (fix.confidence > 0.5 || fix.radius95_m < 400) ? 1 : 0;
      EXPECT_TRUE(error_m > 400 || fix.confidence > 0.5 || !keys.empty()) << id << " errs by " << error_m;
    }
  }
  EXPECT_GT(moved, 5);
  return sure;
}

TEST(LikelyError, AllowsForASignalThatWasMovedFarDuringARestart) {
  EXPECT_EQ(sure_moved_fixes_after_a_restart(""), 0);
}

// Ranges place few of its peers.
TEST(LikelyError, AllowsForItWithShortRanging) {
  EXPECT_EQ(sure_moved_fixes_after_a_restart("ranging.range_m = 55\n"), 0);
}

// Few of them show a lock by themselves.
TEST(LikelyError, AllowsForItAmongFaintPeers) {
  EXPECT_EQ(sure_moved_fixes_after_a_restart("seed = 2\n", "[11, 14]"), 0);
}

// They have no fix, so they do not know where they are.
TEST(LikelyError, OpenAllowsForItAmongPeersWithoutAFix) {
  const int sure = sure_moved_fixes_after_a_restart("seed = 2\n", "[0, 3]");
  testing::expect_failure("sure", [&] { EXPECT_EQ(sure, 0); });
}

// Only the spoofed peers are strong enough to show a lock of their own.
TEST(LikelyError, AFewSpoofedPeersDoNotTakeAFaintCrowdsConfidence) {
  const world::World world(world::parse_scenario(R"(duration_s = 18
      venue = [{name = "faint", devices = 13, radius_m = 80, cn0_dbhz = [8, 12], churn_per_min = 0},
               {name = "strong", devices = 1, radius_m = 80, cn0_dbhz = [25, 30], churn_per_min = 0},
               {name = "spoofed", devices = 3, radius_m = 80, cn0_dbhz = [8, 12], churn_per_min = 0}]
      event = [{kind = "liar", venue = "spoofed", at_s = 0, for_s = 30, offset_m = 600}])"));
  std::map<DeviceId, Track> tracks;
  simulation::simulate(world, {.signal = run::Signal::kCorrelator},
                       [&](DeviceId id) { return std::make_unique<TrackKeeper>(tracks[id]); });
  int near = 0;
  int doubted = 0;
  for (const auto& [id, track] : tracks) {
    for (const auto& [epoch, fix] : track.fixes) {
      if (!track.truth.contains(epoch) ||
          (gnss::to_ecef(fix.position) - gnss::to_ecef(track.truth.at(epoch))).norm() > 30)
        continue;
      ++near;
      doubted += fix.confidence < 0.01 ? 1 : 0;
    }
  }
  EXPECT_GT(near, 100);
  EXPECT_LT(10 * doubted, near);
}

// The last fix before each restart is far less confident than the one before it, and no grid's sync follows
// it.
TEST(LikelyError, ConfidenceFallsWithThePeersAcrossAQuickRestart) {
  const world::World world(world::parse_scenario(R"(duration_s = 16
      venue = [{devices = 5, radius_m = 40, cn0_dbhz = [28, 33], churn_per_min = 0}]
      event = [{kind = "partition", at_s = 9, for_s = 1.3, share = 0.4}, {kind = "fade", at_s = 9, for_s = 1, db = 14},
               {kind = "isolate", at_s = 10.3, for_s = 9}, {kind = "kill", at_s = 10.3, for_s = 0.05}])"));
  std::map<DeviceId, Track> tracks;
  simulation::simulate(world, {.signal = run::Signal::kCorrelator},
                       [&](DeviceId id) { return std::make_unique<TrackKeeper>(tracks[id]); });
  const Epoch last = world.first_epoch() + 9;
  int pairs = 0;
  for (const auto& [id, track] : tracks) {
    const auto before = track.fixes.find(last);
    if (before == track.fixes.end() || before->second.peers == 0) continue;
    for (const auto& [epoch, fix] : track.fixes) {
      if (epoch <= last || epoch > last + 5) continue;
      ++pairs;
      EXPECT_LT(fix.confidence, before->second.confidence) << id << ' ' << epoch - last;
    }
  }
  EXPECT_GE(pairs, 5);
}

// The storm moves every fix by about 80 m.
TEST(LikelyError, AllowsForAStormThatTheRangesShow) {
  const Held held =
      run("ionosphere = {extra_m = 40, east_m_deg = 5, north_m_deg = -5}", "cn0_dbhz = [25, 30]", 8);
  EXPECT_LT(held.surely_wrong, 0.1);
  EXPECT_GT(held.radius, 0.7);
}

// Few fixes are confident, and those have the inputs of a device without a reflection, whose fix is right.
TEST(LikelyError, OpenConfidenceHoldsUnderAReflectionThatFewSatellitesHide) {
  const Held held = run(R"(systems = ['G']
      event = [{kind = 'reflection', at_s = 0, for_s = 30, excess_m = 40}])",
                        "cn0_dbhz = [35, 40]\nsky_blocked_deg = [150, 250]", 16);
  EXPECT_GT(held.radius, 0.95);
  EXPECT_LT(held.surely_wrong, 0.14);
  testing::expect_failure("held.overclaim", [&] { EXPECT_LT(held.overclaim, 0.05); });
}

// The twin of the test above, so a lower confidence would mend one venue and spoil the other.
TEST(LikelyError, TheSameConfidencesAreTooLowWithoutTheReflection) {
  EXPECT_LT(run("systems = ['G']", "cn0_dbhz = [35, 40]\nsky_blocked_deg = [150, 250]", 10, 0.8).overclaim,
            -0.05);
}

// Those whose lasting residuals happen to be small have the inputs of a device in a typical venue.
TEST(LikelyError, OpenConfidenceHoldsAloneInTheWorstConcrete) {
  const Held held =
      run("start = 2024-03-01T04:00:00Z",
          "cn0_dbhz = [30, 35]\nrician_k_db = -20\necho_delay_m = 50\nshared_excess_m = 10", 24);
  testing::expect_failure("held.overclaim", [&] { EXPECT_LT(held.overclaim, 0.05); });
}

// The twin of the test above. Some devices in milder concrete see what those do: as many satellites, as
// strong, and residuals that give the same likely error. Their confidence is too low, so lowering it would
// mend one venue and spoil the other.
TEST(LikelyError, TheSameConfidencesAreTooLowInMilderConcrete) {
  const auto run_in = [](const std::string& venue) {
    return run("start = 2024-03-01T04:00:00Z", "cn0_dbhz = [30, 35]\n" + venue, 24, 0.8);
  };
  const Held worst = run_in("rician_k_db = -20\necho_delay_m = 50\nshared_excess_m = 10");
  const Held milder = run_in("rician_k_db = -3\necho_delay_m = 30\nshared_excess_m = 6");
  EXPECT_LT((milder.seen / worst.seen - 1).abs().maxCoeff(), 0.08) << milder.seen << '\n' << worst.seen;
  EXPECT_GT(worst.overclaim, 0.05);
  EXPECT_LT(milder.overclaim, -0.05);
}

}  // namespace
}  // namespace canopy::device
