#include "positioning/clock_kernels.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <random>

namespace canopy::device {
namespace {

TEST(ClockKernels, GiveThePlainSumsDigitsOnEveryInstructionSet) {
  std::mt19937_64 random(1);
  std::normal_distribution<float> normal;
  std::vector<float> powers(200);
  std::vector<float> wanted(27);
  for (auto* values : {&powers, &wanted}) std::ranges::generate(*values, [&] { return normal(random); });
  std::vector<const float*> rows(wanted.size());
  std::ranges::generate(rows, [&] { return &powers[random() % (powers.size() - kProfileClocks)]; });

  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (int clock = 0; clock < kProfileClocks; ++clock) {
      float sum = 0;
      float shortfall = 0;
      std::vector<float> lacking{0, 0};
      for (std::size_t i = 0; i < rows.size(); ++i) {
        sum += rows[i][clock];
        shortfall += lacking.emplace_back(wanted[i] - rows[i][clock]);
      }
      EXPECT_EQ(sum_by_clock(rows)[clock], sum) << hwy::TargetName(target);
      std::ranges::sort(lacking, std::greater{});
      for (int left_out = 0; left_out <= 2; shortfall -= lacking[left_out++])
        EXPECT_EQ(shortfall_by_clock(rows, wanted, left_out)[clock], shortfall) << hwy::TargetName(target);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace canopy::device
