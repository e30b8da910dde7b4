#include "device/schedule.h"

#include <algorithm>
#include <cmath>

#include "base/statistics.h"
#include "gnss/signal.h"

namespace canopy::device {
namespace {

// A grid sent by then crosses a link of 300 ms before peers fuse.
constexpr double kSendByS = 0.88;
constexpr double kLongestSentS = 0.86;
constexpr double kShortestSearchS = 0.60;
// A part must add this much to be worth its sync.
constexpr double kShortestPartS = 0.06;
// Peers on a shared channel are served in turns of about this length, each of which costs a sync.
constexpr double kTurnS = 0.16;

// A third of the results of ranging come back within this on a link of 300 ms.
constexpr double kResultDelayS = 0.13;
// Of that delay as it is measured. A burst that moves loses some of its requests.
constexpr double kDelayNoiseS = 0.04;
// A hurried device makes its requests late, and most of its syncs are far quicker than it allows for.
constexpr double kHurriedRangingLeadS = 0.2;

constexpr double kLeastMarginS = 0.07;
constexpr double kMostMarginS = 0.2;
// An earlier answer lacks so many grids that a weak signal's bound is seldom narrow, so only missed deadlines
// move the first slot further.
constexpr double kMostSlotMarginS = 0.16;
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

// Links are taken to be alike both ways: a device whose peers' grids come late sends its own earlier.
constexpr double kHurryAboveShare = 0.15;
constexpr double kLeastGrids = 8;
constexpr double kCountMemory = 0.5;
// A block is about 3% of a grid's signal, so it is worth giving up for more than that share of the grids.
// They count as just late if the first step after the fusion finds them.
constexpr double kTrimAboveShare = 0.04;
constexpr double kRelaxBelowShare = 0.01;
constexpr double kJustLateS = 0.33;
// A peer whose links are this much slower than the device's own gets a part of its own.
constexpr double kLeastRequestS = 0.07;
// A request outlasts the loss of two messages.
constexpr int kRequestEpochs = 3;
// A multicast is sent early enough for all but this share of the peers. Since wrong peers can ask too,
// it gives up no more than half of its signal for them.
constexpr double kLeftOutShare = 0.1;
constexpr double kMostMulticastRequestS = kSendByS / 2;
// The latest arrival that the shortest window would bring in time, without any head start so far.
constexpr double kHopelessS = kDeadlineS - kLeastMarginS - 1 + kSendByS - kShortestWindowS;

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

}  // namespace

// A log that is too slow for a last part leaves the own fix only what the peers are sent. Among peers without
// signal that would be worse than alone, so the device then takes a lone device's part, and sends it late.
Timetable Schedule::plan(const Conditions& conditions) const {
  Timetable table = lay_out(conditions);
  if (table.logs_own_part || conditions.has_witnesses || conditions.skips_own_part) return table;
  Conditions alone = conditions;
  alone.is_alone = true;
  return lay_out(alone);
}

Timetable Schedule::lay_out(const Conditions& conditions) const {
  const auto& [lag_s, round_s, lead_s, is_alone, is_tracking, needs_ranges, multicasts, has_witnesses,
               is_hurried, skips_start, sleeps, air_wait_s, skips_own_part, has_guests, result_delay_s, slot,
               answer_s, extra_margin_s] = conditions;
  Timetable table;
  place_answer(table, conditions);
  table.send_by_s = std::min(kLatestSendS, table.fuse_s);
  const double durable_by_s = table.fuse_s + table.sync_wait_s - gnss::kBitS;
  table.end_s = std::min(whole_blocks_s(std::min(durable_by_s, table.fuse_s)), 1.0);

  table.takes_turns = is_tracking && !is_alone && round_s > kTurnS;
  // A hurried device's peers mostly share its machine, and fuse as early. To wait for late grids
  // before it sends earlier would cost them several epochs.
  const double hurry_s = is_hurried ? kDeadlineS - kLeastMarginS - table.fuse_s : 0;
  if (is_hurried && is_tracking && !is_alone && has_witnesses)
    table.end_s = std::min(table.end_s, whole_blocks_s(table.fuse_s + std::max(lead_s, 0.0) - kHurriedRestS));
  if (head_start_s_ >= kLeastRequestS) table.head_start_s = head_start_s_;
  table.skips_start = skips_start && table.fuse_s - gnss::kBitS - lag_s >= kShortestHurriedS;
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
    return std::clamp(whole_blocks_s(std::min(ready_s, table.fuse_s - gnss::kBitS) - conditions.log_lag_s),
                      first_s, conditions.is_alone ? 1 : kLongestSentS);
  };

