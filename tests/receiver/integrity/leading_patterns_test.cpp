#include "integrity/leading_patterns.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <Eigen/QR>
#include <random>

namespace canopy::integrity {
namespace {

constexpr double kFloor = 0.5;

// Builds a matrix whose values start with `first`, and checks what is found. Returns how many that is.
Eigen::Index check(int size, std::vector<double> first, bool is_diagonal, std::mt19937_64& random) {
  std::uniform_real_distribution<double> unit(-1, 1);
  const std::size_t owed =
      std::max<std::size_t>(std::ranges::count_if(first, [](double value) { return value > kFloor; }), 3);
  while (std::ssize(first) < size) first.push_back(0.1 * unit(random));
  std::ranges::sort(first, std::greater{});
  const Eigen::MatrixXd drawn = Eigen::MatrixXd::NullaryExpr(size, size, [&] { return unit(random); });
  const Eigen::MatrixXd axes = is_diagonal ? Eigen::MatrixXd(Eigen::MatrixXd::Identity(size, size))
                                           : drawn.householderQr().householderQ();
  const Eigen::MatrixXd matrix =
      axes * Eigen::VectorXd::Map(first.data(), size).asDiagonal() * axes.transpose();

  const Patterns found = leading_patterns(matrix.triangularView<Eigen::Lower>(), kFloor);
  const Eigen::Index count = found.values.size();
  EXPECT_GE(count, owed);
  EXPECT_LT((found.values - Eigen::VectorXd::Map(first.data(), count)).norm(), 1e-11);
  EXPECT_LT((matrix * found.vectors - found.vectors * found.values.asDiagonal()).norm(), 1e-10);
  EXPECT_TRUE((found.vectors.transpose() * found.vectors).isIdentity(1e-7));
  return count;
}

void check_all_sizes() {
  std::mt19937_64 random(1);
  for (const bool is_diagonal : {false, true}) {
    for (int size = 8; size <= 36; ++size) {
      EXPECT_EQ(check(size, {0.95, 0.6, 0.2}, is_diagonal, random), 3);
      check(size, {}, is_diagonal, random);
      check(size, {0.9, 0.8, 0.7, 0.6, 0.500001}, is_diagonal, random);
      check(size, {0.9, 0.9, 0.3}, is_diagonal, random);
      check(size, {0.9, 0.4, 0.3, 0.3}, is_diagonal, random);
    }
    check(4, {0.9}, is_diagonal, random);
  }
}

TEST(LeadingPatterns, AreTheLargestAndTheRestAreLeftOutOnlyIfNoneOfThemCounts) {
  for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    SCOPED_TRACE(hwy::TargetName(target));
    check_all_sizes();
  }
  hwy::SetSupportedTargetsForTest(0);
}

// A few devices leave most values at zero, where the minors underflow.
TEST(LeadingPatterns, AreFoundBesideManyEqualValues) {
  std::mt19937_64 random(2);
  for (const int size : {8, 29, 48, 49}) {
    for (std::vector<double> values : {std::vector{0.9}, {0.9, 0.4}, {0.9, 0.4, 0.2}, {0.9, 0.4, 0.2, 0.1}}) {
      values.resize(size);
      for (const bool is_diagonal : {false, true}) check(size, values, is_diagonal, random);
    }
  }
}

TEST(LeadingPatterns, OfAZeroMatrixAreZero) {
  const Patterns found = leading_patterns(Eigen::MatrixXd::Zero(12, 12), kFloor);
  EXPECT_TRUE(found.values.isZero() && found.vectors.allFinite());
}

}  // namespace
}  // namespace canopy::integrity
