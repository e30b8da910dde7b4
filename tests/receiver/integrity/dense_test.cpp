#include "integrity/dense.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

namespace canopy::integrity {
namespace {

// The product is written into the middle of a larger matrix, whose rim must stay as it was.
template <typename Matrix>
void check_product(int rows, int columns, int terms, double tolerance) {
  const Matrix left = Matrix::Random(rows + 1, terms);
  const Matrix right = Matrix::Random(columns, terms);
  Matrix found = Matrix::Random(rows + 2, columns + 2);
  Matrix expected = found;
  multiply(found.block(1, 1, rows, columns), left.bottomRows(rows), right.transpose());
  expected.block(1, 1, rows, columns) = left.bottomRows(rows).lazyProduct(right.transpose());
  EXPECT_LT((found - expected).norm(), tolerance) << rows << " by " << columns << " by " << terms;
  const Matrix base = Matrix::Random(rows + 1, columns);
  EXPECT_LT((plus_product(base, left, right.transpose()) - base - left.lazyProduct(right.transpose())).norm(),
            tolerance);
}

TEST(Dense, GivesProductsAndInversesOnEveryInstructionSet) {
  using Square = Eigen::Matrix<double, 10, 10>;
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    SCOPED_TRACE(hwy::TargetName(target));
    for (int rows = 0; rows <= 37; ++rows) {
      for (const int columns : {0, 1, 3, 4, 7}) {
        check_product<Eigen::MatrixXd>(rows, columns, (rows + columns) % 11, 1e-13);
        check_product<Eigen::MatrixXf>(rows, columns, (rows + columns) % 11, 1e-4);
      }
    }
    const Square root = Square::Random();
    const Square normal = root.lazyProduct(root.transpose()) + Square::Identity();
    EXPECT_TRUE(inverse(normal).lazyProduct(normal).isIdentity(1e-12));
    EXPECT_FALSE(inverse(Square(-normal)).allFinite());
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace canopy::integrity
