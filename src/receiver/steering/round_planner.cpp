#include "steering/round_planner.h"

#include <utility>

#include "acquisition/doppler_search.h"
#include "acquisition/long_search.h"

namespace canopy::device {
namespace {

// The first round is quick, and covers only the assistance's limit. The wide quick rounds start at this one.
constexpr int kFirstWideRound = 2;
constexpr int kQuickEvery = 4;
// A quick round tries one edge of the bits, so a ride that has just become known gets more than one.
constexpr int kQuickRoundsInRide = 2;
// A last known place is searched around, by turns, unless the assistance claims to be further off than this.
constexpr double kNearM = 300;
// A clock whose rate has been measured is within this for as long as a tunnel lasts.
constexpr double kHeldRateHz = 160;
// Assistance may be this far off while it claims to be near. The longer time covers UTC taken for GPS time.
constexpr double kLeastFarawayM = 10'500;
constexpr double kLeastFarawayS = 2.5;
constexpr double kFarthestS = 20;
// Without clocks, peers give the time to within this.
constexpr double kPeersTimeS = 0.5;

// The work of a deep round, in scans of one block of every satellite. A thousand take about 40 ms. A device
// that no peer can help works harder at first, and one that has long had no signal rests.
constexpr double kUsualBlocks = 16 * kWholeWindow;
constexpr double kEagerBlocks = 40 * kWholeWindow;
constexpr double kIdleBlocks = 6 * kWholeWindow;
constexpr int kEagerRounds = 16;
constexpr int kUsualRounds = 60;
// A signal's level is unknown, so the guesses are gone through with few blocks first. These find about 21, 17
// and 14 dB-Hz in one pass.
constexpr std::array kDepths{6, 14, kWholeWindow};
// After so many rounds without a find, one round in a few leaves out the assistance's ride.
constexpr int kNarrowRounds = 8;
constexpr unsigned kDoubtOneIn = 4;

// A wide quick round also covers a ride that the assistance does not show.
constexpr double kRideHz = kMostVelocityStepMS / gnss::kWavelengthM;

double tuner_hz(const Tracker& tracker) {
  return std::min(tracker.assistance().tuner_limit_hz, kMostCarrierOffsetHz);
}

// Whether the last fixes were so recent and so fast that a search at rest would miss their ride.
bool may_ride_on(const Reference& proven, const Reference& centre) {
  constexpr double kRideLastsS = 60;
  return std::abs(proven.since_middle_s(centre.middle)) < kRideLastsS &&
         (proven.velocity_m_s - centre.velocity_m_s).norm() > kLeastRideMS;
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

bool RoundPlanner::is_quick(const Tracker& tracker, const SearchHints& hints, double limit_hz) {
  rounds_in_ride_ = tracker.assisted_ride_m_s().isZero() ? 0 : rounds_in_ride_ + 1;
  const bool is_new_ride = rounds_in_ride_ > 0 && rounds_in_ride_ <= kQuickRoundsInRide;
  // A few of a crowd are enough to find a strong signal for all.
  constexpr std::size_t kQuickSearchers = 6;
  const bool is_turn =
      rounds_ % kQuickEvery == kFirstWideRound && random_() % (hints.helpers + 1) < kQuickSearchers;
  return rounds_ == 0 || is_turn || hints.had_deep_find || is_new_ride ||
         SearchPlanner::is_too_wide_for_deep(limit_hz);
}

double RoundPlanner::budget_blocks(const SearchHints& hints, double searchers) const {
  // The round around the last fix is then the likelier one to find the signal.
  if ((has_fixed_ && !hints.place) || rounds_ >= kUsualRounds) return kIdleBlocks;
  return searchers == 1 && rounds_ < kEagerRounds && !has_fixed_ ? kEagerBlocks : kUsualBlocks;
}

RoundPlan RoundPlanner::deep_round(const Area& area, const SearchHints& hints, double tuner_hz) {
  // Most tuners have no offset, so a narrow limit of the oscillator keeps some rounds to itself.
  const bool is_wide = !area.has_tuner && (2 * area.limit_hz > tuner_hz || rounds_ % kQuickEvery != 0);
  const double limit_hz = area.limit_hz + (is_wide ? tuner_hz : 0);
  // Neighbours may have no signal, so now and then a device searches as if it had none.
  const bool is_alone = rounds_ > kQuickEvery && rounds_ % kQuickEvery == 1;
  const double searchers = is_alone ? 1 : 1 + static_cast<double>(hints.helpers);
  const double all = SearchPlanner::guesses_within(limit_hz);
  const double budget = budget_blocks(hints, searchers) + 3.0 * kWholeWindow * (effort_ - 1);
  const auto affordable = [&](std::size_t depth) {
    return budget / SearchRound::cost_of_guess(kDepths[depth], area.radius_m);
  };
  // A device has neighbours because the signal is weak.
  const std::size_t least = hints.is_unaided ? 1 : 0;
  std::size_t depth = least + static_cast<std::size_t>(passes_) % (kDepths.size() - least);
  while (depth + 1 < kDepths.size() && 2 * searchers * affordable(depth + 1) >= all) ++depth;
  // A crowd gains little from trying each guess more than a few times in a second.
  constexpr double kMostTries = 4;
  const double guesses = std::max<double>(std::min(affordable(depth), kMostTries * all / searchers),
                                          Shortlist::kMostLists * effort_);
  passes_ += std::min(searchers * guesses / all, 1.0);
  // A pull-in costs about half a whole guess, and they may add an eighth to the round.
  const double hits = std::ceil(guesses * kDepths[depth] / (4 * kWholeWindow));
  return {rounded(area.centre),
          planner_.deep(limit_hz, static_cast<std::size_t>(guesses), kDepths[depth]),
          {{}, area.radius_m},
          false,
          static_cast<std::size_t>(hits)};
}

void RoundPlanner::note_proven(const Reference& reference, const Tracker& tracker) {
  constexpr double kRampGain = 0.15;
  const double ramp = last_ ? last_->mean_ramp : 0;
  last_ = {reference, tracker.assisted(reference.epoch), ramp + kRampGain * (reference.clock_ramp - ramp)};
  has_fixed_ = true;
}

void RoundPlanner::note_rate(const Reference& reference, const Tracker& tracker) {
  last_ = {reference, tracker.assisted(reference.epoch)};
  has_fixed_ = false;
}

bool RoundPlanner::is_place_new() const { return !had_place_ || rounds_ < kEagerRounds; }

void RoundPlanner::restart() {
  rounds_ = 0;
  passes_ = 0;
  had_place_ = false;
}

// A false find or a long tunnel ends the reference, but the rate that it measured is still the best guess.
// One round in a few doubts it.
void RoundPlanner::narrow_to_last_rate(Reference& centre, double& limit_hz) {
  const double held_hz =
      kHeldRateHz + kUsualRampHzPerS * std::abs(last_->reference.since_middle_s(centre.middle));
  if (limit_hz <= held_hz || random_() % kDoubtOneIn == 0) return;
  centre.clock_rate = last_->reference.clock_rate;
  limit_hz = held_hz;
}

RoundPlanner::Area RoundPlanner::choose_area(Epoch epoch, const Tracker& tracker, const SearchHints& hints,
                                             bool quick, bool has_long_search) {
  const hal::Assistance& assistance = tracker.assistance();
  Reference centre = tracker.assisted(epoch);
  double limit_hz = assisted_limit_hz(assistance);
  double radius_m = std::min(assistance.position_limit_m, kLeastFarawayM);
  bool knows_tuner = has_fixed_;
  if (tracker.proven() && (random_() % 2 == 0 || assistance.position_limit_m > kNearM)) {
    const double clock_rate = centre.clock_rate;
    centre = tracker.clock(epoch);
    if (const double slept_s = tracker.slept_s(); slept_s > 0) {
      centre.epoch += std::llround(slept_s);
      centre.advance_clock(slept_s - std::round(slept_s));
    }
    // The oscillator's frequency may have stepped too.
    if (limit_hz <= kHeldRateHz || (quick && rounds_ % 2 == 0)) centre.clock_rate = clock_rate;
    if (centre.clock_rate != clock_rate) limit_hz = kHeldRateHz;
    // Nothing else shows that the vehicle has stopped.
    if (!assistance.position_follows && !tracker.carried_m_s().isZero() && random_() % 2 == 0)
      centre.velocity_m_s = tracker.assisted(epoch).velocity_m_s;
  } else if (hints.place) {
    move_to(*hints.place, centre);
    // Peers may be under a repeater, or further off than their ranges say.
    if (rounds_ <= kNarrowRounds || random_() % kDoubtOneIn != 0) radius_m = 0;
  } else if (!assistance.position_follows && last_ && may_ride_on(last_->reference, centre) &&
             random_() % 2 == 0) {
    centre.velocity_m_s = last_->reference.velocity_m_s;
  } else if (rounds_ <= kNarrowRounds || random_() % kDoubtOneIn != 0) {
    centre.velocity_m_s += tracker.assisted_ride_m_s();
  }
  if (last_ && !tracker.proven()) {
    narrow_to_last_rate(centre, limit_hz);
    // A constant assistance stays behind, however far the device rides.
    if (!assistance.position_follows && !hints.place && random_() % kDoubtOneIn != 0)
      centre.ecef = last_->reference.ecef;
  } else if (hints.carrier && !tracker.proven() && !quick && !has_long_search &&
             limit_hz > std::max(LongSearch::kReachHz, 2 * hints.carrier->limit_hz) && rounds_ % 2 == 0) {
    // A carrier from before a restart, or from peers, has less claim. It gets no quick round.
    hints.carrier->tune(centre);
    limit_hz = hints.carrier->limit_hz;
    knows_tuner = true;
  }
  return {centre, radius_m, limit_hz, knows_tuner};
}

std::vector<RoundPlan> RoundPlanner::next(Epoch epoch, const Tracker& tracker, const SearchHints& hints,
                                          bool has_long_search) {
  // Until peers had the signal, it may not have been there.
  if (hints.place && !std::exchange(had_place_, true)) {
    rounds_ = std::min(rounds_, kFirstWideRound);
    passes_ = 0;
  }
  const double assisted_hz = assisted_limit_hz(tracker.assistance());
  std::vector<RoundPlan> plans;
  if (is_quick(tracker, hints, assisted_hz)) {
    const Area area = choose_area(epoch, tracker, hints, true, has_long_search);
    const double limit_hz = area.limit_hz + std::max(tuner_hz(tracker), rounds_ > 0 ? kRideHz : 0);
    plans.push_back({rounded(area.centre), planner_.quick(limit_hz), {}});
  }
  const Area area = choose_area(epoch, tracker, hints, false, has_long_search);
  if (!hints.has_find && !SearchPlanner::is_too_wide_for_deep(area.limit_hz))
    plans.push_back(deep_round(area, hints, tuner_hz(tracker)));
  const FarLimits far = next_limits(tracker.assistance());
  for (RoundPlan& plan : plans) plan.limits.far = far;
  return plans;
}

RoundPlan RoundPlanner::other_clocks(Epoch epoch, const Tracker& tracker) {
  constexpr int kEdgeStepMs = 7;
  return {rounded(tracker.clock(epoch)),
          {{Guess{}, Guess{0, kEdgeStepMs}, Guess{0, -kEdgeStepMs}}},
          {draw_limits(tracker.assistance())},
          true};
}

std::optional<RoundPlan> RoundPlanner::resume(Epoch epoch, const Tracker& tracker, const SearchHints& hints) {
  return last_ && has_fixed_ ? plan_resume(*last_, tracker, epoch, hints.place, random_) : std::nullopt;
}

}  // namespace canopy::device
