#include "device/timetable.h"

#include <algorithm>
#include <cmath>

#include "base/statistics.h"
#include "gnss/signal.h"

namespace canopy::device {
namespace {

constexpr double kLongestSentS = 0.86;
constexpr double kShortestSearchS = 0.60;
// A part must add this much to be worth its sync.
constexpr double kShortestPartS = 0.06;
// Peers on a shared channel are served in turns of about this length, each of which costs a sync.
constexpr double kTurnS = 0.16;

constexpr double kMostMarginS = 0.2;
// A hurried device may begin this early. An earlier answer has less of the own window to limit a ride with,
// so it is given only the time that it has lately needed.
constexpr double kHurriedMarginS = 0.3;
constexpr double kMostHurriedMarginS = 0.38;
// It stops taking signal this long before, so that its last part is out of the answers' way.
constexpr double kHurriedRestS = 0.12;
// Among hurried devices, grids come late for lack of CPU, and no head start mends that. A shorter part than
// this gives such poor sky positions that the answers grow dearer.
constexpr double kShortestHurriedS = 0.52;
constexpr double kMostSyncWaitS = 0.08;
// Devices that share a machine fuse in a random order, so an output can be later than any recent one was.
constexpr double kLatenessFactor = 1.3;
constexpr double kSpareS = 0.04;
constexpr double kHurriedSpareS = 0.08;

// A device that is short of CPU takes in its samples and messages this long before it stops, so that few are
// left by then.
constexpr double kLastIntakeS = 0.05;
// One on a crowded core does so this often, until the answers of that core begin.
constexpr double kIntakeStepS = 0.06;
constexpr double kLeastIntakeGapS = 0.03;
// An answer that is 40 ms earlier than this span allows loses a tenth of its good fixes. A message that is as
// much earlier costs a fortieth, since it adds 4 m to the reach of a ride.
constexpr double kLeadAboveSpanS = 0.07;
constexpr double kMostCrowdedLeadS = 0.1;
// A sent part that ends earlier leaves too much of the window for the own part to be shed.
constexpr double kShortestOnlyPartS = 0.75;
// The last slot moves earlier by this share of a long span.
constexpr double kLastSlotShare = 0.25;
constexpr double kMostLastSlotLeadS = 0.03;

// A multicast is sent early enough for all but this share of the peers. Since wrong peers can ask too,
// it gives up no more than half of its signal for them.
constexpr double kLeftOutShare = 0.1;
constexpr double kMostMulticastRequestS = kSendByS / 2;

double whole_blocks_s(double time_s) { return std::floor(time_s / gnss::kBitS + 0.25) * gnss::kBitS; }

// Earlier ends, a turn apart, such that a round that starts at the first is over a turn after the last. None
// is before `first_s`.
std::vector<double> turns_until(double last_s, double turn_s, double round_s, double first_s) {
  std::vector<double> ends_s{last_s};
  for (double left_s = round_s - turn_s; left_s > gnss::kBitS; left_s -= turn_s) {
    const double end_s = std::max(whole_blocks_s(ends_s.front() - std::min(turn_s, left_s)), first_s);
    if (ends_s.front() - end_s < kShortestPartS) break;
    ends_s.insert(ends_s.begin(), end_s);
  }
  return ends_s;
}

// When a device answers that has a core whenever it wants one.
double usual_answer_s(const Situation& situation, const Budget& budget) {
  const double wanted_s =
      (budget.is_hurried ? kHurriedSpareS : kSpareS) + kLatenessFactor * budget.lateness_s;
  const double needed_s = std::clamp(kLeastMarginS + budget.lateness_s, kHurriedMarginS, kMostHurriedMarginS);
  // Haste stops short of an answer that would come before the shortest part is durable.
  const double room_s =
      kDeadlineS - situation.lead_s - (kShortestWindowS + situation.log_lag_s + 2 * gnss::kBitS);
  const double hurried_s = room_s < kLeastMarginS ? needed_s : std::clamp(room_s, kMostMarginS, needed_s);
  const double margin_s = std::min(wanted_s, budget.is_hurried ? hurried_s : kMostMarginS);
  return kDeadlineS - std::max(margin_s + situation.lead_s, kLeastMarginS + std::min(situation.lead_s, 0.0));
}

// Where the answers of a core do not fit after the usual messages, all its devices send a little earlier.
// Their peers' cores are mostly as crowded. No one is asked to follow, so the lead cannot grow.
double crowded_lead_s(const Budget& budget) {
  if (!budget.slot || budget.is_hurried) return 0;
  return std::clamp(budget.slot->usual_span_s - kLeadAboveSpanS, 0.0, kMostCrowdedLeadS);
}

// Signatures are checked as their messages come, so that few are left for the time of the answers.
std::vector<double> crowded_intakes_s(const Budget& budget, double place, double answers_from_s,
                                      double fuse_s) {
  const double first_s = kSendByS - crowded_lead_s(budget) + kIntakeStepS;
  const double last_s = answers_from_s - kIntakeStepS * (1 - place);
  std::vector<double> intakes_s;
  for (auto before = static_cast<int>(std::floor((last_s - first_s) / kIntakeStepS)); before >= 0; --before) {
    const double at_s = last_s - before * kIntakeStepS;
    if (at_s < fuse_s - kLeastIntakeGapS) intakes_s.push_back(at_s);
  }
  return intakes_s;
}

// A head start ages every peer's ranges and window, which widens all their bounds. A device that answers
// early only for lack of a core therefore does without the last grids.
void place_answer(Timetable& table, const Situation& situation, const Budget& budget) {
  const double usual_s = usual_answer_s(situation, budget);
  table.is_hurried = budget.is_hurried;
  table.is_crowded = budget.slot.has_value();
  table.fuse_s = usual_s;
  table.grids_by_s =
      budget.is_hurried ? usual_s : std::max(usual_s, kDeadlineS - kLeastMarginS - situation.lead_s);
  table.sync_wait_s = budget.is_hurried ? kMostSyncWaitS : 0;
  if (budget.slot && !budget.is_hurried) {
    // Answers that share a core interrupt one another, so the last of a long queue needs a wider margin.
    const double span_s = budget.slot->span_s;
    const double last_s = std::clamp(kLastSlotShare * (budget.slot->usual_span_s - kLeadAboveSpanS), 0.0,
                                     std::min(span_s, kMostLastSlotLeadS));
    table.fuse_s -= std::lerp(span_s, last_s, budget.slot->place);
    table.sync_wait_s = std::clamp(usual_s - table.fuse_s, 0.0, kMostSyncWaitS);
    table.intakes_s = crowded_intakes_s(budget, budget.slot->place, usual_s - span_s, table.fuse_s);
  } else if (budget.is_short) {
    table.intakes_s = {table.fuse_s - kLastIntakeS};
  }
}

// Without timestamps, each 0.1 s of a head start adds 10 m to every bound in the crowd. A peer that asks for
// little still gets most grids without it, so it is not worth that. See journal/system/rolling-upgrade.md.
double common_head_start_s(const Situation& situation) {
  constexpr double kLeastCostlyRequestS = 0.19;
  const HeadStarts& head_starts = situation.head_starts;
  if (!(situation.multicasts || situation.sleeps) || head_starts.asked_s.empty()) return head_starts.own_s;
  std::vector<double> asked_s;
  for (const auto& [peer, each_s] : head_starts.asked_s) asked_s.push_back(each_s);
  const auto left_out = static_cast<std::size_t>(kLeftOutShare * static_cast<double>(asked_s.size()));
  const double request_s = std::min(ranked(asked_s, asked_s.size() - 1 - left_out), kMostMulticastRequestS);
  const bool is_costly = situation.multicasts && situation.needs_ranges && !situation.has_clocks;
  return is_costly && request_s < kLeastCostlyRequestS ? head_starts.own_s
                                                       : std::max(head_starts.own_s, request_s);
}

Timetable lay_out(const Situation& situation, const Budget& budget, bool is_alone) {
  const double lag_s = situation.log_lag_s;
  const double round_s = situation.round_s;
  const double lead_s = situation.lead_s;
  const HeadStarts& head_starts = situation.head_starts;
  const bool is_tracking = situation.state == State::kTracking;
  const bool is_hurried = budget.is_hurried;
  Timetable table;
  table.is_lone = is_alone;
  place_answer(table, situation, budget);
  table.send_by_s = std::min(kLatestSendS, table.fuse_s);
  const double durable_by_s = table.fuse_s + table.sync_wait_s - gnss::kBitS;
  table.end_s = std::min(whole_blocks_s(std::min(durable_by_s, table.fuse_s)), 1.0);

  table.takes_turns = is_tracking && !is_alone && round_s > kTurnS;
  // A hurried device's peers mostly share its machine, and fuse as early. To wait for late grids
  // before it sends earlier would cost them several epochs.
  const double hurry_s = is_hurried ? kDeadlineS - kLeastMarginS - table.fuse_s : 0;
  if (is_hurried && is_tracking && !is_alone && situation.has_witnesses)
    table.end_s = std::min(table.end_s, whole_blocks_s(table.fuse_s + std::max(lead_s, 0.0) - kHurriedRestS));
  if (head_starts.own_s >= kLeastRequestS) table.head_start_s = head_starts.own_s;
  table.skips_start = budget.shedding.signal && table.fuse_s - gnss::kBitS - lag_s >= kShortestHurriedS;
  // A short part is still better than one that a slow log leaves out of the answer.
  const double hurried_s =
      std::min(kShortestHurriedS - std::max(lead_s, 0.0), table.fuse_s - gnss::kBitS - lag_s);
  const double least_sent_s =
      is_hurried ? std::max(whole_blocks_s(hurried_s), kShortestWindowS) : kShortestWindowS;
  const double first_s = table.skips_start ? kShortestHurriedS
                         : is_tracking     ? least_sent_s
                                           : kShortestSearchS;
  // The end of a part that must be durable by `ready_s`.
  const auto end_for = [&](double ready_s) {
    return std::clamp(whole_blocks_s(std::min(ready_s, table.fuse_s - gnss::kBitS) - lag_s), first_s,
                      is_alone ? 1 : kLongestSentS);
  };

  // The last turn's messages wait for one another, so it starts that much earlier.
  // With signal to spare, an earlier end for all costs less than one more part and its sync.
  const double head_start_s = std::max(common_head_start_s(situation), hurry_s) + situation.air_wait_s;
  table.given_head_start_s = head_start_s;
  table.crowded_lead_s = crowded_lead_s(budget);
  double last_s = end_for(is_alone ? kLatestSendS
                                   : kSendByS - std::max(head_start_s, crowded_lead_s(budget)) -
                                         (table.takes_turns ? kTurnS / 2 : 0));
  // A crowded core does not spare the own part where that holds much of the window.
  const bool skips_own_part =
      budget.shedding.own_part && (!budget.slot || is_hurried || last_s >= kShortestOnlyPartS);
  // Only a durable last part can limit a ride. A slow log therefore shortens the part that peers get, if that
  // leaves time for both syncs. Without witnesses, that takes a peer who asks for an early part: the second
  // sync may be late, but the only other choice is a lone device's part, which would never reach that peer.
  const bool is_asked = std::ranges::any_of(head_starts.asked_s,
                                            [](const auto& entry) { return entry.second >= kLeastRequestS; });
  const double before_two_syncs_s = whole_blocks_s(durable_by_s - lag_s) - lag_s;
  if (is_tracking && !is_alone && (situation.has_witnesses || is_asked) && before_two_syncs_s >= first_s &&
      !(skips_own_part && budget.slot))
    last_s = std::min(last_s, std::floor(before_two_syncs_s / gnss::kBitS) * gnss::kBitS);
  // A round cannot start before the first part ends. Where that keeps it from ending in time, its late turns
  // should at least carry all the signal that there is by then.
  if (table.takes_turns)
    last_s = std::max(last_s, end_for(std::min(kShortestWindowS + round_s - kTurnS, kSendByS - kTurnS / 2)));
  // A part ends on a whole block, so one that is laid out for the last moment can be durable just after it.
  if (const double durable_s = last_s + lag_s + gnss::kBitS / 2; durable_s < kLatestSendS + gnss::kBitS)
    table.send_by_s = std::min(std::max(kLatestSendS, durable_s), table.fuse_s);
  table.sent_s = turns_until(last_s, std::max(kTurnS, lag_s), table.takes_turns ? round_s : 0, first_s);

  // The slow peers' part ends early enough for the slowest. Its sync must not hold up the next part's.
  double most_s = 0;
  for (const auto& [peer, asked_s] : head_starts.asked_s) {
    if (asked_s < head_start_s + kLeastRequestS || situation.multicasts || !is_tracking || is_alone ||
        is_hurried)
      continue;
    table.slow_peers.push_back(peer);
    most_s = std::max(most_s, asked_s);
  }
  const double early_s = end_for(kSendByS - most_s);
  if (most_s > 0 && table.sent_s.front() - early_s >= std::max(kShortestPartS, lag_s))
    table.sent_s.insert(table.sent_s.begin(), early_s);
  table.end_s = skips_own_part ? last_s : std::max(table.end_s, last_s);

  // Syncs come one at a time.
  const double own_s = std::min(whole_blocks_s(durable_by_s - lag_s), table.end_s);
  table.logs_own_part = own_s - last_s >= std::max(kShortestPartS, lag_s) - 1e-9;
  table.own_s = table.logs_own_part ? own_s : table.end_s - last_s >= kShortestPartS ? table.end_s : last_s;
  return table;
}

}  // namespace

// A log that is too slow for a last part leaves the own fix only what the peers are sent. Among peers without
// signal that would be worse than alone, so the device then takes a lone device's part, and sends it late.
Timetable make_timetable(const Situation& situation, const Budget& budget) {
  Timetable table = lay_out(situation, budget, situation.is_alone);
  if (table.logs_own_part || situation.has_witnesses || budget.shedding.own_part) return table;
  return lay_out(situation, budget, true);
}

double most_lateness_s(bool is_hurried, bool is_guest) {
  return is_hurried ? kMostHurriedMarginS
         : is_guest ? kMostMarginS
                    : (kMostMarginS - kSpareS) / kLatenessFactor;
}

}  // namespace canopy::device
