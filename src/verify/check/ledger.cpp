#include "check/ledger.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "check/promises.h"
#include "check/rules/device_history.h"

namespace canopy::check {
namespace {

// Causes hold text from a run's files, and a summary must stay small.
constexpr std::size_t kMaxCauses = 100;
constexpr std::size_t kMaxCauseBytes = 100;
// The envelope's ten sound neighbours, and the device itself.
constexpr int kCheckingCrowd = 11;

// These values of `bound_cause` only repeat the hypothesis.
constexpr std::array<std::string_view, 4> kPlainCauses{"vehicle", "ranging", "anchors", "ionosphere"};

std::string cause_without_fix(const Second& second, std::string_view wait) {
  if (!wait.empty()) return fmt::format("wait {}: {}", wait, second.reason);
  return fmt::format("{}: {}", second.missed || !second.has_line ? "missed" : "no fix", second.reason);
}

std::string cause_with_fix(const Second& second, double bound_h_m, std::string_view hypothesis,
                           std::string_view detail) {
  if (bound_h_m <= kGoodBoundM)
    return second.error_h_m > kGoodErrorM ? fmt::format("error over {} m", kGoodErrorM)
                                          : "late or outside its bound";
  const bool has_detail = !detail.empty() && std::ranges::count(kPlainCauses, detail) == 0;
  return fmt::format("wide: {}{}{}", hypothesis.empty() ? "unstated" : hypothesis, has_detail ? ", " : "",
                     has_detail ? detail : "");
}

// With under ten neighbours, a signal that may have been swapped, or a pool of which all may lie, has a twin
// in which that is so.
bool is_forced(const Second& second) {
  return second.fix && second.bound_h_m > kGoodBoundM && second.cluster > 0 &&
         second.cluster < kCheckingCrowd &&
         (second.bound_cause == "no_crowd" || second.bound_cause == "pool_unchecked");
}

}  // namespace

void Ledger::charge(const Second& second, std::string_view wait) {
  if (!second.good) {
    Loss& loss =
        entry(second.fix ? cause_with_fix(second, second.bound_h_m, second.hypothesis, second.bound_cause)
                         : cause_without_fix(second, wait));
    ++loss.strict;
    if (is_forced(second)) ++loss.forced;
  }
  if (!second.sound_good) {
    ++entry(second.fix ? cause_with_fix(second, second.sound_bound_h_m, second.sound_hypothesis, "")
                       : cause_without_fix(second, wait))
          .sound;
  }
}

void Ledger::merge(const Ledger& other) {
  for (const auto& [cause, loss] : other.by_cause) {
    Loss& sum = entry(cause);
    sum.strict += loss.strict;
    sum.forced += loss.forced;
    sum.sound += loss.sound;
  }
}

Loss& Ledger::entry(std::string cause) {
  cause.resize(std::min(cause.size(), kMaxCauseBytes));
  return by_cause[by_cause.size() < kMaxCauses || by_cause.contains(cause) ? cause : "other"];
}

std::string_view remedy_for(std::string_view cause) {
  // A device that has not yet found the time names no epoch, so its client can only call it silent.
  if (cause.starts_with("wait ") && cause.ends_with(" silent")) cause = "searching";
  // By the cause's last word, which is its most precise.
  static const std::map<std::string_view, std::string_view> remedies = {
      {"ride", "accelerometers, or ranging that reaches further"},
      {"geometry", "ranging that reaches further or holds more sessions, or anchors"},
      {"ionosphere", "a roof receiver's all-clear"},
      {"anchors", "more anchors, on all sides"},
      {"no_crowd", "anchors"},
      {"pool_unchecked", "anchors, or a list of neighbours"},
      {"repeater_possible", "anchors, or a list of neighbours"},
      {"repeater_shown", "switching the repeater off"},
      {"crowd_too_weak", "anchors"},
      {"unlucky_sample", "a faster link"},
      {"searching", "ranging with timestamps, or closer assistance"},
      {"finding_time", "ranging with timestamps, or closer assistance"},
      {"no_ephemeris", "bulletins"},
      {"no_geometry", "ranging that reaches further"},
      {"log_failing", "a disk that syncs faster and has room"},
      {"late", "more CPU"},
  };
  const auto found = remedies.find(cause.substr(cause.rfind(' ') + 1));
  return found == remedies.end() ? std::string_view() : found->second;
}

}  // namespace canopy::check