  // The last turn's messages wait for one another, so it starts that much earlier.
  // With signal to spare, an earlier end for all costs less than one more part and its sync.
  const double head_start_s = std::max(common_head_start_s(multicasts || sleeps), hurry_s) + air_wait_s;
  double last_s =
      end_for(is_alone ? kLatestSendS : kSendByS - head_start_s - (table.takes_turns ? kTurnS / 2 : 0));
  // Only a durable last part can limit a ride. A slow log therefore shortens the part that peers get, if that
  // leaves time for both syncs. Without witnesses, that takes a peer who asks for an early part: the second
  // sync may be late, but the only other choice is a lone device's part, which would never reach that peer.
  const bool is_asked = std::ranges::any_of(
      requests_, [](const auto& entry) { return entry.second.head_start_s >= kLeastRequestS; });
  const double before_two_syncs_s = whole_blocks_s(durable_by_s - lag_s) - lag_s;
  if (is_tracking && !is_alone && (has_witnesses || is_asked) && before_two_syncs_s >= first_s)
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
  for (const auto& [peer, request] : requests_) {
    if (request.head_start_s < head_start_s + kLeastRequestS || multicasts || !is_tracking || is_alone ||
        is_hurried)
      continue;
    table.slow_peers.push_back(peer);
    most_s = std::max(most_s, request.head_start_s);
  }
  const double early_s = end_for(kSendByS - most_s);
  if (most_s > 0 && table.sent_s.front() - early_s >= std::max(kShortestPartS, lag_s))
    table.sent_s.insert(table.sent_s.begin(), early_s);
  table.end_s = skips_own_part ? last_s : std::max(table.end_s, last_s);

  // A result takes as long to come back as a message takes to cross, and the head start shows how long that
  // is. The part of it that only makes up for an early answer says nothing of the link.
  const double early_answer_s = std::max(kDeadlineS - kLeastMarginS - lead_s - table.fuse_s, 0.0);
  // Guests need a host's ranges as new as can be, so it heeds only its own link, and not its slowest peers'.
  double slower_link_s =
      has_guests ? std::max(head_start_s_, hurry_s) + air_wait_s - early_answer_s - std::max(lead_s, 0.0)
                 : head_start_s - early_answer_s;
  // A head start may also be for the peers' sake, or for their slow CPUs, and results come no later for that.
  if (result_delay_s) slower_link_s = std::min(slower_link_s, *result_delay_s - kResultDelayS - kDelayNoiseS);
  // An early message would carry only old ranges, unless they are made in a burst just before it.
  if ((needs_ranges || (is_hurried && is_tracking)) && !table.takes_turns && !is_alone)
    table.ranging_s = last_s + lag_s - kResultDelayS - std::max(slower_link_s, 0.0);
  if (is_hurried && !has_guests && table.ranging_s)
    table.ranging_s = std::min(*table.ranging_s, last_s - kHurriedRangingLeadS);

  // Syncs come one at a time.
  const double own_s = std::min(whole_blocks_s(durable_by_s - lag_s), table.end_s);
  table.logs_own_part = own_s - last_s >= std::max(kShortestPartS, lag_s) - 1e-9;
  table.own_s = table.logs_own_part ? own_s : table.end_s - last_s >= kShortestPartS ? table.end_s : last_s;
  return table;
}

// Answers that all begin at once are all late together, and all lack the last grids. So the margin that the
// device has lately needed is divided into slots, and only the first answers begin as early as that.
void Schedule::place_answer(Timetable& table, const Conditions& conditions) const {
  double first_s = first_slot_s(conditions);
  if (conditions.slot > 0 && !conditions.is_hurried && !conditions.is_alone && conditions.needs_ranges)
    first_s = std::max(first_s, kDeadlineS - conditions.lead_s - kMostSlotMarginS);
  if (!conditions.is_hurried) first_s -= conditions.extra_margin_s;
  table.is_hurried = conditions.is_hurried;
  table.shares_core = conditions.slot > 0;
  // A head start ages every peer's ranges and window, which widens all their bounds. A device that answers
  // early only for lack of a core therefore does without the last grids.
  table.grids_by_s =
      table.is_hurried ? first_s : std::max(first_s, kDeadlineS - kLeastMarginS - conditions.lead_s);
  const double last_s = std::min(
      table.grids_by_s, kDeadlineS - conditions.lead_s - kSpareS - kLatenessFactor * conditions.answer_s);
  table.slot_delay_s = conditions.slot * std::max(last_s - first_s, 0.0);
  table.fuse_s = first_s + table.slot_delay_s;
  table.sync_wait_s = table.is_hurried      ? kMostSyncWaitS
                      : conditions.slot > 0 ? std::min(table.grids_by_s - table.fuse_s, kMostSyncWaitS)
                                            : 0;
}

