#include "steering/round_planner.h"

#include <utility>

#include "acquisition/doppler_search.h"
#include "acquisition/long_search.h"

namespace canopy::device {
namespace {

// The first quick round covers only the assistance's limits. Those that allow for a ride start at this one.
constexpr int kFirstWideRound = 2;
constexpr int kQuickEvery = 4;
// A quick round tries one edge of the bits, so a ride that has just become known gets more than one.
constexpr int kQuickRoundsInRide = 2;
// Assistance may be this far off while it claims to be near. The longer time covers UTC taken for GPS time.
constexpr double kLeastFarawayM = 10'500;
constexpr double kLeastFarawayS = 2.5;
constexpr double kFarthestS = 20;
// Without clocks, peers give the time to within this.
constexpr double kPeersTimeS = 0.5;

// The work of a deep round, in scans of one block of every satellite. A thousand take about 50 ms. A device
// that no peer can help works harder at first, and twice as hard again if peers show that the signal is
// there, and one that has long had no signal rests.
constexpr double kUsualBlocks = 16 * kWholeWindow;
constexpr double kEagerBlocks = 40 * kWholeWindow;
constexpr double kIdleBlocks = 6 * kWholeWindow;
constexpr int kEagerRounds = 16;
constexpr int kUsualRounds = 60;
// A signal's level is unknown, so the guesses are gone through with few blocks first. These find about 21, 17
// and 14 dB-Hz in one pass.
constexpr std::array kDepths{6, 14, kWholeWindow};
// After so many rounds without a find, one round in a few leaves out each hint.
constexpr int kNarrowRounds = 8;
constexpr unsigned kDoubtOneIn = 4;

// A wide quick round also covers a ride that the assistance does not show.
constexpr double kRideHz = kMostVelocityStepMS / gnss::kWavelengthM;

double tuner_hz(const Tracker& tracker) {
  return std::min(tracker.assistance().tuner_limit_hz, kMostCarrierOffsetHz);
}

// Moves the centre's time by the few milliseconds that put its data bits where the other's are.
void take_edges(const Reference& other, Reference& centre) {
  const SplitTime off = split_time(std::remainder(other.since_middle_s(centre.middle), gnss::kBitS));
  centre.advance_clock(static_cast<double>(off.whole_ms) * 1e-3);
}

}  // namespace

void move_to(const Reference& place, Reference& centre) {
  const Reference there = place.for_epoch(place.epoch + std::llround(place.since_middle_s(centre.middle)));
  const double late_s = static_cast<double>(there.epoch - centre.epoch) + there.since_middle_s(centre.middle);
  if (std::abs(late_s) >= kPeersTimeS)
    std::tie(centre.epoch, centre.middle) = std::tuple(there.epoch, there.middle);
  centre.ecef = there.ecef;
  centre.velocity_m_s = there.velocity_m_s;
}

FarLimits RoundPlanner::draw_limits(const hal::Assistance& assistance) {
  const bool farthest = rounds_ > 1 && random_() % 2 == 0;
  return {std::max(1.05 * assistance.position_limit_m, kLeastFarawayM),
          std::max(assistance.time_limit_s, farthest ? kFarthestS : kLeastFarawayS),
          std::min(assistance.position_limit_m, kLeastFarawayM)};
}

FarLimits RoundPlanner::next_limits(const hal::Assistance& assistance) {
  const FarLimits limits = draw_limits(assistance);
  ++rounds_;
  return limits;
}

bool RoundPlanner::is_quick(const Tracker& tracker, const SearchHints& hints) {
  rounds_in_ride_ = tracker.assisted_ride_m_s().isZero() ? 0 : rounds_in_ride_ + 1;
  const bool is_new_ride = rounds_in_ride_ > 0 && rounds_in_ride_ <= kQuickRoundsInRide;
  // A few of a crowd are enough to find a strong signal for all.
  constexpr std::size_t kQuickSearchers = 6;
  const bool is_turn =
      rounds_ % kQuickEvery == kFirstWideRound && random_() % (hints.helpers + 1) < kQuickSearchers;
  return rounds_ == 0 || is_turn || hints.had_deep_find || is_new_ride ||
         SearchPlanner::is_too_wide_for_deep(assisted_limit_hz(tracker.assistance()));
}

bool RoundPlanner::is_in_doubt() {
  return rounds_ - first_round_at_place_.value_or(0) > kNarrowRounds && random_() % kDoubtOneIn == 0;
}

// Either the assistance or what the device last knew may have gone wrong, so rounds take each by turns.
RoundPlan RoundPlanner::choose_area(Epoch epoch, const Tracker& tracker, const SearchHints& hints) {
  const hal::Assistance& assistance = tracker.assistance();
  const Reference assisted = tracker.assisted(epoch);
  RoundPlan plan{assisted, {}, {{}, std::min(assistance.position_limit_m, kLeastFarawayM)}};
  Reference& centre = plan.centre;
  const bool is_own_turn = rounds_ == 0 || random_() % 2 == 0;
  if (is_own_turn && (tracker.proven() || tracker.time().range())) {
    const double slept_s = tracker.slept_s();
    centre.epoch = epoch + std::llround(slept_s);
    centre.middle = tracker.clock(epoch).middle;
    centre.advance_clock(slept_s - std::round(slept_s));
  }
  if (hints.place && !is_in_doubt()) {
    move_to(*hints.place, centre);
    plan.limits = {{kNearbyM, kPeersTimeS}};
  } else if (tracker.proven() && (is_own_turn || !assistance.position_follows)) {
    centre.ecef = tracker.clock(epoch).ecef;
    if (is_own_turn) centre.velocity_m_s = tracker.clock(epoch).velocity_m_s;
  } else if (last_ && last_->is_recent(assisted) && !assistance.position_follows && random_() % 2 == 0) {
    // A constant assistance stays behind, however far the device rides.
    centre.ecef = last_->reference.ecef;
  } else if (!is_in_doubt()) {
    centre.velocity_m_s += tracker.assisted_ride_m_s();
  }
  if (hints.heard_place) {
    const Vec2 heard_m = centre.offset_to(*hints.heard_place).head<2>();
    if (heard_m.norm() <= plan.limits.radius_m + kNearbyM) plan.limits.likely_m = heard_m;
  }
  plan.has_assisted_height = centre.ecef == assisted.ecef;
  return plan;
}

double RoundPlanner::budget_blocks(const SearchHints& hints, const Reference& now) const {
  // Until peers had the signal, it may not have been there.
  const int rounds = rounds_ - first_round_at_place_.value_or(0);
  // After a loss, the round around the last fix is the likelier one to find the signal.
  const bool has_fixed = last_ && last_->is_recent(now) && (last_->assisted || rounds > kNarrowRounds);
  if ((has_fixed && !hints.place) || rounds >= kUsualRounds) return kIdleBlocks;
  // Neighbours take a second or two to be heard.
  const bool is_alone =
      hints.is_unaided || hints.joins_crowd || (hints.helpers == 0 && rounds_ >= kFirstWideRound);
  return is_alone && rounds < kEagerRounds && !has_fixed
             ? (hints.has_place() || hints.joins_crowd ? 2 : 1) * kEagerBlocks
             : kUsualBlocks;
}

void RoundPlanner::deal(const SearchHints& hints, double limit_hz, Sweep& sweep, RoundPlan& plan) {
  // A vague assistance wanders by a guess of the frequency in each second, and by half a bit in a few. Either
  // would leave gaps in a pass.
  Reference& centre = plan.centre;
  if (!sweep.centre ||
      std::abs(sweep.centre->clock_rate - centre.clock_rate) * gnss::kCarrierHz > limit_hz / 10)
    sweep.centre = centre;
  centre.clock_rate = sweep.centre->clock_rate;
  take_edges(*sweep.centre, centre);
  // Neighbours may have no signal, so now and then a device searches as if it had none.
  const bool is_alone = rounds_ > kQuickEvery && rounds_ % kQuickEvery == 1;
  const double searchers = is_alone ? 1 : 1 + static_cast<double>(hints.helpers);
  const double all = SearchPlanner::guesses_within(limit_hz);
  const double budget = effort_ * budget_blocks(hints, plan.centre);
  const auto affordable = [&](std::size_t depth) {
    return budget / SearchRound::cost_of_guess(kDepths[depth], plan.limits.radius_m);
  };
  // A device has neighbours because the signal is weak. A crowd that starts together would waste its first
  // round on a pass that is too shallow for it, where a lone device loses little
  // (journal/signal/a-crowds-first-round.md).
  const std::size_t least =
      hints.is_unaided || hints.joins_crowd || (hints.awaits_beacons && rounds_ == 0) ? 1 : 0;
  std::size_t depth = least + static_cast<std::size_t>(sweep.passes) % (kDepths.size() - least);
  while (depth + 1 < kDepths.size() && 2 * searchers * affordable(depth + 1) >= all) ++depth;
  // A crowd gains little from trying each guess more than a few times in a second.
  constexpr double kMostTries = 4;
  const double guesses = std::min(all, std::max(std::min(affordable(depth), kMostTries * all / searchers),
                                                static_cast<double>(Shortlist::kMostLists * effort_)));
  sweep.passes += std::min(searchers * guesses / all, 1.0);
  plan.guesses = planner_.deep(limit_hz, static_cast<std::size_t>(guesses), kDepths[depth]);
  // A pull-in costs about half a whole guess, and they may add an eighth to the round.
  plan.most_hits = static_cast<std::size_t>(std::ceil(guesses * kDepths[depth] / (4 * kWholeWindow)));
}

std::optional<RoundPlan> RoundPlanner::deep_round(Epoch epoch, const Tracker& tracker,
                                                  const SearchHints& hints, bool has_long_search) {
  RoundPlan plan = choose_area(epoch, tracker, hints);
  const double oscillator_hz = assisted_limit_hz(tracker.assistance());
  // The assistance's reference has the offset that a fix has shown.
  const double offset_hz = last_ && last_->assisted ? 0 : tuner_hz(tracker);
  // A likely carrier gets every round of its first pass, and then every second one.
  if (hints.carrier && !has_long_search && 2 * hints.carrier->limit_hz < oscillator_hz + offset_hz &&
      (likely_.passes < 1 || rounds_ % 2 == 0)) {
    hints.carrier->tune(plan.centre);
    deal(hints, hints.carrier->limit_hz, likely_, plan);
    return plan;
  }
  if (SearchPlanner::is_too_wide_for_deep(oscillator_hz)) return std::nullopt;
  // Most tuners have no offset, so a narrow limit of the oscillator keeps some rounds to itself.
  const bool is_narrow =
      2 * oscillator_hz < offset_hz && !has_long_search && whole_.rounds++ % kQuickEvery == 0;
  deal(hints, oscillator_hz + (is_narrow ? 0 : offset_hz), whole_, plan);
  // The long search makes the same scans, but looks no further than 300 m.
  if (has_long_search && oscillator_hz + offset_hz <= LongSearch::kReachHz &&
      plan.limits.radius_m <= kNearbyM) {
    plan.guesses = planner_.deep(oscillator_hz + offset_hz, Shortlist::kMostLists);
    plan.most_hits = 1;
  }
  return plan;
}

std::vector<RoundPlan> RoundPlanner::next(Epoch epoch, const Tracker& tracker, const SearchHints& hints,
                                          bool has_long_search) {
  // Peers still had fixes in the epoch before they lost the signal together with this device.
  if (!hints.has_place() && first_round_at_place_ == 0) first_round_at_place_.reset();
  if (hints.has_place() && !first_round_at_place_) {
    first_round_at_place_ = rounds_;
    likely_ = whole_ = {};
    planner_.reshuffle();
  }
  // Those whom the device follows may be wrong, so one round in a few is its own.
  if (tracker.has_peers_clock() && !tracker.proven() && rounds_ % kQuickEvery != kFirstWideRound) {
    ++rounds_;
    return hints.has_find ? std::vector<RoundPlan>{} : std::vector{near_peers(epoch, tracker)};
  }
  std::vector<RoundPlan> plans;
  if (is_quick(tracker, hints)) {
    const double more_hz = std::max(tuner_hz(tracker), rounds_ > 0 ? kRideHz : 0);
    plans.push_back(choose_area(epoch, tracker, hints));
    plans.back().guesses = planner_.quick(assisted_limit_hz(tracker.assistance()) + more_hz);
    plans.back().limits.radius_m = 0;
  }
  if (auto deep = hints.has_find ? std::nullopt : deep_round(epoch, tracker, hints, has_long_search))
    plans.push_back(std::move(*deep));
  FarLimits far = next_limits(tracker.assistance());
  if (hints.doubts_time) far.time_s = std::max(far.time_s, kFarthestS);
  for (RoundPlan& plan : plans) {
    plan.centre = rounded(plan.centre);
    if (plan.limits.far.position_m == 0) plan.limits.far = far;
  }
  return plans;
}

// Timestamps give the clock, its rate and the edges of the bits. But until several peers have the signal,
// ranging may leave open on which side of them the device is.
RoundPlan RoundPlanner::near_peers(Epoch epoch, const Tracker& tracker) {
  constexpr double kRadiusM = 500;
  constexpr double kClockM = 140;
  constexpr std::size_t kGuesses = 16;
  RoundPlan plan{rounded(tracker.clock(epoch)), {}, {{}, kRadiusM, kClockM}, true, 3};
  plan.guesses.guesses.emplace_back();
  const std::vector<Guess> offsets = SearchPlanner::bank(tuner_hz(tracker) + kGuessStepHz).guesses;
  for (std::size_t count = std::min(kGuesses, offsets.size()); count > 0; --count) {
    const int hz = offsets[offsets_tried_++ % offsets.size()].oscillator_hz;
    plan.guesses.guesses.push_back({static_cast<int>(plan.centre.carrier_offset_hz) - hz, 0, true});
  }
  return plan;
}

RoundPlan RoundPlanner::other_places(const Reference& found, Epoch epoch, const Tracker& tracker,
                                     const SearchHints& hints) {
  RoundPlan plan = choose_area(epoch, tracker, hints);
  Reference& centre = plan.centre;
  centre.clock_rate = found.clock_rate;
  centre.carrier_offset_hz = found.carrier_offset_hz;
  centre.velocity_m_s = found.velocity_m_s;
  take_edges(found, centre);
  centre = rounded(centre);
  plan.guesses.guesses = {Guess{}};
  plan.limits.far = draw_limits(tracker.assistance());
  plan.limits.far.time_s = std::max(plan.limits.far.time_s, kFarthestS);
  plan.trusts_time = !hints.doubts_time;
  return plan;
}

RoundPlan RoundPlanner::other_clocks(Epoch epoch, const Tracker& tracker) {
  constexpr int kEdgeStepMs = 7;
  return {rounded(tracker.clock(epoch)),
          {{Guess{}, Guess{0, kEdgeStepMs}, Guess{0, -kEdgeStepMs}}},
          {draw_limits(tracker.assistance())},
          true};
}

std::optional<RoundPlan> RoundPlanner::resume(Epoch epoch, const Tracker& tracker, const SearchHints& hints) {
  // Peers may be under a repeater.
  return last_ ? plan_resume(*last_, tracker, epoch, epoch % 4 != 0 ? hints.place : std::nullopt, random_)
               : std::nullopt;
}

std::optional<RoundPlan> RoundPlanner::at_call(const Reference& call, Epoch epoch, const Tracker& tracker) {
  return last_ ? plan_resume(*last_, tracker, epoch, call, random_) : std::nullopt;
}

void RoundPlanner::restart() {
  rounds_ = 0;
  likely_ = whole_ = {};
  planner_.reshuffle();
  first_round_at_place_.reset();
}

void RoundPlanner::note_proven(const Reference& reference, const Tracker& tracker) {
  constexpr double kRampGain = 0.15;
  const double ramp = last_ ? last_->mean_ramp : 0;
  last_ = {reference, tracker.assisted(reference.epoch), ramp + kRampGain * (reference.clock_ramp - ramp)};
}

void RoundPlanner::recall(const Reference& reference) {
  if (!last_) last_ = {reference, std::nullopt};
}

bool RoundPlanner::is_place_new() const {
  return rounds_ - first_round_at_place_.value_or(rounds_) < kEagerRounds;
}

}  // namespace canopy::device
