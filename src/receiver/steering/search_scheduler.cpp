#include "steering/search_scheduler.h"

#include <utility>

namespace canopy::device {
namespace {

// A device that peers aid searches only if that has failed for this long. Their clocks, and then their time,
// each come within the shorter wait. Searching meanwhile would overload a machine whose devices all restart.
constexpr int kPatienceEpochs = 5;
constexpr int kWaitEpochs = 3;
constexpr int kEpochsForCarrier = 2;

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
// A grid with less than this, about 15 dB-Hz, gives no solution by itself.
constexpr double kSolvesAloneSigmas = 15;
// Longer than a crowd waits for a subframe.
constexpr int kMostUnseenEpochs = 8;
// A find this far from a solution that few satellites support replaces it.
constexpr double kElsewhereM = 300;

// A few satellites can line up at a false place and stay there, so a lock that has given no fix is searched
// again: first in one epoch of four, and after a minute in one of sixteen.
constexpr bool is_time_to_doubt(int unproven_epochs) {
  return unproven_epochs % (unproven_epochs < 60 ? 4 : 16) == 3;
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

// At a false velocity the satellites across it can keep most of the power, so the reference seems to hold the
// signal. They are too few to correct that velocity, which the pull-in has fitted to all satellites.
bool has_false_velocity(const Solution& solution, const Reference& steered, const Find& find) {
  // A smaller error takes no satellite out of the 50 Hz in which a solution reads its frequency.
  constexpr double kApartMS = 10;
  return solution.used.size() < kLeastSatellites &&
         (find.reference.velocity_m_s - steered.velocity_m_s).norm() > kApartMS;
}

}  // namespace

void SearchScheduler::begin(const SearchContext& context, const Tracker& tracker,
                            const gnss::NavigationData& navigation, Aid aid) {
  aid_ = aid;
  followed_epochs_ = is_resting() ? 0 : std::min(followed_epochs_ + (tracker.is_following() ? 1 : 0), 1000);
  doppler_search_.reset();
  carrier_search_.clear();
  pilot_search_.reset();
  searches_velocity_ = false;
  may_search_ = context.may_search;
  if (may_search_ && turns_.turn(context.epoch) >= SearchTurns::Turn::kDeep) choose_warm_search(tracker);
  need_ = may_search_ ? choose_need(tracker) : Need::kNone;
  finder_.begin({context, tracker, navigation, need_, lost_epochs_,
                 hold_ >= Hold::kMisled && tracker.proven(), turns_});
}

Need SearchScheduler::choose_need(const Tracker& tracker) const {
  if (hold_ == Hold::kWhole) {
    if (is_time_to_check(unchecked_epochs_)) return Need::kOtherClock;
    return is_time_to_doubt(unproven_epochs_) && aid_ == Aid::kNone ? Need::kOtherPlace : Need::kNone;
  }
  // After a slip, the peers give the very clock that has lost the signal.
  const int patience = carrier_.is_tuned() && may_have_slipped(tracker) ? 0 : patience_epochs(aid_);
  // A finder's reference is usually right, and the search for the own carrier there soon shows that.
  if (lost_epochs_ < patience || (tracker.is_following() && followed_epochs_ <= kEpochsForCarrier))
    return Need::kAwaitsPeers;
  const bool is_busy = searches_velocity_ || (carrier_search_.is_due() && !carrier_search_.follows_peers());
  return is_busy ? Need::kBusy : Need::kSignal;
}

void SearchScheduler::choose_warm_search(const Tracker& tracker) {
  // A suspend has lost the code phases that these searches need.
  if (!tracker.reference() || tracker.slept_s() > 0) return;
  const bool has_tuner = tracker.assistance().tuner_limit_hz > 0;
  if (epochs_to_prove_ > 0 && --epochs_to_prove_ == 0 && (has_tuner || !tracker.proven()) &&
      !tracker.is_following())
    return carrier_search_.request();
  // Peers who still have fixes have not changed their velocity, so it is this device's clock that is lost.
  if (finder_.has_peers_place() && hold_ <= Hold::kMisled) return;
  if (hold_ == Hold::kPartial || (tracker.proven() && tracker.quiet_epochs() > 0)) {
    const unsigned one_in = lost_epochs_ <= kEagerEpochs ? 2 : kVelocityOneIn;
    searches_velocity_ = (phase_ + static_cast<unsigned>(lost_epochs_)) % one_in == 0;
    return;
  }
  const bool has_solution = is_resting() || (hold_ == Hold::kUnconfirmed && has_tuner && !tracker.proven());
  if ((has_solution && carrier_.wants_search()) || (is_resting() && std::exchange(may_be_sidelobe_, false)))
    carrier_search_.request();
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
  if (!sky.empty() && !searches_velocity_) carrier_search_.begin(tracker, reference, sky, to_s);
  if (searches_velocity_) {
    // The change came when the signal was lost, unless a tunnel hid it.
    const double lost_s = lost_epochs_ + 0.5;
    const bool later = lost_epochs_ > kEagerEpochs && random_() % 2 == 0;
    const double since_s = later ? std::uniform_real_distribution<>(0, lost_s)(random_) : lost_s;
    doppler_search_.emplace(reference, sky, since_s, to_s);
  }
}

void SearchScheduler::advance(const Tracker& tracker, hal::Correlator& correlator) {
  if (pilot_search_) pilot_search_->advance(correlator);
  if (doppler_search_) doppler_search_->advance(correlator);
  carrier_search_.advance(correlator);
  finder_.advance(tracker, correlator);
}

Bytes SearchScheduler::finish() {
  carrier_search_.finish();
  return finder_.finish();
}

std::optional<Reference> SearchScheduler::conclude(const Tracker& tracker, Epoch epoch,
                                                   const FusionInput& input, const Inbox& inbox) {
  turns_.note_loss(input.self, inbox, std::exchange(shows_own_signal_, false) || finder_.has_new_find());
  finder_.hear_calls(inbox, turns_);
  hold_ = std::exchange(is_unconfirmed_, false) ? Hold::kUnconfirmed : Hold::kLost;
  lost_epochs_ = std::min(lost_epochs_ + 1, 1000);
  finder_.hear_peers(tracker, epoch, lost_epochs_, input, inbox);
  if (auto moved = doppler_search_ ? doppler_search_->moved_reference() : std::nullopt) return moved;
  if (const auto hz = carrier_search_.found_hz(tracker.clock(epoch));
      hz && tracker.reference() &&
      (tracker.is_following() || carrier_search_.corrects(*tracker.reference()))) {
    Reference retuned = *tracker.reference();
    retuned.carrier_offset_hz = *hz;
    return retuned;
  }
  const std::optional<Find> find = finder_.find(tracker);
  if (!find) return finder_.suggestion(tracker);
  // A new trial goes without pilots until a solution has steered it, so one that holds the signal is renewed
  // only before it would lapse.
  if (find->is_held && tracker.is_steered() && tracker.quiet_epochs() < kWaitEpochs) return std::nullopt;
  if (find->is_held && tracker.has_peers_clock()) return tracker.reference();
  if (finder_.may_be_sidelobe()) {
    may_be_sidelobe_ = find->sigmas > kSidelobeSigmas;
    if (epochs_to_prove_ == 0) epochs_to_prove_ = kUnprovenEpochs;
  }
  return find->reference;
}

void SearchScheduler::note_peers(const Tracker& tracker, Epoch epoch, const FusionInput& input,
                                 const Inbox& inbox) {
  // A solution of a few satellites may be at a false place, which peers can mend.
  if (hold_ == Hold::kMisled || hold_ == Hold::kPartial)
    finder_.hear_peers(tracker, epoch, lost_epochs_, input, inbox);
  using relative_nav::RangingState;
  const RangingState ranging = input.neighbourhood.ranging_state();
  const bool lacks_clocks = ranging == RangingState::kDistances || ranging == RangingState::kNone;
  Lead lead = Lead::kNone;
  if (tracker.reference() && !lacks_clocks && !inbox.all_grids().empty()) {
    if (is_resting() || hold_ == Hold::kUnconfirmed) {
      lead = Lead::kShown;
    } else if (tracker.is_following()) {
      const bool is_clear = std::ranges::any_of(inbox.all_grids(), has_clear_find, &NamedGrid::grid);
      lead = is_clear ? Lead::kShown : Lead::kOnTrial;
    }
  }
  carrier_search_.plan(tracker, carrier_, lead, input.monitor.is_pool_unchecked());
}

void SearchScheduler::note_unconfirmed(const Grid& own, std::span<const NamedGrid* const> grids) {
  carrier_.compare(&own, grids);
  is_unconfirmed_ = true;
  shows_own_signal_ = OwnLock::shows(own);
}

// A code that runs from its carrier can still give a solution or two.
bool SearchScheduler::follow_run(Tracker& tracker, const Reference& steered, const Find& find) {
  constexpr double kClearSigmas = 2.5;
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
  const std::optional<Find> find = finder_.find(tracker);
  if (find && follow_run(tracker, steered, *find)) return;
  // A faint pool's solution that gives no fix can be hundreds of metres off. A pull-in has summed all the own
  // satellites over seconds, and needs no geometry.
  const bool lacks_fix = tracker.lock_state() != LockState::kConfirmed;
  if (lacks_fix && find && find->is_on_trial &&
      (!find->is_held || has_false_velocity(solution, steered, *find))) {
    hold_ = Hold::kMisled;
    return tracker.try_found(find->reference);
  }
  const auto found_hz = carrier_search_.found_hz(steered);
  const double tracked_hz = carrier_.observe(
      own, steered, grids, !solution.own_signal_sigmas && grids.size() > 1 && tracker.seeks_common_rate());
  if (found_hz && carrier_search_.corrects(steered)) {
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
  const bool is_partial = 2 * used <= usual_satellites_ ||
                          (!tracker.proven() && 2 * used < gps_satellites_) ||
                          (tracker.proven() && (carrier_.has_dropped() || solution.is_off_carriers()));
  usual_satellites_ = std::max(used, usual_satellites_ - (usual_satellites_ > 0 ? 1 : 0));
  // Peers give a device the time along with their clock. If they do not, and its own signal has never shown,
  // it is looking in the wrong place or at the wrong carrier.
  unseen_epochs_ = tracker.knows_time() || carrier_.is_tuned() ? 0 : unseen_epochs_ + 1;
  const bool is_misled = unseen_epochs_ > kMostUnseenEpochs;
  const bool is_vague = !tracker.proven() && tracker.has_peers_clock() &&
                        (own == nullptr || prompt_sigmas(*own) < kSolvesAloneSigmas);
  hold_ = is_partial                                         ? Hold::kPartial
          : used < kLeastSatellites || is_misled || is_vague ? Hold::kMisled
                                                             : Hold::kWhole;
  lost_epochs_ = is_resting() ? 0 : std::min(lost_epochs_ + 1, 1000);
  unproven_epochs_ = tracker.proven() || used >= gps_satellites_ ? 0 : unproven_epochs_ + 1;
  const bool is_found_elsewhere = find && find->sigmas > (is_misled ? kSureSigmas : kStrongSigmas) &&
                                  distance_m(find->reference, steered) > kElsewhereM;
  const bool has_gone = carrier_.has_gone() && may_have_slipped(tracker);
  unchecked_epochs_ =
      has_gone || (tracker.is_clock_unchecked() && !carrier_.is_tuned()) ? unchecked_epochs_ + 1 : 0;
  const bool is_at_other_clock =
      has_gone ? find && find->sigmas > kStrongSigmas && is_slipped(find->reference, steered)
               : is_found_elsewhere;
  const bool may_be_false =
      need_ == Need::kOtherPlace || (unproven_epochs_ > 0 && !tracker.has_peers_clock());
  if (need_ == Need::kOtherClock && unchecked_epochs_ > 0 && is_at_other_clock) {
    tracker.leave_peers_clock(find->reference, has_gone);
  } else if (may_be_false && is_found_elsewhere && !tracker.proven()) {
    finder_.restart();
    tracker.try_found(find->reference);
  } else if (is_resting()) {
    finder_.rest(tracker, steered);
  } else if (const auto moved = doppler_search_ ? doppler_search_->moved_reference() : std::nullopt) {
    tracker.try_found(*moved);
  } else if (const auto& pilots = finder_.pilot_find(); pilots && !tracker.proven()) {
    tracker.try_found(*pilots);
  } else if (is_found_elsewhere) {
    tracker.try_found(find->reference);
  }
}

}  // namespace canopy::device