double Schedule::first_slot_s(const Conditions& conditions) const {
  const double wanted_s =
      (conditions.is_hurried ? kHurriedSpareS : kSpareS) + kLatenessFactor * lateness_.worst_s();
  const double needed_s =
      std::clamp(kLeastMarginS + lateness_.worst_s(), kHurriedMarginS, kMostHurriedMarginS);
  // Haste stops short of an answer that would come before the shortest part is durable.
  const double room_s =
      kDeadlineS - conditions.lead_s - (kShortestWindowS + conditions.log_lag_s + 2 * gnss::kBitS);
  const double hurried_s = room_s < kLeastMarginS ? needed_s : std::clamp(room_s, kMostMarginS, needed_s);
  const double margin_s = std::min(wanted_s, conditions.is_hurried ? hurried_s : kMostMarginS);
  return kDeadlineS -
         std::max(margin_s + conditions.lead_s, kLeastMarginS + std::min(conditions.lead_s, 0.0));
}

double Schedule::common_head_start_s(bool multicasts) const {
  if (!multicasts || requests_.empty()) return head_start_s_;
  std::vector<double> asked_s;
  for (const auto& [peer, request] : requests_) asked_s.push_back(request.head_start_s);
  const auto left_out = static_cast<std::size_t>(kLeftOutShare * static_cast<double>(asked_s.size()));
  return std::max(head_start_s_,
                  std::min(ranked(asked_s, asked_s.size() - 1 - left_out), kMostMulticastRequestS));
}

// A peer that has not followed the head start would not follow a greater one. Its grids would drive the
// head start up without end, and with it those of the peers that do follow.
void Schedule::note_late_grid(double arrival_s, double end_s) {
  if (arrival_s < kJustLateS && head_start_s_ > kSendByS - end_s + kLeastRequestS) return;
  if (arrival_s < kHopelessS - head_start_s_ || arrival_s < kJustLateS) ++late_;
  if (arrival_s < kJustLateS) ++just_late_;
}

// If the whole delay counted, a margin would keep itself up. If none did, a late slot that found the queue
// over would pass for an idle machine.
void Schedule::close_slot(const Timetable& table, double late_s, bool is_hurried) {
  constexpr double kDelayShare = 0.75;
  close(late_s + kDelayShare * table.slot_delay_s, is_hurried, table.shares_core);
}

void Schedule::close(double late_s, bool is_hurried, bool shares_core) {
  // A longer wait would only keep the margin at its limit after the waits have ended.
  constexpr double kMostWaitS = (kMostMarginS - kSpareS) / kLatenessFactor;
  const double most_s = is_hurried ? kMostHurriedMarginS : is_guest_ ? kMostMarginS : kMostWaitS;
  lateness_.add(std::min(late_s, most_s), is_hurried || is_guest_ ? Lateness::kMemory
                                          : shares_core           ? Lateness::kCrowdedMemory
                                                                  : Lateness::kFreeMemory);
  const double grids = timely_ + late_;
  // Among a few peers one late grid is chance, but two in a row are not.
  if (late_ > kHurryAboveShare * std::max(grids, kLeastGrids)) {
    head_start_s_ += (late_ > timely_ ? 4 : 2) * gnss::kBitS;
  } else if (grids >= kLeastGrids && just_late_ > kTrimAboveShare * grids) {
    head_start_s_ += gnss::kBitS;
  } else if (just_late_ <= kRelaxBelowShare * grids) {
    head_start_s_ -= gnss::kBitS;
  }
  head_start_s_ = std::clamp(head_start_s_, 0.0, kSendByS - kShortestWindowS);
  for (double* count : {&timely_, &late_, &just_late_}) *count *= kCountMemory;
  for (auto& [peer, request] : requests_) ++request.age;
  erase_if(requests_, [](const auto& entry) { return entry.second.age > kRequestEpochs; });
}

}  // namespace canopy::device
