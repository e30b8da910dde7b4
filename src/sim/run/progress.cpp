#include "run/progress.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <utility>

#include "base/statistics.h"

namespace canopy::run {
namespace {

constexpr std::size_t kMaxReasons = 32;
// Newcomers are always searching, which is no news.
constexpr double kShareWorthAReason = 0.05;
constexpr const char* kEraseLine = "\r\033[K";
// A line that wraps could not be erased.
constexpr std::size_t kTerminalColumns = 79;

std::atomic<bool> stop_flag = false;

}  // namespace

Progress::Progress(double duration_s, bool quiet)
    : duration_s_(duration_s), quiet_(quiet), terminal_(isatty(STDERR_FILENO) != 0) {}

void Progress::count(const hal::Output& output) {
  if (quiet_) return;
  const std::lock_guard lock(mutex_);
  ++counts_.outputs;
  if (output.status == hal::Status::kFix) {
    ++counts_.fixes;
    counts_.peers += output.fix.peers;
    counts_.bounds_h_m.push_back(output.fix.bound_h_m);
    return;
  }
  if (output.status == hal::Status::kMissed) ++counts_.missed;
  if (counts_.reasons.size() < kMaxReasons) ++counts_.reasons[output.reason];
}

std::string Progress::describe(Counts counts) {
  if (counts.outputs == 0) return "";
  std::string text = fmt::format("  fixes {:3.0f}%", 100.0 * counts.fixes / counts.outputs);
  if (counts.fixes > 0) {
    text +=
        fmt::format("  peers {:.0f}  bound {:.0f} m", counts.peers / counts.fixes, median(counts.bounds_h_m));
  }
  if (counts.missed > 0) text += fmt::format("  missed {}", counts.missed);
  const auto commonest = std::ranges::max_element(counts.reasons, {}, [](const auto& r) { return r.second; });
  if (commonest != counts.reasons.end() && commonest->second >= kShareWorthAReason * counts.outputs) {
    text += fmt::format("  ({})", commonest->first);
  }
  return text;
}

void Progress::show(double time_s, std::size_t devices) {
  std::string line;
  {
    const std::lock_guard lock(mutex_);
    if (quiet_ || time_s < next_s_ || time_s > duration_s_ + 1) return;
    const double period_s = terminal_ ? 1 : 10;
    // Just after a deadline, so that a line holds whole epochs.
    next_s_ = (std::floor(time_s / period_s) + 1) * period_s + 0.3;
    line = fmt::format("{:4.0f}/{:.0f} s  {} devices{}", time_s, duration_s_, devices,
                       describe(std::exchange(counts_, {})));
  }
  line = terminal_ ? kEraseLine + line.substr(0, kTerminalColumns) : line + "\n";
  std::fputs(line.c_str(), stderr);
}

void Progress::say(const std::string& text) {
  std::fprintf(stderr, "%s%s\n", terminal_ ? kEraseLine : "", text.c_str());
}

Progress::~Progress() {
  if (terminal_) std::fputs(kEraseLine, stderr);
}

StopSignals::StopSignals() {
  struct sigaction action {};
  action.sa_handler = [](int) { stop_flag = true; };
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  for (std::size_t k = 0; k < kSignals.size(); ++k) {
    sigaction(kSignals[k], nullptr, &before_[k]);
    const bool under_nohup = kSignals[k] == SIGHUP && before_[k].sa_handler == SIG_IGN;
    if (!under_nohup) sigaction(kSignals[k], &action, nullptr);
  }
}

StopSignals::~StopSignals() {
  for (std::size_t k = 0; k < kSignals.size(); ++k) sigaction(kSignals[k], &before_[k], nullptr);
}

bool stop_requested() { return stop_flag; }

}  // namespace canopy::run
