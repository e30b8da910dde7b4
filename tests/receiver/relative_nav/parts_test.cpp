#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <Eigen/Dense>
#include <map>
#include <numeric>
#include <set>

#include "relative_nav/math/cholesky.h"
#include "relative_nav/math/rotation_fit.h"
#include "relative_nav/measurements/changes.h"
#include "relative_nav/measurements/dead_reckoning.h"
#include "relative_nav/measurements/schedule.h"
#include "world/random.h"

namespace canopy::relative_nav {
namespace {

TEST(Cholesky, MatchesThePlainFactorOnEveryInstructionSet) {
  world::Random random{world::Key(1)};
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const int size : {8, 16, 72}) {
      const Eigen::MatrixXd root =
          Eigen::MatrixXd::NullaryExpr(size, size + 3, [&] { return random.normal(); });
      const Eigen::MatrixXd matrix = root.lazyProduct(root.transpose());
      Eigen::MatrixXd factor = matrix.triangularView<Eigen::Lower>();
      ASSERT_TRUE(factor_in_place(factor));
      const Eigen::LLT<Eigen::MatrixXd> plain(matrix);
      const Eigen::MatrixXd inverse = plain.solve(Eigen::MatrixXd::Identity(size, size));
      EXPECT_TRUE(Eigen::MatrixXd(factor.triangularView<Eigen::Lower>())
                      .isApprox(Eigen::MatrixXd(plain.matrixL()), 1e-10));
      EXPECT_TRUE(inverse_diagonal(factor).isApprox(inverse.diagonal(), 1e-8)) << hwy::TargetName(target);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(Cholesky, RefusesWhatIsNotPositive) {
  for (const double corner : {0.0, -1.0, std::nan("")}) {
    Eigen::MatrixXd matrix = Eigen::MatrixXd::Identity(8, 8);
    matrix(7, 7) = corner;
    EXPECT_FALSE(factor_in_place(matrix));
  }
}

TEST(RangingSchedule, MeasuresEachPairOnceAndAsksEachDeviceAlike) {
  constexpr DeviceId kDevices = 41;
  std::set<std::pair<DeviceId, DeviceId>> pairs;
  std::map<DeviceId, int> asked;
  for (DeviceId self = 1; self <= kDevices; ++self) {
    std::vector<DeviceId> peers(kDevices);
    std::iota(peers.begin(), peers.end(), 1);
    std::erase(peers, self);
    RangingSchedule schedule;
    for (int turn = 0; turn < 1020; ++turn) {
      const DeviceId target = schedule.next(self, peers, [](DeviceId) { return true; });
      if (turn < 1000) continue;
      pairs.insert({std::min(self, target), std::max(self, target)});
      ++asked[target];
    }
  }
  EXPECT_EQ(pairs.size(), kDevices * (kDevices - 1) / 2);
  for (const auto& [device, count] : asked) EXPECT_EQ(count, 20) << device;
}

TEST(RangingSchedule, ServesOnePeerOrNone) {
  const auto is_near = [](DeviceId) { return true; };
  EXPECT_EQ(RangingSchedule().next(5, {}, is_near), 0);
  EXPECT_EQ(RangingSchedule().next(5, std::array<DeviceId, 1>{3}, is_near), 3);
}

// Sixty stand on a circle, and each reaches the twenty-four nearest. Those near the limit count as silent
// until their answers come, which is after the round.
TEST(RangingSchedule, SeldomAsksAPairTwiceInARoundThoughEachReachesOthers) {
  constexpr DeviceId kDevices = 60;
  const auto apart = [](DeviceId a, DeviceId b) {
    const DeviceId steps = (a + kDevices - b) * 23 % kDevices;
    return std::min<DeviceId>(steps, kDevices - steps);
  };
  std::multiset<std::pair<DeviceId, DeviceId>> pairs;
  for (DeviceId self = 1; self <= kDevices; ++self) {
    std::vector<DeviceId> peers(kDevices);
    std::iota(peers.begin(), peers.end(), 1);
    std::erase(peers, self);
    RangingSchedule schedule;
    for (int round = 0; round < 20; ++round) {
      std::array<DeviceId, 8> targets{};
      for (DeviceId& target : targets)
        target = schedule.next(self, peers, [&](DeviceId peer) { return apart(self, peer) <= 9; });
      for (const DeviceId target : targets) {
        if (apart(self, target) > 12) continue;
        schedule.note_answer(target);
        if (round == 19) pairs.emplace(std::min(self, target), std::max(self, target));
      }
    }
  }
  EXPECT_GT(pairs.size(), 6 * kDevices);
  EXPECT_GT(50 * std::set(pairs.begin(), pairs.end()).size(), 49 * pairs.size());
}

TEST(DeadReckoning, BridgesALostSampleAndIgnoresALateOne) {
  DeadReckoning track;
  track.add(10 * kNsPerSecond, {1, 0}, 1);
  track.add(12 * kNsPerSecond, {0, 1}, 1);
  track.add(11 * kNsPerSecond, {50, 50}, 1);
  EXPECT_TRUE(
      (track.position_m(12 * kNsPerSecond) - track.position_m(10 * kNsPerSecond)).isApprox(Vec2(0.5, 1.5)));
}

TEST(Changes, BlamesTheDevicesThatTheFailuresShare) {
  std::vector<Check> checks;
  for (std::uint8_t from = 0; from < 10; ++from) {
    for (std::uint8_t to = 0; to < from; ++to) {
      // Two that jump alike still agree with each other.
      checks.push_back({from, to, (from == 3 || from == 7) != (to == 3 || to == 7), 100 + from + to});
    }
  }
  const std::vector<Change> changes = find_changes(checks, 1, 0);
  ASSERT_EQ(changes.size(), 2);
  EXPECT_EQ(changes[0].slot + changes[1].slot, 10);
  for (const Change& change : changes) EXPECT_EQ(change.first_failed_at, 100 + change.slot);
}

TEST(RotationFit, FindsAMirrorImageThoughAFifthAreKilometresOff) {
  world::Random random{world::Key(2)};
  const Mat2 truth = Eigen::Rotation2Dd(2.1).toRotationMatrix() * Vec2(1, -1).asDiagonal();
  std::array<MatchGroup, 1> groups;
  for (int i = 0; i < 30; ++i) {
    const Vec2 source_m{60 * random.normal(), 60 * random.normal()};
    const Vec2 error_m = Vec2{10 * random.normal(), 10 * random.normal()} + Vec2(i < 6 ? 3000 : 0, 0);
    groups[0].push_back({source_m, truth * source_m + Vec2(500, -200) + error_m, 100});
  }
  const RotationFit fit = fit_either_hand(groups);
  EXPECT_LT((fit.matrix - truth).norm(), 0.1);
  EXPECT_LT((fit.shifts_m[0] - Vec2(500, -200)).norm(), 8);
  EXPECT_NEAR(1 / std::sqrt(fit.concentration), 10 / (85 * std::sqrt(24)), 0.01);
}

}  // namespace
}  // namespace canopy::relative_nav
