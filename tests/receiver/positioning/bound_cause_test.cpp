#include "positioning/bound_cause.h"

#include <gtest/gtest.h>

namespace canopy::device {
namespace {

std::string_view cause(double bound_m, double sound_m, const char* hypothesis,
                       const Suspicions& suspicions = {}) {
  hal::Fix fix;
  fix.bound_h_m = bound_m;
  fix.sound_bound_h_m = sound_m;
  fix.bound_h_hypothesis = hypothesis;
  return text_of(cause_of_bound(fix, suspicions)).code;
}

TEST(BoundCause, NamesTheDoubtThatMoreSignalWouldNotEnd) {
  const auto doubt = [](const Suspicions& suspicions) { return cause(13'200, 40, "own_signal", suspicions); };
  EXPECT_EQ(doubt({}), "no_crowd");
  EXPECT_EQ(doubt({.is_finding_out = true}), "just_started");
  EXPECT_EQ(doubt({.is_repeater_possible = true}), "repeater_possible");
  EXPECT_EQ(doubt({.is_repeater_possible = true, .is_open_without_repeater = true}), "no_crowd");
  EXPECT_EQ(doubt({.hears_crowd = true}), "crowd_too_weak");
  EXPECT_EQ(doubt({.is_displaced = true, .hears_crowd = true}), "signal_moved");
  EXPECT_EQ(doubt({.is_repeater_shown = true, .is_displaced = true}), "repeater_shown");
}

TEST(BoundCause, BlamesNoDoubtThatAddsLittle) {
  const Suspicions crowd{.is_repeater_possible = true, .hears_crowd = true};
  EXPECT_EQ(cause(50, 40, "own_signal", crowd), "narrow");
  EXPECT_EQ(cause(140, 120, "own_signal", crowd), "weak_signal");
  EXPECT_EQ(cause(140, 120, "ride", crowd), "vehicle");
  EXPECT_EQ(cause(140, 120, "geometry", crowd), "ranging");
  EXPECT_EQ(cause(140, 50, "peers"), "crowd_too_weak");
  EXPECT_EQ(cause(140, 50, "peers", {.is_pool_unchecked = true}), "pool_unchecked");
}

}  // namespace
}  // namespace canopy::device
