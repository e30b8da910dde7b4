#include "steering/search_scheduler.h"

#include <utility>

#include "steering/tuner.h"

namespace canopy::device {
namespace {

// A device that peers aid searches only if that has failed for this long. Their clocks, and then their time,
// each come within the shorter wait. Searching meanwhile would overload a machine whose devices all restart.
constexpr int kPatienceEpochs = 5;
constexpr int kWaitEpochs = 3;
// At ordinary signal levels a few searchers are enough for a whole cluster. Their number doubles each second.
constexpr double kFirstSearchers = 6;
// The first rounds find a signal of ordinary strength, and cost less than the long search.
constexpr int kEpochsBeforeLongSearch = 2;

// A find as clear as this may replace a reference that gives solutions.
constexpr double kStrongSigmas = 9;
// A deep round tries few frequencies, so its find may be a Doppler sidelobe of a far stronger signal. The
// carrier of a find as clear as the first number is always searched. So is that of one as clear as the
// second, if it has given no fix for some epochs. A fainter find is often noise.
constexpr double kSidelobeSigmas = 11;
constexpr double kSureSigmas = 6;
constexpr int kUnprovenEpochs = 2;

// Velocity is searched for in half of the first epochs after a loss, and then less often.
constexpr int kEagerEpochs = 4;
constexpr unsigned kVelocityOneIn = 4;
constexpr int kFaultEpochs = 8;
// Longer than a crowd waits for a subframe.
constexpr int kMostUnseenEpochs = 8;
// A find this far from a solution that few satellites support replaces it.
constexpr double kElsewhereM = 300;
// Rounds around two places that are further apart than this cover different ground.
constexpr double kApartM = 600;

// A search costs twice what a fix does, so a device that has long had no signal searches in one epoch of so
// many.
constexpr unsigned rest_period(int lost_epochs) { return lost_epochs < 60 ? 1 : lost_epochs < 300 ? 2 : 4; }

// A few satellites can line up at a false place and stay there, so a lock that has given no fix is searched
// again: first in one epoch of four, and after a minute in one of sixteen.
constexpr bool is_time_to_doubt(int unproven_epochs) {
  return unproven_epochs % (unproven_epochs < 60 ? 4 : 16) == 3;
}

// Whether a round may go to where peers are that no range has reached. If that is not where the assistance
// is, either the assistance is wrong or the link reaches further than the ranging.
bool is_turn_of(const Reference& peers, const Reference& assisted, int rounds) {
  constexpr double kMostAssistanceErrorM = integrity::kEnvelope.assistance_m + kApartM;
  constexpr int kRoundsInTurn = 4;  // one of each kind
  constexpr int kTurns = 8;
  const double apart_m = (peers.ecef - assisted.ecef).norm();
  return apart_m <= kApartM || (apart_m <= kMostAssistanceErrorM && rounds / kRoundsInTurn % kTurns == 2);
}

// A device whose timestamps lie off its samples seems deaf at the clock that they give.
constexpr bool is_time_to_check(int unchecked_epochs) {
  return unchecked_epochs > 0 && (unchecked_epochs <= 8 || unchecked_epochs % 16 == 0);
}

// A live radio may lose a few samples unseen, which moves them off the timestamps for good. The peers' grids
// then go on giving solutions.
bool may_have_slipped(const Tracker& tracker) {
  return tracker.assistance().sample_delay_s != 0.0 && !tracker.refutes_timestamps();
}

// Such a loss takes the signal out of its slices, and leaves its place. A liar or a repeater moves that.
bool is_slipped(const Reference& found, const Reference& steered) {
  constexpr double kSliceReachM = 190;
  const double late_s = found.since_middle_s(steered.for_epoch(found.epoch).middle);
  return (found.ecef - steered.ecef).norm() < kSliceReachM &&
         std::abs(split_time(late_s).rest_m) > kSliceReachM;
}

constexpr int patience_epochs(Aid aid) {
  return aid == Aid::kGiven ? kPatienceEpochs : aid == Aid::kExpected ? kWaitEpochs : 0;
}

}  // namespace

void SearchScheduler::begin(const SearchContext& context, const Tracker& tracker,
                            const gnss::NavigationData& navigation, Aid aid) {
  aid_ = aid;
  has_neighbours_ = context.neighbours > 0;
  hints_.has_find = code_search_.has_new_find();
  if (const auto last_fix = likely_carrier_.last_fix()) planner_.recall(*last_fix);
  code_search_.open();
  doppler_search_.reset();
  carrier_search_.clear();
  searches_velocity_ = false;
  pilot_search_.reset();
  searches_pilots_ = false;
  may_search_ = context.may_search;
  if (!may_search_) {
    searches_long_ = doubts_lock_ = checks_clock_ = false;
    return;
  }
  const bool has_gps = context.systems.contains(gnss::System::kGps);
  searches_long_ = has_gps && lacks_clocks_ && !resting_ && context.neighbours > 0 && context.to_s > 0 &&
                   lost_epochs_ >= kEpochsBeforeLongSearch;
  if (searches_long_) begin_long_search(context, tracker, navigation);
  if (has_gps && context.to_s > 0)
    code_search_.begin_pull_ins(tracker, navigation, context.epoch, context.to_s);
  if (has_gps) choose_warm_search(tracker);
  is_unconfirmed_ = false;
  const bool is_busy = searches_velocity_ || (carrier_search_.is_due() && !carrier_search_.follows_peers());
  doubts_lock_ = resting_ && is_time_to_doubt(unproven_epochs_);
  checks_clock_ = resting_ && has_gps && context.to_s > 0 && is_time_to_check(unchecked_epochs_);
  if (checks_clock_) {
    code_search_.begin_round(planner_.other_clocks(context.epoch, tracker), tracker, navigation,
                             context.epoch, context.to_s);
    return;
  }
  // After a slip, the peers give the very clock that has lost the signal.
  const int patience = carrier_.is_tuned() && may_have_slipped(tracker) ? 0 : patience_epochs(aid);
  if ((resting_ && !doubts_lock_) || context.to_s == 0 || lost_epochs_ < patience) return;
  // Peers that have just found the signal end the rest.
  const bool is_news = hints_.place && planner_.is_place_new();
  if (context.systems == gnss::SystemSet{} || (!is_news && random_() % rest_period(lost_epochs_) != 0))
    return;
  if (!has_gps) return begin_without_gps(context, tracker, navigation);
  begin_rounds(context, tracker, navigation, is_busy);
}

void SearchScheduler::choose_warm_search(const Tracker& tracker) {
  // A suspend has lost the code phases that these searches need.
  if (!tracker.reference() || tracker.slept_s() > 0) return;
  const bool has_tuner = tracker.assistance().tuner_limit_hz > 0;
  if (epochs_to_prove_ > 0 && --epochs_to_prove_ == 0 && (has_tuner || !tracker.proven()) &&
      !tracker.is_following())
    return carrier_search_.request();
  // Peers who still have fixes have not changed their velocity, so it is this device's clock that is lost.
  if (hints_.place && !resting_ && !lost_satellites_) return;
  if (lost_satellites_ || (tracker.proven() && tracker.quiet_epochs() > 0)) {
    const unsigned one_in = lost_epochs_ <= kEagerEpochs ? 2 : kVelocityOneIn;
    searches_velocity_ = (phase_ + static_cast<unsigned>(lost_epochs_)) % one_in == 0;
    return;
  }
  const bool has_solution = resting_ || (is_unconfirmed_ && has_tuner && !tracker.proven());
  if ((has_solution && carrier_.wants_search()) || (resting_ && std::exchange(may_be_sidelobe_, false)))
    carrier_search_.request();
}

void SearchScheduler::begin_rounds(const SearchContext& context, const Tracker& tracker,
                                   const gnss::NavigationData& navigation, bool is_busy) {
  hints_.helpers = hints_.is_unaided ? 0 : context.neighbours;
  const auto is_among = [&](double searchers) {
    return std::uniform_real_distribution<>(0, static_cast<double>(hints_.helpers))(random_) <= searchers;
  };
  const std::optional<RoundPlan> resume =
      resting_ || lost_satellites_ ? std::nullopt : planner_.resume(context.epoch, tracker, hints_);
  // More finders than may be wrong give their followers a fix at once.
  if (resume && is_among(kFirstSearchers + static_cast<double>(hints_.helpers) / 4))
    code_search_.begin_round(*resume, tracker, navigation, context.epoch, context.to_s);
  // After its first seconds a loss is most likely a tunnel, which leaves the clock and the carrier as they
  // were.
  const bool is_tunnel = resume && lost_epochs_ > kFaultEpochs && tracker.knows_time() && !hints_.place;
  if (is_busy || (is_tunnel && !hints_.had_deep_find &&
                  (phase_ + static_cast<unsigned>(lost_epochs_)) % kVelocityOneIn != 2))
    return;
  const bool is_vague = tracker.assistance().position_limit_m > kNearbyM;
  if (is_vague || is_among(std::ldexp(kFirstSearchers, std::min(lost_epochs_, 10)))) {
    for (const RoundPlan& plan : planner_.next(context.epoch, tracker, hints_, searches_long_))
      code_search_.begin_round(plan, tracker, navigation, context.epoch, context.to_s);
  }
}

// Peers may be under a repeater, so their place stands in only for an assistance that is too vague.
void SearchScheduler::begin_long_search(const SearchContext& context, const Tracker& tracker,
                                        const gnss::NavigationData& navigation) {
  Reference centre = tracker.assisted(context.epoch);
  centre.velocity_m_s += tracker.assisted_ride_m_s();
  const double assisted_hz = assisted_limit_hz(tracker.assistance());
  const bool needs_place = tracker.assistance().position_limit_m > LongSearch::kReachM;
  const bool needs_carrier = assisted_hz > LongSearch::kReachHz;
  // A band that has grown wider than this is left to the rounds.
  const bool has_carrier = hints_.carrier && hints_.carrier->limit_hz <= 2 * LongSearch::kReachHz;
  searches_long_ = (!needs_place || hints_.place) && (!needs_carrier || has_carrier);
  if (!searches_long_) return;
  if (needs_place && hints_.place) move_to(*hints_.place, centre);
  double limit_hz = assisted_hz;
  if (needs_carrier && hints_.carrier) {
    hints_.carrier->tune(centre);
    limit_hz = std::min(hints_.carrier->limit_hz, LongSearch::kReachHz);
  }
  std::optional<unsigned> turns;
  if (needs_place || needs_carrier) turns = rest_period(lost_epochs_);
  searches_long_ = long_search_.begin({navigation, centre, limit_hz, turns, tracker.stepped_at(),
                                       tracker.clock(context.epoch).middle, context.to_s});
}

void SearchScheduler::begin_without_gps(const SearchContext& context, const Tracker& tracker,
                                        const gnss::NavigationData& navigation) {
  searches_pilots_ = true;
  if (!without_gps_) without_gps_.emplace(random_(), context.neighbours > 0);
  const hal::Assistance& assistance = tracker.assistance();
  const Reference centre = tracker.assisted(context.epoch);
  const double from_s = centre.since_middle_s(tracker.clock(context.epoch).middle);
  without_gps_->begin({navigation, context.systems, assistance, planner_.next_limits(assistance), centre,
                       from_s, from_s + context.to_s});
}

void SearchScheduler::begin_at_reference(const Tracker& tracker, const Sky& sky, double to_s) {
  if (!tracker.reference()) return;
  const Reference& reference = *tracker.reference();
  gps_satellites_ =
      std::ranges::count(sky, gnss::System::kGps, [](const Satellite& each) { return each.id.system; });
  if (!may_search_) return;
  const int reach_ms = tracker.time().pilot_search_reach_ms();
  const bool awaits_peers_time =
      aid_ == Aid::kGiven && tracker.is_following() && tracker.quiet_epochs() < kWaitEpochs;
  if (reach_ms > 0 && !awaits_peers_time && (tracker.quiet_epochs() == 0 || !tracker.proven()))
    pilot_search_.emplace(reference, sky, reach_ms, to_s);
  if (gps_satellites_ > 0 && !searches_velocity_) carrier_search_.begin(tracker, reference, sky, to_s);
  if (searches_velocity_) {
    // The change came when the signal was lost, unless a tunnel hid it.
    const double lost_s = lost_epochs_ + 0.5;
    const bool later = lost_epochs_ > kEagerEpochs && random_() % 2 == 0;
    const double since_s = later ? std::uniform_real_distribution<>(0, lost_s)(random_) : lost_s;
    doppler_search_.emplace(reference, sky, since_s, to_s);
  }
}

void SearchScheduler::advance(hal::Correlator& correlator) {
  if (pilot_search_) pilot_search_->advance(correlator);
  if (doppler_search_) doppler_search_->advance(correlator);
  carrier_search_.advance(correlator);
  code_search_.advance(correlator);
  if (searches_long_) long_search_.advance(correlator);
  if (without_gps_ && searches_pilots_) without_gps_->advance(correlator);
}

Bytes SearchScheduler::finish() {
  pilot_find_ = without_gps_ && searches_pilots_ ? without_gps_->finish() : std::nullopt;
  carrier_search_.finish();
  long_find_ = searches_long_ ? long_search_.finish() : std::nullopt;
  code_search_.finish();
  const std::optional<Shortlist>& shortlist = code_search_.shortlist();
  return shortlist ? encode_shortlist(*shortlist) : Bytes{};
}

std::optional<Reference> SearchScheduler::conclude(const Tracker& tracker, Epoch epoch,
                                                   const FusionInput& input, const Inbox& inbox) {
  resting_ = false;
  lost_satellites_ = false;
  lost_epochs_ = std::min(lost_epochs_ + 1, 1000);
  // A device that has only just started has heard no peer, and ranging has had no time to give their clocks.
  const bool has_listened = lost_epochs_ > 1 || !inbox.shortlists().empty();
  using relative_nav::RangingState;
  const RangingState ranging = input.neighbourhood.ranging_state();
  hints_.is_unaided = has_listened && ranging == RangingState::kDistances;
  lacks_clocks_ = ranging == RangingState::kDistances || ranging == RangingState::kNone;
  hints_.place = find_place(input, inbox.all_grids(), epoch, true);
  if (hints_.place && !is_turn_of(*hints_.place, tracker.assisted(epoch), planner_.rounds()))
    hints_.place = find_place(input, inbox.all_grids(), epoch, false);
  hints_.carrier =
      likely_carrier_.band(tracker.assisted(epoch).epoch, tracker.assistance(), inbox.all_grids());
  // The search is flat. At a height that the barometer has since replaced, it lines up only some satellites.
  if (code_search_.clear_hit() &&
      std::abs(tracker.assistance().position.height_m - code_search_.assisted_height_m()) > kApartM) {
    code_search_.forget();
    planner_.restart();
  }
  cooperative_.begin(tracker.assisted(epoch));
  if (const auto& own = code_search_.shortlist()) cooperative_.add(*own, {}, input.instant);
  for (const auto& [sender, shortlist] : inbox.shortlists()) {
    if (const auto relative = relative_to(input, sender); relative && relative->clock_known)
      cooperative_.add(shortlist, *relative, input.instant);
  }
  hints_.had_deep_find = code_search_.may_be_sidelobe();
  if (auto moved = doppler_search_ ? doppler_search_->moved_reference() : std::nullopt) return moved;
  if (const auto hz = carrier_search_.found_hz(tracker.clock(epoch));
      hz && tracker.reference() &&
      (tracker.is_following() || std::abs(*hz - tracker.reference()->carrier_offset_hz) > kGuessStepHz)) {
    Reference retuned = *tracker.reference();
    retuned.carrier_offset_hz = *hz;
    return retuned;
  }
  if (const std::optional<Find> find = code_search_.find(tracker, has_neighbours_)) {
    if (code_search_.clear_hit()) {
      may_be_sidelobe_ = hints_.had_deep_find && find->sigmas > kSidelobeSigmas;
      if (hints_.had_deep_find && epochs_to_prove_ == 0) epochs_to_prove_ = kUnprovenEpochs;
    }
    return find->reference;
  }
  if (long_find_) {
    const bool is_on_trial =
        tracker.reference() && distance_m(*long_find_, *tracker.reference()) < kElsewhereM;
    return is_on_trial ? std::nullopt : long_find_;
  }
  if (pilot_find_) return pilot_find_;
  // A trial under way is not broken off for a weaker hint. Peers that have shown nothing twice may be too far
  // away to place this device, and it would follow them for as long as they have a signal.
  const bool is_on_trial =
      tracker.reference() && !tracker.proven() && !(tracker.is_following() && tracker.quiet_epochs() > 1);
  const std::optional<Reference> winner = is_on_trial ? std::nullopt : cooperative_.winner();
  return winner ? std::optional(split_by_limit(*winner, tracker.assistance())) : std::nullopt;
}

void SearchScheduler::note_peers(const Tracker& tracker, const Inbox& inbox) {
  Lead lead = Lead::kNone;
  if (tracker.reference() && !lacks_clocks_ && !inbox.all_grids().empty()) {
    if (resting_ || is_unconfirmed_) {
      lead = Lead::kShown;
    } else if (tracker.is_following()) {
      const bool is_clear = std::ranges::any_of(inbox.all_grids(), has_clear_find, &NamedGrid::grid);
      lead = is_clear ? Lead::kShown : Lead::kOnTrial;
    }
  }
  carrier_search_.plan(tracker, carrier_, lead);
}

void SearchScheduler::note_unconfirmed(const Grid& own, std::span<const NamedGrid* const> grids) {
  carrier_.compare(&own, grids);
  is_unconfirmed_ = true;
}

// A code that runs from its carrier can still give a solution or two.
bool SearchScheduler::follow_run(Tracker& tracker, const Reference& steered, const Find& find) {
  constexpr double kClearSigmas = 3;
  const double hz = find.reference.carrier_offset_hz - steered.carrier_offset_hz;
  if (!find.is_on_trial || tracker.has_peers_clock() || find.tuner_sigma_hz == 0 ||
      std::abs(hz) < kClearSigmas * find.tuner_sigma_hz)
    return false;
  if (!tracker.proven()) tracker.try_found(find.reference);
  tracker.retune(find.reference.clock_rate);
  tracker.set_carrier_offset(find.reference.carrier_offset_hz);
  return true;
}

void SearchScheduler::follow_up(Tracker& tracker, const Solution& solution, const Grid* own,
                                std::span<const NamedGrid* const> grids) {
  if (!tracker.reference()) return;
  const Reference steered = *tracker.reference();
  const std::optional<Find> find = code_search_.find(tracker, has_neighbours_);
  if (find && follow_run(tracker, steered, *find)) return;
  const auto found_hz = carrier_search_.found_hz(steered);
  const double tracked_hz = carrier_.observe(own, steered, grids);
  if (found_hz && std::abs(*found_hz - steered.carrier_offset_hz) > kGuessStepHz) {
    // It is the oscillator's if the assistance allows that, and no peers have given the clock.
    const double rate = steered.clock_rate - (*found_hz - steered.carrier_offset_hz) / gnss::kCarrierHz;
    const hal::Assistance& assistance = tracker.assistance();
    const bool own_clock = grids.size() == 1 || solution.own_signal_sigmas;
    if (own_clock && std::abs(rate * 1e6 - assistance.frequency_ppm) <= assistance.frequency_limit_ppm) {
      tracker.retune(rate);
    } else {
      tracker.set_carrier_offset(*found_hz);
    }
  } else if (solution.velocity_m_s.isZero()) {
    tracker.set_carrier_offset(steered.carrier_offset_hz + tracked_hz);
  }

  // A few satellites can stay in view through a change of velocity, or line up at a false place. A strong
  // signal keeps most of them in view, on Doppler sidelobes.
  const std::size_t used = solution.used.size();
  lost_satellites_ = 2 * used <= usual_satellites_ || (!tracker.proven() && 2 * used < gps_satellites_) ||
                     (tracker.proven() && (carrier_.has_dropped() || solution.is_off_carriers()));
  usual_satellites_ = std::max(used, usual_satellites_ - (usual_satellites_ > 0 ? 1 : 0));
  // Peers give a device the time along with their clock. If they do not, and its own signal has never shown,
  // it is looking in the wrong place or at the wrong carrier.
  unseen_epochs_ = tracker.knows_time() || carrier_.is_tuned() ? 0 : unseen_epochs_ + 1;
  const bool is_misled = unseen_epochs_ > kMostUnseenEpochs;
  resting_ = used >= kLeastSatellites && !lost_satellites_ && !is_misled;
  lost_epochs_ = resting_ ? 0 : std::min(lost_epochs_ + 1, 1000);
  unproven_epochs_ = tracker.proven() || used >= gps_satellites_ ? 0 : unproven_epochs_ + 1;
  const bool is_found_elsewhere = find && find->sigmas > (is_misled ? kSureSigmas : kStrongSigmas) &&
                                  distance_m(find->reference, steered) > kElsewhereM;
  const bool has_gone = carrier_.has_gone() && may_have_slipped(tracker);
  unchecked_epochs_ =
      has_gone || (tracker.is_clock_unchecked() && !carrier_.is_tuned()) ? unchecked_epochs_ + 1 : 0;
  const bool is_at_other_clock =
      has_gone ? find && find->sigmas > kStrongSigmas && is_slipped(find->reference, steered)
               : is_found_elsewhere;
  if (checks_clock_ && unchecked_epochs_ > 0 && is_at_other_clock) {
    tracker.leave_peers_clock(find->reference, has_gone);
  } else if (doubts_lock_ && is_found_elsewhere && !tracker.proven()) {
    planner_.restart();
    tracker.try_found(find->reference);
  } else if (resting_) {
    planner_.restart();
    without_gps_.reset();
    cooperative_.clear();
    code_search_.yield();
    if (tracker.proven()) long_search_ = {};
    // Only the own signal gives the time at the right clock rate.
    if (tracker.proven() && tracker.knows_time()) {
      planner_.note_proven(steered, tracker);
      likely_carrier_.note_proven(steered);
    }
  } else if (const auto moved = doppler_search_ ? doppler_search_->moved_reference() : std::nullopt) {
    tracker.try_found(*moved);
  } else if (pilot_find_ && !tracker.proven()) {
    tracker.try_found(*pilot_find_);
  } else if (is_found_elsewhere) {
    tracker.try_found(find->reference);
  }
}

}  // namespace canopy::device
