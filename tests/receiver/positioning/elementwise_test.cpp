#include "positioning/elementwise.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

namespace canopy::device {
namespace {

TEST(Elementwise, AgreesWithTheCLibraryOnEveryInstructionSet) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (int count = 0; count <= 19; ++count) {
      const Eigen::ArrayXd values = 100 * Eigen::ArrayXd::Random(count + 1).cube();
      const auto expect = [&](auto* take, Eigen::ArrayXd found, double (*exact)(double)) {
        Eigen::ArrayXd expected = found;
        for (double& value : expected.head(count)) value = exact(value);
        take(found.head(count));
        EXPECT_LT((found - expected).abs().maxCoeff(), 1e-13) << hwy::TargetName(target) << ", " << count;
      };
      expect(take_sines, values, std::sin);
      expect(take_cosines, values, std::cos);
      expect(take_logarithms, values.abs(), std::log);
    }
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace canopy::device
