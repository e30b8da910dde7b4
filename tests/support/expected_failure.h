// For a test of a promise that an open bug breaks. The known issues list each such bug.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <functional>
#include <iostream>
#include <optional>
#include <string>

namespace canopy::testing {

// Runs the assertions of the promise, and must come last in its test. While one of them fails, the test
// counts as an expected failure, which CTest lists as skipped. `reason` is text that the message of each
// failed assertion must contain. Any other failure is a new bug, or a test that no longer reaches the old
// one, and fails the test.
//
// An improvement never fails a test. Once all the assertions hold, this prints a line that starts with
// "MENDED", which ./test repeats in its summary. They guard the gain only when made ordinary assertions.
inline void expect_failure(const std::string& reason, const std::function<void()>& assert_promise) {
  ::testing::TestPartResultArray results;
  {
    const ::testing::ScopedFakeTestPartResultReporter catcher(&results);
    assert_promise();
  }
  std::optional<std::string> first;
  for (int k = 0; k < results.size(); ++k) {
    const ::testing::TestPartResult& result = results.GetTestPartResult(k);
    if (!result.failed()) continue;
    EXPECT_THAT(result.message(), ::testing::HasSubstr(reason)) << "This is not the expected failure.";
    if (!first) first = result.message();
  }
  if (::testing::Test::HasFailure()) return;
  if (first) GTEST_SKIP() << "Expected failure: " << *first;
  const ::testing::TestInfo& test = *::testing::UnitTest::GetInstance()->current_test_info();
  std::cout << "MENDED " << test.test_suite_name() << '.' << test.name() << ": the expected failure of `"
            << reason << "` now holds. Make it an ordinary assertion, and update the known issues.\n";
}

}  // namespace canopy::testing
