#include "device/navigator.h"

#include "fusion/sky_position.h"

namespace canopy::device {
namespace {

// Of a sound barometer, at most.
constexpr double kBarometerBiasM = 40;

}  // namespace

Navigator::Navigator(const Settings& settings, relative_nav::Neighbourhood& neighbourhood)
    : settings_(settings),
      neighbourhood_(neighbourhood),
      steering_(settings.entropy, settings.search_effort),
      monitor_(settings.id) {}

void Navigator::add_readings(const hal::Readings& readings) {
  if (readings.navigation) steering_.set_navigation(*readings.navigation);
  if (readings.neighbours && !settings_.solo) {
    neighbours_ = readings.neighbours->size();
    monitor_.list(*readings.neighbours);
  }
  if (!readings.barometer.empty()) height_m_ = readings.barometer.back().height_m;
  if (readings.assistance) {
    monitor_.assist(*readings.assistance);
    hal::Assistance assistance = *readings.assistance;
    // The barometer is usually the better guess, but may be wrong by any amount.
    if (height_m_ &&
        std::abs(*height_m_ - assistance.position.height_m) <= assistance.position_limit_m + kBarometerBiasM)
      assistance.position.height_m = *height_m_;
    steering_.assist(assistance);
    assisted_ = true;
  }
}

void Navigator::begin(Epoch epoch, double to_s, const hal::Capabilities& capabilities) {
  capabilities_ = capabilities;
  epoch_ = epoch;
  to_s_ = to_s;
  window_.reset();
  own_.reset();
  steering_.begin({epoch, to_s, neighbours_, capabilities.systems}, neighbourhood_.own_motion().velocity_m_s);
  gap_ = steering_.is_searching() ? Gap{} : duty_cycle_.gap(to_s);
  if (const auto& reference = tracker().reference(); reference && to_s > 0)
    window_.emplace(*reference, steering_.sky(*reference), to_s, gap_);
}

// Only a device that has fixes knows where its next window lies.
hal::SleepPlan Navigator::sleep_plan() const {
  if (!window_ || !duty_cycle_.had_fix() || steering_.is_searching()) return {};
  const Reference& reference = window_->reference();
  return {{samples_in(gap_, reference), samples_in({to_s_, 1}, reference),
           samples_in(gap_, reference.for_epoch(epoch_ + 1))}};
}

void Navigator::advance(hal::Correlator& correlator) {
  if (window_) window_->advance(correlator);
  steering_.advance(correlator);
}

Navigator::Slices Navigator::slice() {
  Slices slices{std::nullopt, steering_.finish_searches()};
  if (!window_) return slices;
  window_->blank_bursts();
  Grid grid = slice_tracks(window_->reference(), window_->tracks());
  if (grid.slices.empty()) return slices;
  levels_.apply(grid);
  if (settings_.coherent) pilots_.integrate(window_->tracks(), grid);
  steering_.annotate(window_->tracks(), grid);
  if (grid.slices.empty()) return slices;
  grid.band = capabilities_.band;
  grid.has_gap = gap_.to_s > gap_.from_s;
  grid.needs_signal = duty_cycle_.needs_signal();
  slices.grid = {epoch_,           'a', satellites_in(grid), 0, saturate<std::uint16_t>(to_s_ * 1e3),
                 encode_grid(grid)};
  // The device sums its own grid as peers will decode it, so that a replay from the logs gives the same fix.
  own_ = open_grid(settings_.id, {epoch_, slices.grid->part, slices.grid->payload});
  if (own_) own_->grid.reference = grid.reference;  // with what the wire leaves out
  if (!own_) slices.grid.reset();
  return slices;
}

FusionInput Navigator::input() const {
  return {neighbourhood_, instant_, grids_, settings_.id, tracker().carried_m_s(), settings_.audit, monitor_};
}

// Provisional grids stand in only while the time is unknown and most devices have nothing better.
void Navigator::choose_grids(const Inbox& inbox, bool own_is_durable) {
  grids_ = inbox.grids_of(epoch_);
  std::vector<const NamedGrid*> all = inbox.grids_of(epoch_, true);
  provisional_ = !tracker().knows_time() && 2 * (grids_.size() + (own_is_durable ? 1 : 0)) <= all.size();
  if (provisional_) grids_ = std::move(all);
  if (own_ && (own_is_durable || provisional_)) grids_.push_back(&*own_);
}

// Why a fix may not go out, if any.
hal::Reason Navigator::objection(const Fusion& fusion) {
  if (steering_.sky(tracker().clock(epoch_)).size() < kLeastSatellites) return hal::Reason::kNoEphemeris;
  if (!fusion.fix) return fusion.reason;
  if (!tracker().proven() && !fusion.proves_lock) return hal::Reason::kSatellitesDisagree;
  // The neighbourhood was solved for the middle of the window as the device had it before this epoch's
  // evidence.
  const bool moved = std::abs(tracker().clock(epoch_).since_middle_s(instant_)) > Tracker::kMostFixDoubtS;
  if (!tracker().knows_time() || moved || provisional_) return hal::Reason::kFindingTime;
  if (!std::isfinite(fusion.fix->confidence + fusion.fix->sigma_enu_m.sum()))
    return hal::Reason::kBoundTooWide;
  return hal::Reason::kNone;
}

void Navigator::update_monitor(const Reference& clock, const Inbox& inbox, const link::Sample& sample) {
  std::optional<Monitor::Own> own;
  if (own_) {
    const Reference& looked = own_->grid.reference;
    const bool knows_time = tracker().knows_time();
    const double limit_s = knows_time
                               ? tracker().time_range().limit_s() + std::abs(looked.since_middle_s(instant_))
                               : tracker().assistance().time_limit_s;
    own.emplace(Monitor::Own{*own_, window_->tracks(), steering_.sky(looked), limit_s, knows_time});
  }
  monitor_.update(
      {clock, steering_.sky(clock), inbox.all_grids(), own, neighbourhood_, tracker().carried_m_s(), sample});
}

Navigator::Answer Navigator::answer(const Inbox& inbox, bool own_is_durable, const link::Sample& sample) {
  const Reference clock = tracker().clock(epoch_);
  instant_ = clock.middle;
  choose_grids(inbox, own_is_durable);
  const Sky& seen = steering_.sky(clock);
  neighbourhood_.solve(
      instant_, clock.local_at(1),
      tracker().reference() ? sky_positions(grids_, clock, seen) : std::vector<relative_nav::SkyPosition>{});
  update_monitor(clock, inbox, sample);
  fusion_ = steering_.fuse(input(), inbox);
  grids_gated_ += fusion_.gated;
  Answer answer{{settings_.id, epoch_, hal::Status::kNoFix, "", {}}, {}};
  const hal::Reason reason = objection(fusion_);
  duty_cycle_.observe(fusion_, reason == hal::Reason::kNone, grids_);
  if (reason != hal::Reason::kNone) {
    const bool log_failed = own_ && !own_is_durable && grids_.empty();
    answer.output = hal::no_fix(settings_.id, epoch_, log_failed ? hal::Reason::kLogFailing : reason);
    return answer;
  }
  answer.output.status = hal::Status::kFix;
  answer.output.fix = *fusion_.fix;
  const Solution& solution = *fusion_.solution;
  neighbourhood_.observe_height(
      fusion_.fix->position.height_m - solution.position_m.z() + solution.signal_up_m,
      solution.signal_up_sigma_m, solution.lasting_up_sigma_m);
  answer.alignment = std::move(fusion_.alignment);
  monitor_.note(*fusion_.fix);
  return answer;
}

void Navigator::close(const Inbox& inbox) {
  if (tracker().knows_time()) monitor_.learn(fusion_.findings);
  const OwnCorrelations own{window_ ? &*window_ : nullptr, own_ ? &*own_ : nullptr};
  if (steering_.close(input(), inbox, std::move(fusion_), own) && own_) levels_.learn(own_->grid);
  grids_.clear();
}

}  // namespace canopy::device
