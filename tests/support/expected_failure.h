// For a test of a promise that an open bug breaks. README.md lists each such bug under "Known issues".
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>

namespace canopy::testing {

// Runs the assertions of the promise, and must come last in its test. While one of them fails, the test
// counts as an expected failure, which CTest lists as skipped. Once all hold, the test fails, so that it is
// unmarked.
inline void expect_failure(const std::function<void()>& assert_promise) {
  ::testing::TestPartResultArray results;
  {
    const ::testing::ScopedFakeTestPartResultReporter catcher(&results);
    assert_promise();
  }
  if (::testing::Test::HasFailure()) return;
  for (int k = 0; k < results.size(); ++k) {
    if (results.GetTestPartResult(k).failed())
      GTEST_SKIP() << "Expected failure: " << results.GetTestPartResult(k).message();
  }
  ADD_FAILURE() << "This promise now holds. Make this an ordinary test, and take its bug out of README.md.";
}

}  // namespace canopy::testing
