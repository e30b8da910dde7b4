// The helpers that decide whether other tests pass.
#include "support/expected_failure.h"
#include "support/seeds.h"

namespace canopy::testing {
namespace {

struct Outcome {
  int failures = 0;
  int skips = 0;
  std::string printed;
};

Outcome outcome_of(const std::function<void()>& test) {
  ::testing::TestPartResultArray results;
  ::testing::internal::CaptureStdout();
  {
    const ::testing::ScopedFakeTestPartResultReporter catcher(&results);
    test();
  }
  Outcome outcome{.printed = ::testing::internal::GetCapturedStdout()};
  for (int k = 0; k < results.size(); ++k) {
    outcome.failures += results.GetTestPartResult(k).failed() ? 1 : 0;
    outcome.skips += results.GetTestPartResult(k).skipped() ? 1 : 0;
  }
  return outcome;
}

Outcome outcome_of_open_bug(double rate, const std::string& reason = "rate") {
  return outcome_of([&] { expect_failure(reason, [&] { EXPECT_GT(rate, 0.5); }); });
}

TEST(ExpectedFailure, IsSkippedWhileItsBugIsOpen) {
  const Outcome outcome = outcome_of_open_bug(0.2);
  EXPECT_EQ(outcome.failures, 0);
  EXPECT_EQ(outcome.skips, 1);
  EXPECT_EQ(outcome.printed, "");
}

TEST(ExpectedFailure, PassesAndAsksForPromotionOnceItsBugIsMended) {
  const Outcome outcome = outcome_of_open_bug(0.9);
  EXPECT_EQ(outcome.failures + outcome.skips, 0);
  EXPECT_THAT(outcome.printed, ::testing::StartsWith("MENDED ExpectedFailure.PassesAndAsks"));
}

TEST(ExpectedFailure, FailsForAnotherReason) { EXPECT_EQ(outcome_of_open_bug(0.2, "wait_s").failures, 1); }

TEST(Seeds, StartWithTheOneThatIsGiven) {
  const Figures seeds = over_seeds(5, [](int seed) { return seed; });
  EXPECT_EQ(seeds.values.front(), 5);
  EXPECT_EQ(seeds.values.back(), kInstrumented ? 5 : 12);
}

TEST(Seeds, OneBrokenRunFailsWhateverTheMean) {
  const auto measure = [](int seed) {
    EXPECT_NE(seed, 1) << "a broken promise";
    return 1.0;
  };
  EXPECT_EQ(outcome_of([&] { expect_at_least(over_seeds(1, measure), {.mean = 0.5}); }).failures, 1);
}

TEST(Seeds, TheMeanAndEachRunHaveTheirOwnLimit) {
  const Figures figures{{0.2, 0.8, 0.8}};
  const int by_mean = kInstrumented ? 0 : 1;
  EXPECT_NEAR(figures.standard_error(), 0.2, 1e-9);
  EXPECT_EQ(outcome_of([&] { expect_at_least(figures, {.mean = 0.5, .each = 0.1}); }).failures, 0);
  EXPECT_EQ(outcome_of([&] { expect_at_least(figures, {.mean = 0.7, .each = 0.1}); }).failures, by_mean);
  EXPECT_EQ(outcome_of([&] { expect_at_least(figures, {.mean = 0.5, .each = 0.3}); }).failures, 1);
  EXPECT_EQ(outcome_of([&] { expect_at_most(figures, {.mean = 0.7, .each = 0.9}); }).failures, 0);
  EXPECT_EQ(outcome_of([&] { expect_at_most(figures, {.mean = 0.5, .each = 0.9}); }).failures, by_mean);
  EXPECT_EQ(outcome_of([&] { expect_at_most(figures, {.mean = 0.7, .each = 0.7}); }).failures, 2);
}

}  // namespace
}  // namespace canopy::testing
