#include "device/schedule.h"

#include <algorithm>
#include <cmath>

#include "gnss/signal.h"

namespace canopy::device {
namespace {

// A grid sent by then crosses a link of 300 ms before peers fuse.
constexpr double kSendByS = 0.88;
constexpr double kLongestSentS = 0.86;
constexpr double kShortestSearchS = 0.60;
// A last part must add this much to be worth its sync.
constexpr double kShortestOwnPartS = 0.06;
// Peers on a shared channel are served in turns of about this length, each of which costs a sync.
constexpr double kTurnS = 0.16;

// A third of the results of ranging come back within this on a link of 300 ms.
constexpr double kResultDelayS = 0.13;

constexpr double kLeastMarginS = 0.07;
constexpr double kMostMarginS = 0.2;
constexpr double kLatenessMemory = 0.95;

// Links are taken to be alike both ways: a device whose peers' grids come late sends its own earlier.
constexpr double kHurryAboveShare = 0.15;
constexpr double kLeastGrids = 8;
constexpr double kCountMemory = 0.5;
// A block is about 3% of a grid's signal, so it is worth giving up for more than that share of the grids.
// They count as just late if the first step after the fusion finds them.
constexpr double kTrimAboveShare = 0.04;
constexpr double kRelaxBelowShare = 0.01;
constexpr double kJustLateS = 0.33;
// The latest arrival that the shortest window would bring in time, without any head start so far.
constexpr double kHopelessS = kDeadlineS - kLeastMarginS - 1 + kSendByS - kShortestWindowS;

double whole_blocks_s(double time_s) { return std::floor(time_s / gnss::kBitS + 0.25) * gnss::kBitS; }

// Earlier ends, a turn apart, such that a round that starts at the first is over a turn after the last.
std::vector<double> turns_until(double last_s, double turn_s, double round_s) {
  std::vector<double> ends_s{last_s};
  for (double left_s = round_s - turn_s; left_s > gnss::kBitS; left_s -= turn_s) {
    const double end_s =
        std::max(whole_blocks_s(ends_s.front() - std::min(turn_s, left_s)), kShortestWindowS);
    if (ends_s.front() - end_s < kShortestOwnPartS) break;
    ends_s.insert(ends_s.begin(), end_s);
  }
  return ends_s;
}

}  // namespace

Timetable Schedule::plan(const Conditions& conditions) const {
  const auto& [lag_s, round_s, lead_s, is_alone, is_tracking, needs_ranges] = conditions;
  Timetable table;
  table.fuse_s = fuse_s(lead_s);
  table.send_by_s = std::min(kLatestSendS, table.fuse_s);
  const double durable_by_s = table.fuse_s - gnss::kBitS;
  table.end_s = std::min(whole_blocks_s(durable_by_s), 1.0);

  // The last turn's messages wait for one another, so it starts that much earlier.
  const bool takes_turns = is_tracking && !is_alone && round_s > kTurnS;
  const double turn_s = std::max(kTurnS, lag_s);
  const double ready_by_s =
      is_alone ? kLatestSendS : kSendByS - head_start_s_ - (takes_turns ? kTurnS / 2 : 0);
  const double last_s =
      std::clamp(whole_blocks_s(std::min(ready_by_s, durable_by_s) - lag_s),
                 is_tracking ? kShortestWindowS : kShortestSearchS, is_alone ? 1 : kLongestSentS);
  table.sent_s = turns_until(last_s, turn_s, takes_turns ? round_s : 0);
  table.end_s = std::max(table.end_s, last_s);

  // A result takes as long to come back as a message takes to cross, and the head start shows how long that
  // is.
  if (needs_ranges && !takes_turns && !is_alone)
    table.ranging_s = last_s + lag_s - kResultDelayS - head_start_s_;

  // Syncs come one at a time.
  const double own_s = std::min(whole_blocks_s(durable_by_s - lag_s), table.end_s);
  table.logs_own_part = own_s - last_s >= std::max(kShortestOwnPartS, lag_s);
  table.own_s = table.logs_own_part                         ? own_s
                : table.end_s - last_s >= kShortestOwnPartS ? table.end_s
                                                            : last_s;
  return table;
}

double Schedule::fuse_s(double lead_s) const {
  return kDeadlineS - std::max(std::min(0.03 + 1.3 * lateness_s_, kMostMarginS) + lead_s, kLeastMarginS);
}

void Schedule::note_late_grid(double arrival_s) {
  if (arrival_s < kHopelessS - head_start_s_ || arrival_s < kJustLateS) ++late_;
  if (arrival_s < kJustLateS) ++just_late_;
}

void Schedule::close(double late_s) {
  lateness_s_ = std::max(lateness_s_ * kLatenessMemory, std::min(late_s, kMostMarginS));
  const double grids = timely_ + late_;
  if (grids >= kLeastGrids && late_ > kHurryAboveShare * grids) {
    head_start_s_ += (late_ > timely_ ? 4 : 2) * gnss::kBitS;
  } else if (grids >= kLeastGrids && just_late_ > kTrimAboveShare * grids) {
    head_start_s_ += gnss::kBitS;
  } else if (just_late_ <= kRelaxBelowShare * grids) {
    head_start_s_ -= gnss::kBitS;
  }
  head_start_s_ = std::clamp(head_start_s_, 0.0, kSendByS - kShortestWindowS);
  for (double* count : {&timely_, &late_, &just_late_}) *count *= kCountMemory;
}

}  // namespace canopy::device
