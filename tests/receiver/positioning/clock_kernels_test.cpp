#include "positioning/clock_kernels.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <random>
#include <set>

namespace canopy::device {
namespace {

// Returns the clock that won.
int check_one_draw(std::mt19937_64& random) {
  std::normal_distribution<float> normal;
  constexpr int kMostSteps = 20;
  const auto draw = [&] { return normal(random); };
  const Eigen::ArrayXXf powers = Eigen::ArrayXXf::NullaryExpr(2 * kMostSteps + kProfileClocks, 27, draw);
  const Eigen::MatrixXd steps = 15 * Eigen::MatrixXf::NullaryExpr(powers.cols(), 5, draw).cast<double>();
  std::vector<float> wanted(powers.cols());
  std::ranges::generate(wanted, draw);

  HighestSum highest;
  std::array<float, 3> least{INFINITY, INFINITY, INFINITY};
  for (Eigen::Index place = 0; place < steps.cols(); ++place) {
    for (int clock = 0; clock < kProfileClocks; ++clock) {
      float sum = 0;
      float shortfall = 0;
      std::vector<float> lacking{0, 0};
      for (Eigen::Index i = 0; i < powers.cols(); ++i) {
        const long step = std::clamp<long>(std::lrint(steps(i, place)), -kMostSteps, kMostSteps);
        const float power = powers(kMostSteps + step + clock, i);
        sum += power;
        shortfall += lacking.emplace_back(wanted[i] - power);
      }
      if (sum > highest.sum) highest = {place, clock, sum};
      std::ranges::sort(lacking, std::greater{});
      for (int left_out = 0; left_out <= 2; shortfall -= lacking[left_out++])
        least[left_out] = std::min(least[left_out], shortfall);
    }
  }

  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    SCOPED_TRACE(hwy::TargetName(target));
    const HighestSum found = highest_sum(powers, steps);
    EXPECT_EQ(std::tie(found.place, found.clock, found.sum),
              std::tie(highest.place, highest.clock, highest.sum));
    for (int left_out = 0; left_out <= 2; ++left_out)
      EXPECT_EQ(least_shortfall(powers, steps, wanted, left_out), least[left_out]);
    EXPECT_EQ(highest_sum(powers, NAN * steps).sum, highest_sum(powers, -1e9 * steps.cwiseAbs()).sum);
  }
  hwy::SetSupportedTargetsForTest(0);
  return highest.clock;
}

// The kernels return only an extreme, so a clock's lane is checked only in a draw that it wins.
TEST(ClockKernels, GiveThePlainSumsDigitsOnEveryInstructionSet) {
  std::mt19937_64 random(1);
  std::set<int> winners;
  for (int draw = 0; draw < 400; ++draw) winners.insert(check_one_draw(random));
  EXPECT_EQ(std::ssize(winners), kProfileClocks);
}

}  // namespace
}  // namespace canopy::device
