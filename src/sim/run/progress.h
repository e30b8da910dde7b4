// What a run shows on standard error while it lasts, and the user's wish to stop it.
#pragma once

#include <array>
#include <csignal>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "hal/output.h"

namespace canopy::run {

// Any thread may call any method.
class Progress {
 public:
  Progress(double duration_s, bool quiet);
  ~Progress();

  void count(const hal::Output& output);
  // Call often. A terminal gets one line that is rewritten each second; a file gets a line every 10 s.
  void show(double time_s, std::size_t devices);
  // A line that stays, also when quiet.
  void say(const std::string& text);

 private:
  struct Counts {
    int outputs = 0;
    int fixes = 0;
    int missed = 0;
    double peers = 0;
    std::vector<double> bounds_h_m;
    std::map<std::string, int> reasons;
  };

  static std::string describe(Counts counts);

  const double duration_s_;
  const bool quiet_;
  const bool terminal_;
  std::mutex mutex_;
  Counts counts_;
  double next_s_ = 0;
};

// While this lives, SIGINT, SIGTERM and SIGHUP ask the run to stop in order. A second one ends the process.
class StopSignals {
 public:
  StopSignals();
  ~StopSignals();

 private:
  static constexpr std::array kSignals = {SIGINT, SIGTERM, SIGHUP};
  std::array<struct sigaction, kSignals.size()> before_{};
};

bool stop_requested();

}  // namespace canopy::run
