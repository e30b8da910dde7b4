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
    for (int turn = 0; turn < 20; ++turn) {
      const DeviceId target = ranging_target(self, peers, 1000 + turn);
      pairs.insert({std::min(self, target), std::max(self, target)});
      ++asked[target];
    }
  }
  EXPECT_EQ(pairs.size(), kDevices * (kDevices - 1) / 2);
  for (const auto& [device, count] : asked) EXPECT_EQ(count, 20) << device;
}

TEST(RangingSchedule, ServesOnePeerOrNone) {
  EXPECT_EQ(ranging_target(5, {}, 0), 0);
  EXPECT_EQ(ranging_target(5, std::array<DeviceId, 1>{3}, 7), 3);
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
