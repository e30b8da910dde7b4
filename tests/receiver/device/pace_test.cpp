#include "device/pace.h"

#include <gtest/gtest.h>

namespace canopy::device {
namespace {

// Forty peers that keep the same pace send over links whose delays are spread evenly.
void run_epochs(Pace& pace, double least_delay_s, double most_delay_s) {
  for (int epoch = 0; epoch < 30; ++epoch) {
    for (int peer = 0; peer < 40; ++peer) {
      const double arrival_s =
          pace.window_s(0, false) + least_delay_s + (most_delay_s - least_delay_s) * peer / 39;
      if (arrival_s <= pace.fuse_s({})) {
        pace.note_timely_grid();
      } else {
        pace.note_late_grid(arrival_s - 1);
      }
    }
    pace.close(0);
  }
}

TEST(Pace, EndsTheWindowEarlierWhileLinksAreSlow) {
  Pace pace;
  run_epochs(pace, 0.1, 0.45);
  EXPECT_NEAR(pace.window_s(0, false), 0.75, 0.035);
  run_epochs(pace, 0.05, 0.3);
  EXPECT_DOUBLE_EQ(pace.window_s(0, false), 0.86);
}

TEST(Pace, GivesUpNoSignalForGridsThatCouldNeverBeInTime) {
  Pace pace;
  run_epochs(pace, 0.8, 1.0);
  EXPECT_DOUBLE_EQ(pace.window_s(0, false), 0.86);
}

TEST(Pace, LeavesRoomForASlowLogAndForALateProcess) {
  Pace pace;
  EXPECT_NEAR(pace.window_s(0.2, false), 0.68, 1e-9);
  pace.close(0.1);
  EXPECT_LT(pace.fuse_s({}) + 0.1, kDeadlineS - 0.05);
}

}  // namespace
}  // namespace canopy::device
