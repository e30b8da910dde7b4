#include "device/navigator.h"

#include "fusion/sky_position.h"

namespace canopy::device {
namespace {

// Peers' slices still cover this device's axis when their references differ by less.
constexpr double kFollowBeyondM = 100;
constexpr double kRetuneBeyondHz = 25;

bool same_view(const Reference& a, const Reference& b) { return a.epoch == b.epoch && a.ecef == b.ecef; }

}  // namespace

Navigator::Navigator(const Settings& settings, relative_nav::Neighbourhood& neighbourhood)
    : settings_(settings),
      neighbourhood_(neighbourhood),
      searches_(settings.entropy),
      monitor_(settings.id) {}

void Navigator::add_readings(const hal::Readings& readings) {
  if (readings.navigation) navigation_ = gnss::vetted(*readings.navigation);
  if (readings.neighbours && !settings_.solo) {
    neighbours_ = readings.neighbours->size();
    monitor_.list(*readings.neighbours);
  }
  if (!readings.barometer.empty()) height_m_ = readings.barometer.back().height_m;
  if (readings.assistance) {
    hal::Assistance assistance = *readings.assistance;
    assistance.position.height_m = height_m_.value_or(assistance.position.height_m);
    tracker_.assist(assistance);
    assisted_ = true;
  }
}

const Sky& Navigator::sky(const Reference& reference) {
  if (!sky_ || !same_view(sky_->first, reference))
    sky_ = {reference, sky_at(navigation_, reference, capabilities_.systems)};
  return sky_->second;
}

void Navigator::begin(Epoch epoch, double to_s, const hal::Capabilities& capabilities) {
  capabilities_ = capabilities;
  epoch_ = epoch;
  to_s_ = to_s;
  window_.reset();
  own_.reset();
  tracker_.roll(epoch, neighbourhood_.own_motion().velocity_m_s);
  if (const auto& reference = tracker_.reference(); reference && to_s > 0)
    window_.emplace(*reference, sky(*reference), to_s);
  searches_.begin(epoch, tracker_, navigation_, neighbours_, aided_, to_s);
  if (window_) searches_.begin_at_reference(tracker_, sky(window_->reference()), to_s);
}

void Navigator::advance(hal::Correlator& correlator) {
  if (window_) window_->advance(correlator);
  searches_.advance(correlator);
}

Navigator::Slices Navigator::slice() {
  Slices slices{std::nullopt, searches_.finish()};
  if (!window_) return slices;
  window_->blank_bursts();
  Grid grid = slice_tracks(window_->reference(), window_->tracks());
  if (grid.slices.empty()) return slices;
  levels_.apply(grid);
  if (settings_.coherent) pilots_.integrate(window_->tracks(), grid);
  grid.lock_state = tracker_.lock_state();
  grid.time = tracker_.observe_time(window_->tracks(), grid, searches_.time_evidence());
  std::erase_if(grid.slices, [&](const Slice& slice) { return !tracker_.time().shows(slice.id.system); });
  if (grid.slices.empty()) return slices;
  grid.band = capabilities_.band;
  slices.grid = {epoch_,           'a', satellites_in(grid), 0, saturate<std::uint16_t>(to_s_ * 1e3),
                 encode_grid(grid)};
  // The device sums its own grid as peers will decode it, so that a replay from the logs gives the same fix.
  own_ = open_grid(settings_.id, {epoch_, slices.grid->part, slices.grid->payload});
  if (own_) own_->grid.reference = grid.reference;  // with what the wire leaves out
  if (!own_) slices.grid.reset();
  return slices;
}

Pool Navigator::pool() const {
  return {neighbourhood_, instant_, grids_, settings_.id, tracker_.carried_m_s(), settings_.audit, monitor_};
}

Fusion Navigator::fuse_at_reference() {
  if (!tracker_.reference()) return no_fusion(hal::Reason::kSearching);
  tracker_.settle_time(time_votes(pool(), voters_, tracker_.clock(epoch_)));
  const Reference reference = tracker_.clock(epoch_);
  if (std::abs(reference.since_middle_s(instant_)) > Tracker::kCoarseTimeS)
    return no_fusion(hal::Reason::kFindingTime);
  return fuse(pool(), reference, sky(reference), tracker_.time_range().limit_s());
}

Fusion Navigator::fuse_with_aid(const Inbox& inbox) {
  const std::optional<PeerAid> aid = find_aid(pool(), inbox.all_grids(), epoch_, tracker_.distrusted());
  aided_ = aid && aid->lock_state == LockState::kConfirmed;
  const bool differs =
      aid && (!tracker_.reference() || distance_m(tracker_.clock(epoch_), aid->reference) > kFollowBeyondM);
  if (!differs || !(aided_ || tracker_.lock_state() == LockState::kFollowing)) return fuse_at_reference();

  const bool has_own_view = tracker_.lock_state() != LockState::kFollowing;
  Fusion own_view = has_own_view ? fuse_at_reference() : Fusion{};
  if (own_view.fix && (own_view.findings.by_peers || monitor_.trusts_own_signal())) return own_view;
  const Tracker before = tracker_;
  tracker_.follow(*aid);
  Fusion followed = fuse_at_reference();
  if (!has_own_view || (followed.fix && (followed.findings.by_peers || !own_view.fix))) return followed;
  tracker_ = before;
  return own_view;
}

// Why a fix may not go out, if any.
hal::Reason Navigator::doubt(const Fusion& fusion) const {
  if (sky_ && sky_->second.size() < kLeastSatellites) return hal::Reason::kNoEphemeris;
  if (!fusion.fix) return fusion.reason;
  if (!tracker_.proven() && !fusion.proves_lock) return hal::Reason::kSatellitesDisagree;
  // The neighbourhood was solved for the middle of the window as the device had it before this epoch's
  // evidence.
  const bool moved = std::abs(tracker_.clock(epoch_).since_middle_s(instant_)) > Tracker::kMostFixDoubtS;
  if (!tracker_.knows_time() || moved || provisional_) return hal::Reason::kFindingTime;
  if (!std::isfinite(fusion.fix->confidence + fusion.fix->sigma_enu_m.sum()))
    return hal::Reason::kBoundTooWide;
  return hal::Reason::kNone;
}

Navigator::Answer Navigator::answer(const Inbox& inbox, bool own_is_durable, bool list_is_late) {
  const Reference clock = tracker_.clock(epoch_);
  instant_ = clock.middle;
  grids_ = inbox.grids_of(epoch_);
  voters_ = inbox.grids_of(epoch_, true);
  provisional_ = !tracker_.knows_time() && 2 * (grids_.size() + (own_is_durable ? 1 : 0)) <= voters_.size();
  if (provisional_) grids_ = voters_;
  if (own_ && (own_is_durable || provisional_)) grids_.push_back(&*own_);
  const Sky& seen = sky(clock);
  neighbourhood_.solve(
      instant_, clock.local_at(1),
      tracker_.reference() ? sky_positions(grids_, clock, seen) : std::vector<relative_nav::SkyPosition>{});
  monitor_.begin(epoch_, inbox.all_grids(), {tracker_.assistance().link_kbit_s, list_is_late},
                 neighbourhood_.own_motion().velocity_m_s + tracker_.carried_m_s());
  monitor_.watch(grids_, neighbourhood_, clock, sky(clock));
  if (own_ && tracker_.knows_time()) {
    const Reference& looked = own_->grid.reference;
    monitor_.observe(*own_, window_->tracks(), sky(looked),
                     tracker_.time_range().limit_s() + std::abs(looked.since_middle_s(instant_)));
  }
  fusion_ = fuse_with_aid(inbox);
  grids_gated_ += fusion_.gated;
  Answer answer{{settings_.id, epoch_, hal::Status::kNoFix, "", {}}, {}};
  if (const hal::Reason reason = doubt(fusion_); reason != hal::Reason::kNone) {
    const bool log_failed = own_ && !own_is_durable && grids_.empty();
    answer.output = hal::no_fix(settings_.id, epoch_, log_failed ? hal::Reason::kLogFailing : reason);
    return answer;
  }
  answer.output.status = hal::Status::kFix;
  answer.output.fix = *fusion_.fix;
  const Solution& solution = *fusion_.solution;
  neighbourhood_.observe_height(
      fusion_.fix->position.height_m - solution.position_m.z() + solution.signal_up_m,
      solution.signal_up_sigma_m);
  answer.alignment = std::move(fusion_.alignment);
  monitor_.note(*fusion_.fix);
  return answer;
}

void Navigator::close(const Inbox& inbox) {
  if (tracker_.knows_time()) monitor_.learn(fusion_.findings);
  // To look where the peers say would blind the only witness against them.
  if (fusion_.is_disputed && own_) {
    tracker_.follow({own_->grid.reference, LockState::kFollowing, tracker_.carried_m_s(), {}});
    grids_ = {&*own_};
    fusion_ = fuse_at_reference();
  }
  // A grid that is not durable may still show where to look.
  if (!fusion_.supported && own_ && tracker_.reference() &&
      std::ranges::find(grids_, &*own_) == grids_.end()) {
    grids_.push_back(&*own_);
    fusion_ = fuse_at_reference();
  }
  const bool own_is_centred = window_ && tracker_.reference() &&
                              distance_m(window_->reference(), tracker_.clock(epoch_)) <= kFollowBeyondM;
  // A signal that only possible liars show must not end the search for the true one.
  if (fusion_.solution && fusion_.supported) {
    if (own_ && own_is_centred) levels_.learn(own_->grid);
    const bool confirmed = fusion_.fix && (tracker_.proven() || fusion_.proves_lock);
    tracker_.steer(*fusion_.solution, sky(tracker_.clock(epoch_)), confirmed);
    searches_.follow_up(tracker_, *fusion_.solution, own_ && own_is_centred ? &own_->grid : nullptr, grids_);
  } else {
    if (const auto offset_hz = own_is_centred ? common_offset_hz(window_->tracks()) : std::nullopt;
        offset_hz && std::abs(*offset_hz) > kRetuneBeyondHz) {
      tracker_.retune(window_->reference().clock_rate - *offset_hz / gnss::kCarrierHz);
    }
    tracker_.coast();
    if (const auto found = searches_.conclude(tracker_, epoch_, pool(), inbox)) tracker_.try_found(*found);
  }
  grids_.clear();
}

}  // namespace canopy::device
