// Pairs one device's outputs with its truth, and then judges the sequence as a whole.
#pragma once

#include "check/tally.h"

namespace canopy::check {

// What is kept of an epoch once its two lines have been compared.
struct Second {
  bool has_truth = false;
  bool running = false;
  bool signal = true;
  bool eligible = false;
  bool has_line = false;
  bool fix = false;
  bool good = false;
  bool available = false;
  int cluster = 0;
  int peers = 0;
  double age_s = 0;
  double link_bytes = 0;
  double confidence = 0;
  double bound_h_m = 0;
};

using Seconds = std::map<Epoch, Second>;

// Whether the machine was down then, or within the margin that a starting device has.
bool excused(const RunInfo& run, Epoch epoch);

class DeviceHistory {
 public:
  DeviceHistory(DeviceId device, const RunInfo& run, double warm_up_s, Tally& tally)
      : device_(device), run_(run), warm_up_s_(warm_up_s), tally_(tally) {}

  void add_truth(TruthLine truth);
  void add_output(OutputLine output);
  // Counts the epochs that had no line, and leaves in seconds() only those with a truth.
  void finish();

  const std::string& venue() const { return venue_; }
  const Seconds& seconds() const { return seconds_; }
  // For each fix that it made without signal of its own, whose grids it used.
  const std::map<Epoch, std::vector<DeviceId>>& tunnel_fixes() const { return tunnel_fixes_; }

 private:
  void compare(const TruthLine& truth, const OutputLine& output);
  void count_eligible_fix(const TruthLine& truth, const OutputLine& fix, double error_h_m);
  void check_lines_are_complete();

  DeviceId device_;
  const RunInfo& run_;
  double warm_up_s_;
  Tally& tally_;
  std::string venue_;
  Seconds seconds_;
  std::map<Epoch, std::vector<DeviceId>> tunnel_fixes_;
  std::map<Epoch, TruthLine> waiting_truth_;
  std::map<Epoch, OutputLine> waiting_outputs_;
  std::optional<Epoch> first_truth_;
  Epoch last_truth_ = 0;
  Epoch last_output_ = -1;
};

}  // namespace canopy::check
