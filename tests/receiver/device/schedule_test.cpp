#include "device/schedule.h"

#include <gtest/gtest.h>

namespace canopy::device {
namespace {

// Forty peers that keep the same pace send over links whose delays are spread evenly.
void run_epochs(Schedule& schedule, double least_delay_s, double most_delay_s) {
  for (int epoch = 0; epoch < 30; ++epoch) {
    for (int peer = 0; peer < 40; ++peer) {
      const double arrival_s =
          schedule.window_s(0, false) + least_delay_s + (most_delay_s - least_delay_s) * peer / 39;
      if (arrival_s <= schedule.fuse_s({})) {
        schedule.note_timely_grid();
      } else {
        schedule.note_late_grid(arrival_s - 1);
      }
    }
    schedule.close(0);
  }
}

TEST(Schedule, EndsTheWindowEarlierWhileLinksAreSlow) {
  Schedule schedule;
  run_epochs(schedule, 0.1, 0.45);
  EXPECT_NEAR(schedule.window_s(0, false), 0.75, 0.035);
  run_epochs(schedule, 0.05, 0.3);
  EXPECT_DOUBLE_EQ(schedule.window_s(0, false), 0.86);
}

TEST(Schedule, GivesUpNoSignalForGridsThatCouldNeverBeInTime) {
  Schedule schedule;
  run_epochs(schedule, 0.8, 1.0);
  EXPECT_DOUBLE_EQ(schedule.window_s(0, false), 0.86);
}

TEST(Schedule, LeavesRoomForASlowLogAndForALateProcess) {
  Schedule schedule;
  EXPECT_NEAR(schedule.window_s(0.2, false), 0.68, 1e-9);
  schedule.close(0.1);
  EXPECT_LT(schedule.fuse_s({}) + 0.1, kDeadlineS - 0.05);
}

}  // namespace
}  // namespace canopy::device
