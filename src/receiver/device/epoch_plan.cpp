#include "device/epoch_plan.h"

#include <algorithm>
#include <cmath>

#include "gnss/signal.h"

namespace canopy::device {
namespace {

// The correlator surely holds this much.
constexpr double kHeldS = 0.3;
// On a crowded core an epoch opens after the deadline, and a lost block or two cost less than a skipped
// start.
constexpr double kCrowdedOpenS = 0.36;
// A window that is opened later than this has lost its start.
constexpr double kLatestOpenS = 0.4;
// A first round of the search needs no more signal than this.
constexpr double kFirstRoundS = 0.3;
constexpr double kSearchersSpanS = 0.08;
// Each 10 ms of a gap past the geometry's instant add a metre to the reach of a ride.
constexpr double kLongestGapS = 0.66;

// A third of the results of ranging come back within this on a link of 300 ms.
constexpr double kResultDelayS = 0.13;
// Of that delay as it is measured. A burst that moves loses some of its requests.
constexpr double kDelayNoiseS = 0.04;
// A hurried device makes its requests late, and most of its syncs are far quicker than it allows for.
constexpr double kHurriedRangingLeadS = 0.2;
// A guest needs many ranges among its hosts to hold them together, and a few late ones to lead to a host that
// vouches for it. So a host's round starts this long before its burst would end, when nine results in ten
// come back for its message, and goes on until a third do.
constexpr double kHostRangingLeadS = 0.13;
constexpr LocalNs kHostRangingStepNs = 18 * kNsPerMs;
// Without timestamps a receiver needs new ranges among all its peers, so its round is early and short enough
// for five results in six to come back for its message.
constexpr double kDistancesLeadS = 0.135;
constexpr LocalNs kDistancesStepNs = 3 * kNsPerMs;
// An earlier round adds a metre to the bound for each 10 ms, so the round stays in its place while a crowded
// core's message moves by this much. Three results in five still come back in time.
constexpr double kMostRoundDelayS = 0.055;

// Some peers get only the first part, so that must meet every request.
double spare_s(const EnoughSignal& enough, const Timetable& table, double end_s) {
  const double most_s =
      std::min(end_s - enough.own * gnss::kBitS, table.sent_s.front() - enough.sent * gnss::kBitS);
  return std::max(std::round(std::min(most_s, kLongestGapS) / gnss::kBitS), 0.0) * gnss::kBitS;
}

// The end of a burst whose results the message should carry.
double burst_end_s(const Situation& situation, const Timetable& table) {
  // A result takes as long to come back as a message takes to cross, and the head start shows how long that
  // is. The part of it that only makes up for an early answer says nothing of the link.
  const double usual_s = kDeadlineS - kLeastMarginS;
  const double early_answer_s = std::max(usual_s - situation.lead_s - table.fuse_s, 0.0);
  double slower_link_s = table.given_head_start_s - early_answer_s;
  // Guests need a host's ranges as new as can be, so it heeds only its own link, and not its slowest peers'.
  if (situation.has_guests) {
    slower_link_s = std::max(situation.head_starts.own_s, table.is_hurried ? usual_s - table.fuse_s : 0) +
                    situation.air_wait_s - early_answer_s - std::max(situation.lead_s, 0.0);
  }
  // A head start may also be for the peers' sake, or for their slow CPUs, and results come no later for that.
  if (situation.result_delay_s)
    slower_link_s = std::min(slower_link_s, *situation.result_delay_s - kResultDelayS - kDelayNoiseS);
  const double last_s = table.sent_s.back();
  const double end_s = last_s + situation.log_lag_s - kResultDelayS - std::max(slower_link_s, 0.0);
  return table.is_hurried && !situation.has_guests ? std::min(end_s, last_s - kHurriedRangingLeadS) : end_s;
}

// A guest has no window to limit a ride with, so it needs fresh ranges among its hosts. So does a peer
// without timestamps, which asks for them. An early message would carry only old ranges without a burst.
RangingPlan plan_ranging(const Situation& situation, const Timetable& table) {
  const bool needs_ranges = situation.needs_ranges || situation.has_guests || situation.is_asked_for_rounds ||
                            (table.is_hurried && situation.state == State::kTracking);
  if (!needs_ranges || table.takes_turns || table.is_lone)
    return {std::nullopt, situation.has_guests ? std::optional(kHostRangingStepNs) : std::nullopt};
  const double end_s = burst_end_s(situation, table);
  if (situation.has_guests) return {end_s - kHostRangingLeadS, kHostRangingStepNs};
  if (!table.is_hurried && (situation.is_asked_for_rounds || !situation.has_clocks))
    return {end_s - kDistancesLeadS + std::min(table.crowded_lead_s, kMostRoundDelayS), kDistancesStepNs};
  return {end_s, std::nullopt};
}

}  // namespace

EpochPlan plan_epoch(Situation situation, Budget budget) {
  const State state = situation.state;
  situation.has_guests &= knows_time(state);
  situation.is_asked_for_rounds &= knows_time(state);
  // A device that its own work has kept from the start of a window takes the rest of it.
  const bool has_lost_start =
      budget.is_short && knows_time(state) && situation.opened_s > (budget.slot ? kCrowdedOpenS : kHeldS);
  budget.shedding.signal = has_lost_start || (budget.shedding.signal && knows_time(state));
  // The end of a window that limits a ride by itself is worth more than the time that it takes from a queue.
  budget.shedding.own_part &=
      state == State::kTracking && (!budget.slot || budget.is_hurried || situation.needs_ranges);
  // An early answer would cut short the search for a reference, or the subframe that gives a lone device its
  // time.
  budget.is_hurried &= has_reference(state) && (knows_time(state) || !situation.is_alone);
  // Without a fix an answer is cheap, and it takes the last grids to find the signal or to know one's
  // companions.
  if (budget.slot && state != State::kTracking)
    budget.slot->span_s = std::min(budget.slot->span_s, kSearchersSpanS);

  EpochPlan plan{.state = state, .table = make_timetable(situation, budget), .ranging = {}};
  const double skipped_s = plan.table.skips_start ? kSkippedS : 0;
  plan.takes_signal = situation.opened_s <= (has_lost_start ? skipped_s : 0) + kLatestOpenS;
  // The rest of the second in which a device starts is too short for a window, but often not for a round.
  if (state == State::kCold && situation.running_s < std::min(situation.opened_s, kHeldS)) {
    plan.search_from_s = situation.opened_s - situation.running_s;
    plan.takes_signal |= plan.search_from_s + kFirstRoundS <= plan.table.sent_s.back();
  }
  plan.spare_s = situation.enough
                     ? spare_s(*situation.enough, plan.table, budget.shedding.own_part ? plan.table.end_s : 1)
                     : 0;
  plan.gap_s = std::max(skipped_s, plan.spare_s);
  // A device that holds a clear signal needs only an epoch or two of searching for the time.
  const bool lacks_only_time = !knows_time(state) && situation.has_clear_carrier;
  plan.may_begin_rounds = !budget.shedding.searches || lacks_only_time;
  // A find is cheap to follow up, and would be lost by the next turn.
  plan.may_search = (plan.may_begin_rounds || (budget.slot && !budget.is_hurried)) && !has_lost_start;
  plan.awaits_beacons = situation.awaits_beacons;
  plan.hears_signal = situation.hears_signal;
  plan.ranging = plan_ranging(situation, plan.table);
  plan.expects_waits = budget.is_short || budget.slot;
  plan.closes_after_deadline = budget.slot && !budget.is_hurried && state == State::kTracking;
  return plan;
}

}  // namespace canopy::device
