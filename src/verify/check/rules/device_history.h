// Pairs one device's outputs with its truth, and then judges the sequence as a whole.
#pragma once

#include "check/rules/fix_error.h"
#include "check/span.h"
#include "check/tally.h"

namespace canopy::check {

// What is kept of an epoch once its two lines have been compared.
struct Second {
  bool has_truth = false;
  bool guest = false;
  bool running = false;
  bool signal = true;
  bool eligible = false;
  bool covered = false;
  bool has_line = false;
  bool missed = false;
  bool fix = false;
  bool good = false;
  bool sound_good = false;  // good, with sound_bound_h_m in place of bound_h_m
  bool available = false;
  int cluster = 0;
  int peers = 0;
  double age_s = 0;
  double link_bytes = 0;
  double confidence = 0;
  double radius95_m = 0;
  double bound_h_m = 0;
  double bound_v_m = 0;
  double sound_bound_h_m = 0;
  double sound_bound_v_m = 0;
  double error_h_m = kInfinity;
  double error_v_m = kInfinity;
  double cn0_dbhz = 0;  // the median of the truth's satellites
  double peer_power = 0;
  std::optional<VelocityRange> velocity{};  // the true one
  std::string venue;                        // with the number of its copy
  std::string reason = "no line";           // its code, if there is no fix
  std::string hypothesis;                   // that set bound_h_m
  std::string sound_hypothesis{};
  std::string bound_cause{};
};

using Seconds = std::map<Epoch, Second>;

// Whether the machine was down then, or within the margin that a starting device has.
bool excused(const RunInfo& run, Epoch epoch);

class DeviceHistory {
 public:
  // The devices of the run's events are sorted. It counts in `guests` once its truth says that it is one.
  DeviceHistory(DeviceId device, const RunInfo& run, const Span& span, Tally& tally, Tally& guests,
                bool has_ephemerides);

  void add_truth(TruthLine truth);
  void add_output(OutputLine output);
  // Counts the epochs that had no line, and leaves in seconds() only those with a truth.
  void finish();

  bool is_guest() const { return is_guest_; }
  Tally& tally() const { return is_guest_ ? guests_ : receivers_; }
  const Seconds& seconds() const { return seconds_; }
  // For each fix that it made without signal of its own, whose grids it used.
  const std::map<Epoch, std::vector<DeviceId>>& tunnel_fixes() const { return tunnel_fixes_; }

 private:
  bool owes_answer(const TruthLine& truth) const;
  void compare(const TruthLine& truth, const OutputLine& output);
  void count_eligible_fix(const TruthLine& truth, const OutputLine& fix, double error_h_m);
  void count_estimate(const TruthLine& truth, const hal::Estimate& estimate);
  void count_no_fix(const Second& second, std::string_view status);
  void check_lines_are_complete();
  void check_fixes_without_truth();

  DeviceId device_;
  const RunInfo& run_;
  Span span_;
  Tally& receivers_;
  Tally& guests_;
  bool has_ephemerides_;
  bool is_guest_ = false;
  Seconds seconds_;
  std::map<Epoch, std::vector<DeviceId>> tunnel_fixes_;
  std::map<Epoch, TruthLine> waiting_truth_;
  std::map<Epoch, OutputLine> waiting_outputs_;
  // All that is known of the windows in which it enters and leaves.
  struct Edge {
    Place place;
    bool covered = false;
  };
  std::map<Epoch, Edge> edges_;
  bool wrong_time_ = false;  // an event makes its assistance time wrong
  // The one-line and deadline rules hold from here. With a wrong time, that is its first fix.
  Epoch lines_owed_from_ = 0;
  std::optional<Epoch> first_truth_;
  Epoch last_truth_ = 0;
  Epoch last_output_ = -1;
};

}  // namespace canopy::check
