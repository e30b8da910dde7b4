#include "standalone/count_offset.h"

#include <algorithm>
#include <utility>

namespace canopy::standalone {
namespace {

constexpr std::size_t kResults = 16;                // two seconds' worth
constexpr LocalNs kOvertakenNs = 3 * kNsPerSecond;  // results come in order, to within this
constexpr LocalNs kJitterNs = kNsPerSecond;         // of one result's delay
constexpr LocalNs kPromptNs = 100 * kNsPerMs;       // for the quickest of the last results
// A period that is too short would make the dates ever earlier, and no result could correct that. It is
// therefore lengthened by one part in this many.
constexpr LocalNs kSlackParts = 2000;
// Of a wait for the next wrap. A count that has run for longer is far likelier to have restarted than to
// wrap just as a backlog begins.
constexpr LocalNs kLongestWaitNs = 30 * kNsPerSecond;
// Two cheap crystals part by one part in this many.
constexpr LocalNs kDriftParts = 5000;

}  // namespace

LocalNs CountOffset::wrapped(LocalNs offset_ns, LocalNs stamp, LocalNs lag_ns) {
  // One late result is no backlog.
  const LocalNs latest_ns =
      std::min(results_.back().age_ns, results_[std::max<std::size_t>(results_.size(), 2) - 2].age_ns);
  const bool is_prompt =
      latest_ns < kJitterNs && std::ranges::min(results_, {}, &Result::age_ns).age_ns < kPromptNs;
  const LocalNs step_ns = lag_ns - offset_ns - (is_prompt ? 0 : latest_ns);
  const LocalNs gap_ns = std::min(std::ranges::max(results_, {}, &Result::gap_ns).gap_ns, kJitterNs);
  lap_start_ns_.reset();
  lost_.reset();
  if (step_ns < top_ - kJitterNs) {
    // There was no time for a whole period, so the count has been reset.
    top_ = 0;
    period_ns_.reset();
    is_period_prompt_ = false;
    return offset_ns + step_ns;
  }
  if (const LocalNs unseen_ns = 2 * std::max(gap_ns, kPromptNs); step_ns > top_ + unseen_ns) {
    if (!period_ns_) {
      if (top_ > kLongestWaitNs) return offset_ns + step_ns;
      lost_ = {top_ + unseen_ns + kJitterNs, offset_ns + step_ns};
      return offset_ns;
    }
    // A backlog delays the results and loses none, so its stamps run on to the end of the period.
    const bool has_restarted = stamp < kRestartedNs && unseen_ns < *period_ns_ - last_stamp_;
    return offset_ns + (has_restarted ? step_ns : *period_ns_);
  }
  if (!is_prompt && is_period_prompt_)
    return offset_ns + period_ns_.value_or(0) + period_ns_.value_or(0) / kSlackParts;
  const LocalNs period_ns = std::max({step_ns, top_, kOvertakenNs});
  period_ns_ = period_ns;
  is_period_prompt_ = is_prompt;
  lap_start_ns_ = offset_ns;
  return offset_ns + period_ns;
}

std::optional<LocalNs> CountOffset::observe(LocalNs stamp, LocalNs now) {
  const LocalNs lag_ns = now - stamp;
  LocalNs offset_ns = offset_ns_ ? *offset_ns_ + std::abs(now - last_now_) / kDriftParts : lag_ns;
  const bool has_paused = now - last_now_ > kJitterNs;
  const LocalNs overtaken_ns = has_paused && stamp < kRestartedNs ? 0 : kOvertakenNs;
  // At a slow pace, the second stamp of a short lap is not as far back as the first.
  const bool goes_on_from_zero = has_straggler_ && stamp < std::min(kRestartedNs, last_stamp_ - kJitterNs);
  if (offset_ns_ && (stamp < last_stamp_ - overtaken_ns || goes_on_from_zero)) {
    if (!std::exchange(has_straggler_, true)) return std::nullopt;
    offset_ns = wrapped(offset_ns, stamp, lag_ns);
    has_wrapped_ = true;
  } else if (lost_ && stamp > lost_->until_stamp) {
    offset_ns = lost_->offset_ns;
    lost_.reset();
    silence_ns_ = 0;
    results_.clear();
  }
  has_straggler_ = false;

  const LocalNs pause_ns = results_.empty() ? 0 : lag_ns - offset_ns - results_.back().age_ns;
  if (pause_ns > kOvertakenNs) silence_ns_ += pause_ns;
  if (period_ns_) {
    const LocalNs unseen_ns = std::min(std::exchange(silence_ns_, 0), lag_ns - offset_ns);
    if (const LocalNs wraps = (unseen_ns + kJitterNs) / *period_ns_; wraps > 0) {
      offset_ns += wraps * *period_ns_;
      if (lag_ns - offset_ns < kJitterNs) offset_ns = lag_ns;
      results_.clear();
      lap_start_ns_.reset();
    }
    if (lap_start_ns_)
      period_ns_ = std::max({std::min(*period_ns_, lag_ns - *lap_start_ns_), top_, kOvertakenNs});
  }

  offset_ns_ = offset_ns = std::min(offset_ns, lag_ns);
  if (results_.size() == kResults) results_.pop_front();
  results_.push_back({lag_ns - offset_ns, results_.empty() ? 0 : stamp - last_stamp_});
  top_ = std::max(top_, stamp);
  last_stamp_ = stamp;
  last_now_ = now;
  return lost_ ? std::nullopt : offset_ns_;
}

}  // namespace canopy::standalone
