// When to end the window and when to fuse, from how long the log, the links and the CPU have lately taken.
// Times are in seconds from the start of the window.
#pragma once

namespace canopy::device {

inline constexpr double kDeadlineS = 1.25;
inline constexpr double kLatestSendS = 1.05;
inline constexpr double kShortestWindowS = 0.60;

class Schedule {
 public:
  // `alone` says that there is no one to send to. The deadline comes `lead_s` before kDeadlineS.
  double window_s(double log_lag_s, bool alone, double lead_s = 0) const;
  double fuse_s(double lead_s) const;

  // A peer's grid has come: in time, or this long after the start of the next window.
  void note_timely_grid() { ++timely_; }
  void note_late_grid(double arrival_s);
  // Ends an epoch whose output went out this long after the time set for fusing.
  void close(double late_s);

 private:
  double timely_ = 0;
  double late_ = 0;
  double head_start_s_ = 0;
  double lateness_s_ = 0;  // at its recent worst
};

}  // namespace canopy::device
