#include "steering/steering.h"

namespace canopy::device {
namespace {

// Peers' slices still cover this device's axis when their references differ by less.
constexpr double kFollowBeyondM = 100;
// Half way to the first null of a 20 ms sum.
constexpr double kRetuneBeyondHz = 25;

// The clock rate that a strong signal's own carrier shows, if the window was far off it.
std::optional<double> rate_if_off_frequency(const Window& window) {
  // A pilot at a wrong time has lines at other frequencies.
  const std::span<const BlockSeries> gps = gps_tracks(window.tracks());
  const double offset_hz = common_offset_hz(gps.empty() ? window.tracks() : gps).value_or(0);
  if (std::abs(offset_hz) <= kRetuneBeyondHz) return std::nullopt;
  return window.reference().clock_rate - offset_hz / gnss::kCarrierHz;
}

// Whether the own slices show the peers' solution so clearly that the own search would only find it again.
// With timestamps, every follower in a cold crowd would otherwise wait for the others to confirm the
// solution.
bool is_shown_by_own_signal(const Fusion& fusion, const Tracker& tracker) {
  constexpr double kClearSigmas = 8;
  if (fusion.reason != hal::Reason::kUnconfirmed || !fusion.solution) return false;
  const std::optional<double>& sigmas = fusion.solution->own_signal_sigmas;
  return sigmas ? *sigmas > kClearSigmas
                : !tracker.proven() && tracker.own_lock().carrier() == OwnLock::Carrier::kClear;
}

// Whether most of the own satellites show clearly. A few can stay in view through a change of velocity.
// Nothing if the epoch has no own slices, as when the time has moved and its window was opened too late.
std::optional<bool> shows_own_signal(const FusionInput& input) {
  constexpr double kClearSigmas = 4;
  const auto is_clear = [](const Slice& slice) {
    return slice.taps[hal::kPromptTap] > kClearSigmas * slice.noise_sigma();
  };
  for (const NamedGrid* named : input.grids) {
    const std::vector<Slice>& slices = named->grid.slices;
    if (named->id.device == input.self && !slices.empty())
      return 2 * std::ranges::count_if(slices, is_clear) > std::ssize(slices);
  }
  return std::nullopt;
}

bool have_most_lost_signal(const Inbox& inbox) {
  const std::vector<const NamedGrid*> grids = inbox.all_grids();
  return 4 * std::ranges::count_if(grids, Monitor::is_witness, &NamedGrid::grid) < std::ssize(grids);
}

// After a step of the oscillator that the assistance has shown, ranging and the peers' references still give
// the old rate for an epoch or two. A device that took it would never get the step again.
bool would_undo_step(const PeerAid& aid, const Tracker& tracker, Epoch epoch) {
  // The carrier's offset takes up a smaller error, and the solutions follow the code's run.
  constexpr double kFollowedHz = 400;
  const hal::Assistance& assistance = tracker.assistance();
  const auto excess_hz = [&](const Reference& reference) {
    const double beyond_ppm =
        std::abs(reference.clock_rate * 1e6 - assistance.frequency_ppm) - assistance.frequency_limit_ppm;
    return beyond_ppm * 1e-6 * gnss::kCarrierHz - assistance.tuner_limit_hz;
  };
  return tracker.proven() && excess_hz(tracker.clock(epoch)) < kRetuneBeyondHz &&
         excess_hz(aid.reference) > kFollowedHz;
}

Aid expected_aid(const FusionInput& input, const Inbox& inbox) {
  const bool hears_fixes = std::ranges::any_of(inbox.all_grids(), [](const NamedGrid* named) {
    return named->grid.lock_state == LockState::kConfirmed;
  });
  const bool may_get_clocks = input.neighbourhood.ranging_state() != relative_nav::RangingState::kDistances;
  return hears_fixes && may_get_clocks ? Aid::kExpected : Aid::kNone;
}

}  // namespace

const Sky& Steering::sky(const Reference& reference) const {
  if (!sky_ || sky_->first.epoch != reference.epoch || sky_->first.ecef != reference.ecef)
    sky_ = {reference, sky_at(navigation_, reference, context_.systems)};
  sky_->second.sought = sought_;
  return sky_->second;
}

void Steering::begin(const SearchContext& context, const Vec2& walking_m_s) {
  if (records_.begin(context.epoch)) {
    navigation_ = records_.navigation();
    sky_.reset();
  }
  context_ = context;
  sought_ = context.systems;
  context_.systems = context.systems & gnss::navigated_systems(navigation_, {context.epoch, 0});
  tracker_.roll(context.epoch, walking_m_s);
  if (tracker_.is_borrowing()) return;
  searches_.begin(context_, tracker_, navigation_, aid_);
  has_finished_ = false;
  keeps_pilots_.reset();
  if (count_ && (count_->reference().epoch + 1 != context.epoch || !tracker_.time().needs_count()))
    count_.reset();
  if (const auto& reference = tracker_.reference(); reference && context.to_s > 0) {
    if (BitSync::starts_subframe(context.epoch) && tracker_.time().needs_count())
      count_ = count_window(*reference, sky(*reference));
    tracker_.assume_fitted_to(sky(*reference));
    searches_.begin_at_reference(tracker_, sky(*reference), context.to_s);
  }
}

void Steering::advance(hal::Correlator& correlator) {
  if (!has_finished_) searches_.advance(tracker_, correlator);
  if (count_) count_->advance(correlator);
}

bool Steering::take_early_find(const Vec2& walking_m_s) {
  const std::optional<Reference> found = searches_.take_early_find();
  if (!found ||
      std::abs(found->since_middle_s(tracker_.clock(context_.epoch).middle)) > Tracker::kSameWindowS)
    return false;
  tracker_.try_at_once(*found, walking_m_s);
  const Sky& seen = sky(tracker_.clock(context_.epoch));
  tracker_.assume_fitted_to(seen);
  searches_.begin_at_reference(tracker_, seen, context_.to_s);
  return true;
}

Bytes Steering::finish_searches() {
  has_finished_ = true;
  return searches_.finish();
}

void Steering::annotate(std::span<const BlockSeries> tracks, Grid& grid, bool is_last) {
  // Peers take no place from a grid that only follows, so one that shows the signal says so at once.
  grid.lock_state =
      std::max(tracker_.lock_state(), OwnLock::shows(grid) ? LockState::kFound : LockState::kFollowing);
  const Window* const count = count_ && count_->reference().epoch < context_.epoch ? &*count_ : nullptr;
  grid.time = is_last ? tracker_.observe_time(tracks, grid, searches_.time_evidence(), count)
                      : TimeSolver(tracker_.time()).observe(tracks, grid, {});
  // A find can be 100 m off, where pilots show only their side peaks. GPS first pulls it in.
  if (!keeps_pilots_) {
    keeps_pilots_ = !context_.systems.contains(gnss::System::kGps) ||
                    (tracker_.is_steered() && tracker_.time().shows_pilots(grid.time));
  }
  if (!*keeps_pilots_)
    std::erase_if(grid.slices, [](const Slice& slice) { return gnss::signal_of(slice.id).has_pilot(); });
  records_.state_basis(grid);
}

// Each tracker reads the peers' votes against its own clock.
void Steering::settle_time(Tracker& tracker, FusionInput input, const Inbox& inbox) const {
  if (!tracker.reference()) return;
  input.carried_m_s = tracker.carried_m_s();
  const std::vector<PeerTime> votes =
      time_votes(input, inbox.grids_of(context_.epoch, true), tracker.clock(context_.epoch),
                 tracker.fresh_ranging_from(input.instant));
  tracker.settle_time({votes, context_.neighbours});
}

Fusion Steering::fuse_at(const Tracker& tracker, FusionInput input) const {
  if (tracker.is_borrowing() && !tracker.reference())
    return no_fusion(tracker.knows_time() ? hal::Reason::kNoGrid : hal::Reason::kFindingTime);
  if (!tracker.reference()) return no_fusion(hal::Reason::kSearching);
  input.carried_m_s = tracker.carried_m_s();
  const Reference reference = tracker.clock(context_.epoch);
  // Timestamps that have just been refuted still align this epoch's grids.
  if (std::abs(reference.since_middle_s(input.instant)) > Tracker::kCoarseTimeS ||
      tracker.time().refutes_stamps())
    return no_fusion(hal::Reason::kFindingTime);
  return device::fuse(input, reference, sky(reference), tracker.time_limit_s());
}

void Steering::prepare(const FusionInput& input, const Inbox& inbox) {
  if (tracker_.is_borrowing()) return prepare_as_guest(input);
  const std::optional<bool> shows = shows_own_signal(input);
  has_own_signal_ = shows.value_or(showed_own_signal_);
  showed_own_signal_ = shows.value_or(false);
  std::optional<PeerAid> aid =
      tracker_.refutes_timestamps()
          ? std::nullopt
          : find_aid(input, inbox.all_grids(), context_.epoch, tracker_.distrusted());
  if (aid && tracker_.time().ignores_peer(
                 aid->reference.since_middle_s(tracker_.clock(aid->reference.epoch).middle)))
    aid.reset();
  if (aid && would_undo_step(*aid, tracker_, context_.epoch)) aid.reset();
  if (aid && (searches_.rules_out(aid->carried_m_s) || own_ride_against(input, aid->carried_m_s)))
    aid.reset();
  aid_ = aid && aid->lock_state == LockState::kConfirmed ? Aid::kGiven : expected_aid(input, inbox);
  const bool differs = aid && (!tracker_.reference() ||
                               distance_m(tracker_.clock(context_.epoch), aid->reference) > kFollowBeyondM);
  // An epoch without a fix does not end the claim of a reference that still holds the own signal.
  const bool has_own_view =
      tracker_.lock_state() != LockState::kFollowing || (tracker_.proven() && has_own_signal_);
  if (differs && !has_own_view) tracker_.follow(*aid);
  settle_time(tracker_, input, inbox);

  follower_.reset();
  if (!differs || !has_own_view || aid_ != Aid::kGiven) return;
  aids_other_window_ = std::abs(aid->reference.since_middle_s(tracker_.clock(aid->reference.epoch).middle)) >
                       Tracker::kSameWindowS;
  Tracker& follower = follower_.emplace(tracker_);
  follower.follow(*aid);
  settle_time(follower, input, inbox);
}

// Whether the device should leave its own reference, which gave `own`, for the peers', which gave `followed`.
bool Steering::prefers_peers(const Tracker& follower, const Fusion& own, const Fusion& followed) const {
  const Reference own_clock = tracker_.clock(context_.epoch);
  // Grids of another window cannot be fused to compare the two. A weak lock that has no time then yields.
  const bool yields = aids_other_window_ && !own.fix && !tracker_.knows_time();
  // Peers that cannot give the time are no reason to leave a reference that holds the own signal. After a
  // loss of samples their clocks may be stale, and the device does better alone.
  if (!follower.knows_time() && has_own_signal_ && (tracker_.proven() || !yields)) return false;
  if (yields) return true;
  // Ranging may leave open on which side of distant peers the device is. Its own signal then says that best.
  const auto& by_peers = followed.findings.by_peers;
  const bool peers_allow_own = own.proves_lock && by_peers &&
                               (by_peers->ecef - own_clock.ecef).norm() < by_peers->lasting_m &&
                               by_peers->lasting_m > kFollowBeyondM;
  return followed.fix && !peers_allow_own && (by_peers || !own.fix);
}

Steering::View Steering::fuse(const FusionInput& input) const {
  Fusion own = fuse_at(tracker_, input);
  const bool is_sure = own.fix && (own.findings.by_peers || input.monitor.trusts_own_signal());
  if (follower_ && !is_sure) {
    if (Fusion followed = fuse_at(*follower_, input); prefers_peers(*follower_, own, followed))
      return {std::move(followed), &*follower_};
  }
  return {std::move(own), &tracker_};
}

void Steering::adopt(const View& view) {
  if (view.tracker != &tracker_) tracker_ = *view.tracker;
}

bool Steering::close(const FusionInput& input, const Inbox& inbox, Fusion fusion,
                     const OwnCorrelations& own) {
  if (tracker_.is_borrowing()) {
    close_as_guest(fusion);
    return false;
  }
  std::vector<const NamedGrid*> grids(input.grids.begin(), input.grids.end());
  const auto fuse_again = [&] {
    FusionInput changed = input;
    changed.grids = grids;
    settle_time(tracker_, changed, inbox);
    fusion = fuse_at(tracker_, changed);
  };
  // To look where the peers say would blind the only witness against them.
  if (fusion.is_disputed && own.grid != nullptr) {
    tracker_.follow({own.grid->grid.reference, LockState::kFollowing, tracker_.carried_m_s(), {}});
    grids = {own.grid};
    fuse_again();
  }
  // A grid that is not durable may still show where to look, and it alone shows a clock that peers cannot
  // give.
  const bool needs_own = !fusion.supported || (fusion.solution && fusion.solution->own_signal_sigmas);
  if (needs_own && own.grid != nullptr && tracker_.reference() &&
      std::ranges::find(grids, own.grid) == grids.end()) {
    grids.push_back(own.grid);
    fuse_again();
  }
  const Reference clock = tracker_.clock(context_.epoch);
  const bool centred = own.window != nullptr && tracker_.reference() &&
                       distance_m(own.window->reference(), clock) <= kFollowBeyondM;
  const std::optional<double> own_rate = centred ? rate_if_off_frequency(*own.window) : std::nullopt;
  // A solution reads the frequency only within 50 Hz, and a new find can be further off.
  if (own_rate && fusion.solution && !tracker_.proven() && tracker_.lock_state() == LockState::kFound) {
    fusion.solution->clock_rate = *own_rate - clock.clock_rate;
    fusion.solution->velocity_m_s.setZero();
  }
  if (tracker_.seeks_common_rate()) {
    std::vector<const NamedGrid*> all = inbox.grids_of(context_.epoch, true);
    if (own.grid != nullptr) all.push_back(own.grid);
    if (const std::optional<double> rate = find_common_rate(input, all)) tracker_.expect_common_rate(*rate);
  }
  // A signal that only possible liars show must not end the search for the true one.
  if (fusion.solution && (fusion.supported || is_shown_by_own_signal(fusion, tracker_)) &&
      tracker_.holds_own_clock(*fusion.solution)) {
    const Grid* centred_grid = centred && own.grid != nullptr ? &own.grid->grid : nullptr;
    tracker_.steer(*fusion.solution, sky(clock), fusion.fix && (tracker_.proven() || fusion.proves_lock),
                   fusion.fix && fusion.proves_lock);
    tracker_.check_timestamps(centred_grid, sky(clock));
    searches_.follow_up(tracker_, *fusion.solution, centred_grid, grids);
    searches_.note_signal(centred_grid, inbox);
    searches_.note_peers(tracker_, context_.epoch, input, inbox);
    tracker_.compare_with_assistance(searches_.is_resting());
    return centred_grid != nullptr;
  }
  if (centred && own.grid != nullptr && fusion.proves_lock) searches_.note_unconfirmed(own.grid->grid, grids);
  if (own_rate) tracker_.retune(*own_rate);
  // The time has just moved out from under this epoch's grids and searches, which then say nothing.
  if (own.window != nullptr && tracker_.reference() && !tracker_.is_following() &&
      std::abs(clock.since_middle_s(own.window->reference().middle)) > Tracker::kSameWindowS)
    return false;
  // Peers that had fixes an epoch ago may have lost the signal together with this device.
  if (!fusion.solution && have_most_lost_signal(inbox)) aid_ = Aid::kNone;
  tracker_.coast();
  if (const auto found = searches_.conclude(tracker_, context_.epoch, input, inbox)) {
    tracker_.try_found(*found);
  } else if (const auto hunch = searches_.take_hunch(tracker_)) {
    tracker_.try_hunch(*hunch);
  }
  searches_.note_peers(tracker_, context_.epoch, input, inbox);
  tracker_.compare_with_assistance(false);
  return false;
}

}  // namespace canopy::device
