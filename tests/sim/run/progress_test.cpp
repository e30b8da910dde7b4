#include "run/progress.h"

#include <gmock/gmock.h>

namespace canopy::run {
namespace {

TEST(Progress, OneWideBoundDoesNotHideTheUsualOne) {
  ::testing::internal::CaptureStderr();
  Progress progress(60, false);
  for (const double bound_h_m : {36.0, 13'000.0, 38.0}) {
    hal::Output output;
    output.status = hal::Status::kFix;
    output.fix.bound_h_m = bound_h_m;
    progress.count(output);
  }
  progress.show(10, 3);
  EXPECT_THAT(::testing::internal::GetCapturedStderr(), ::testing::HasSubstr("bound 38 m"));
}

}  // namespace
}  // namespace canopy::run
