#include "steering/tracker.h"

#include <Eigen/Cholesky>
#include <numeric>
#include <utility>

namespace canopy::device {
namespace {

// A finder's first grid reaches peers, and theirs come back an epoch later.
constexpr int kTrialEpochs = 4;
constexpr int kCoastEpochs = 20;
constexpr Epoch kDistrustEpochs = 20;

// A new reference whose code is further off than this, and than the oscillator can have drifted, shows a
// step.
constexpr double kSteadyClockM = 150;
constexpr double kDriftMS = 15;
constexpr double kDriftMS2 = 2e-9 * kLightSpeed;
// References that are nearer than this, but for their clocks' rates, look at the same signal.
constexpr double kSameSignalM = 300;
// A finder's first epochs leave its rate within the first of these. Ranging ties two rates within the second.
constexpr double kMostFindersErrorHz = 500;
constexpr double kSameRateHz = 10;

// Evidence of the time can be this much older than its epoch: peers' clocks are fitted to the exchanges of
// 5.5 s, and a test of weak pilots takes some epochs to turn.
constexpr double kEvidenceSpanS = 6;

// Of a host's clock against the count of the samples.
constexpr double kHostDriftSPerS = 2e-4;

// No sound assistance is this far off, and a clock that is nearer has the right orbits and bulletins.
constexpr double kFarS = 60;

// A noisy solution moves a proven reference only part of the way, so that one bad epoch cannot lose the peak.
constexpr double kWanderM2 = 40 * 40;

double seconds_ahead(const Reference& a, const Reference& b) {
  return static_cast<double>(a.epoch - b.epoch) - b.since_middle_s(a.middle);
}

Vec3 time_coupling_m_s(const Sky& sky, std::span<const std::size_t> used) {
  Mat3 normal = 1e-3 * Mat3::Identity();
  Vec3 right = Vec3::Zero();
  for (const std::size_t s : used) {
    const Vec3 gradient(sky[s].direction.x(), sky[s].direction.y(), 1);
    normal += gradient * gradient.transpose();
    right += gradient * sky[s].rate_m_s;
  }
  return normal.llt().solve(right);
}

CoarseTime coarse_time(const Solution& solution, bool proves_lock, bool needs_range) {
  CoarseTime coarse{solution.free_time_s, solution.free_time_sigma_s, proves_lock};
  if (needs_range) coarse.range = motion_range(solution.ranges, solution.factors, solution.wrong_satellites);
  if (!solution.own_signal_sigmas) return coarse;
  // The ranges are of the peers' grids, each on its own time, so they only show that the place is no false
  // one. The own slices give the time there.
  const double doubt_s = kMotionDoubtSigmas * coarse.sigma_s;
  if (coarse.range && coarse.range->limit_s() * 1e3 < kSubframeMs) {
    coarse.range = {coarse.error_s - doubt_s, coarse.error_s + doubt_s};
  }
  return coarse;
}

}  // namespace

Epoch Tracker::epoch_at(LocalNs local) const {
  const Reference& now = present_clock();
  return now.epoch + static_cast<Epoch>(std::floor(now.since_middle_s(local) + kMiddleS));
}

Reference Tracker::assisted(Epoch epoch) const {
  const Reference& assisted = assisted_.reference();
  return assisted.for_epoch(assisted.epoch + std::llround(assisted.since_middle_s(clock(epoch).middle)));
}

void Tracker::assist(const hal::Assistance& assistance) {
  if (const std::optional<Renewal> renewal = assisted_.renew(assistance); renewal && !is_borrowing())
    follow_oscillator(*renewal);
  brief_time_solver();
}

void Tracker::add_readings(const hal::Readings& readings, LocalNs now) {
  if (is_borrowing()) return;
  for (const hal::RangingResult& result : readings.ranging) stamp_offset_.add(result, now, sample_delay_s());
  time_.question_stamps(stamp_offset_.may_be_offset() && !refutes_timestamps());
  slept_s_ += readings.slept_s;
  held_slept_s_ += readings.slept_s;
  overdue_s_ = readings.overdue_s;
  // The clock may have made up for the lost samples already, and is then ahead by as much.
  for (const double step_s : {-readings.skipped_s, readings.slept_s}) {
    if (step_s == 0 || (!reference_ && !held_)) continue;
    time_.note_break(step_s, epoch_at(now));
    assisted_.note_break(now);
    stamp_offset_.forgive();
    stamp_offset_.note_move();
  }
  add_up_hidden_steps(readings, now);
}

// Every device allows for one step that its assistance hides. The host's clock shows when several add up to
// more, and the range must then cover them, or peers would take a stale time as confirmed.
void Tracker::add_up_hidden_steps(const hal::Readings& readings, LocalNs now) {
  if (readings.fell_behind_s * 1e9 > hal::kReadingErrorNs) time_.note_slip(epoch_at(now));
  hidden_loss_s_ += readings.fell_behind_s;
  fell_behind_s_[0] += readings.fell_behind_s;
  if (!readings.assistance) return;
  hidden_loss_s_ = std::max(hidden_loss_s_, 0.0);
  if (hidden_loss_s_ > assisted_.hidden_step_s())
    time_.note_hidden_loss(std::exchange(hidden_loss_s_, 0), epoch_at(now));
}

void Tracker::follow_oscillator(const Renewal& renewal) {
  // The solver is told of a step that the assistance shows, and a host's clock that runs fast loses nothing.
  hidden_loss_s_ -= std::max(renewal.step_s.value_or(0), 0.0) + kHostDriftSPerS * std::abs(renewal.elapsed_s);
  // The host may report a loss just after the assistance that shows it, so two renewals count.
  const double fell_behind_s = fell_behind_s_[0] + fell_behind_s_[1];
  fell_behind_s_ = {0, fell_behind_s_[0]};
  if (renewal.step_s) stamp_offset_.note_move();
  if (!reference_ && !held_) {
    if (renewal.jump_s != 0) time_.shift(renewal.jump_s);
    return;
  }
  // After a step back the oscillator reads an epoch that is past, and signal from before the step would seem
  // to have come after it.
  const std::int64_t followed_ms =
      renewal.step_s ? time_.note_step(*renewal.step_s, epoch_at(renewal.after_step), fell_behind_s) : 0;
  const bool blind = quiet_epochs_ > 0 || renewal.elapsed_s > 2;
  for (std::optional<Reference>* each : {&reference_, &held_}) {
    if (!*each) continue;
    Reference& clock = **each;
    clock.advance_clock(static_cast<double>(followed_ms) * 1e-3);
    if (blind || renewal.has_rate_stepped || !reference_)
      clock.clock_rate +=
          renewal.rate_change - clock.clock_ramp * std::clamp(renewal.elapsed_s, 0.0, kMostRampedS);
    if (blind) clock.clock_ramp = assisted_.reference().clock_ramp;
  }
}

TimeRange Tracker::assisted_range() const {
  const double ahead_s = device::seconds_ahead(assistance(), present_clock());
  return {ahead_s - assistance().time_limit_s, ahead_s + assistance().time_limit_s};
}

void Tracker::brief_time_solver() { time_.assist(assisted_range(), assisted_.hidden_step_s()); }

TimeRange Tracker::time_range() const {
  return knows_time() ? time_.range().value_or(TimeRange{}) : TimeRange{-kCoarseTimeS, kCoarseTimeS};
}

double Tracker::time_limit_s() const {
  return knows_time() ? std::min(time_.limit_s() + unseen_loss_s(), kCoarseTimeS) : kCoarseTimeS;
}

// A fault of the assistance can hide such a step, and without pilots only the next subframe would show it.
bool Tracker::may_have_stepped(const Solution& solution) const {
  if (!has_been_blind_) return false;
  const double error_s = std::abs(solution.free_time_s);
  if (!(error_s < 0.5 && error_s + kMotionDoubtSigmas * solution.free_time_sigma_s < 1)) return true;
  // A reflection can pass for the motion of a second.
  const std::optional<TimeRange> range =
      motion_range(solution.ranges, solution.factors, solution.wrong_satellites);
  return !range || range->limit_s() >= 1;
}

std::optional<TimeRange> Tracker::sample_range() const {
  if (is_borrowing()) return knows_time() ? std::optional(TimeRange{0, lag_s()}) : std::nullopt;
  const auto placement = stamp_offset_.place(time_, assisted_for_stamps());
  return placement ? std::optional(placement->range) : std::nullopt;
}

LocalNs Tracker::time_shown_at() const {
  if (is_borrowing()) return time_shown_at_;
  const auto placement = stamp_offset_.place(time_, assisted_for_stamps());
  if (placement && placement->own_from)
    return std::min(time_shown_at_, clock(*placement->own_from).local_at(-kEvidenceSpanS));
  return placement ? std::min(time_shown_at_, placement->asked_at.value_or(time_shown_at_)) : time_shown_at_;
}

// Changes the clock, and keeps what is known of the time relative to it.
void Tracker::set_reference(const std::optional<Reference>& reference) {
  const Reference before = present_clock();
  reference_ = reference;
  time_.shift(seconds_ahead(present_clock(), before));
  brief_time_solver();
  clock_model_.restart();
  own_lock_.restart();
  timestamps_.restart();
  stamp_offset_.note_move(reference ? std::optional(seconds_ahead(present_clock(), before)) : std::nullopt);
  time_coupling_m_s_.setZero();
  proven_ = is_hunch_ = false;
  quiet_epochs_ = 0;
  slept_s_ = !reference && held_ ? held_slept_s_ : 0;
}

// A recording goes on where it stopped, and its assistance then stays with the clock.
void Tracker::catch_up(bool lacks_orbits) {
  const TimeRange assisted = assisted_range();
  if (is_borrowing() || knows_time() || assisted.holds(0, kFarS)) return;
  if (slept_s_ > kFarS) {
    // Some of the sleep stays uncounted, since the code phases are still lost.
    const double whole_s = std::ceil(slept_s_) - 1;
    if (reference_) reference_->epoch += static_cast<Epoch>(whole_s);
    if (held_) held_->epoch += static_cast<Epoch>(whole_s);
    slept_s_ -= whole_s;
    held_slept_s_ -= whole_s;
    time_.shift(whole_s);
    stamp_offset_.note_move();
    brief_time_solver();
  } else if (const auto& range = time_.range(); lacks_orbits && range && range->least_s <= assisted.most_s &&
                                                assisted.least_s <= range->most_s) {
    start_again();
  }
}

void Tracker::replace(Reference reference) {
  const Reference& before = present_clock();
  const auto [ahead_ms, rest_m] = split_time(seconds_ahead(reference, before));
  const double unseen_s = held_ ? static_cast<double>(before.epoch - held_at_) : 0;
  const double drift_m = kDriftMS * std::max(unseen_s - 1, 0.0) + kDriftMS2 * square(unseen_s) / 2;
  // A search cannot tell whole milliseconds this near, so those of the old reference are kept.
  if (held_ && std::abs(static_cast<double>(ahead_ms)) * 1e-3 <= kSameWindowS)
    reference.advance_clock(static_cast<double>(-ahead_ms) * 1e-3);
  const Epoch epoch = before.epoch;
  // The oscillator has stepped, perhaps by whole milliseconds too.
  if (std::abs(rest_m) > kSteadyClockM + drift_m) time_.doubt(epoch);
  if (std::abs(rest_m) > kSteadyClockM && !time_.range()) time_.forget_evidence();
  set_reference(reference.for_epoch(epoch));
  sources_.clear();
}

void Tracker::try_found(const Reference& reference) {
  // A follower that has found only its tuner's offset goes on following, and its trial starts anew.
  if (is_following() && reference_ && distance_m(*reference_, reference) == 0) {
    reference_->carrier_offset_hz = reference.carrier_offset_hz;
    quiet_epochs_ = 0;
    return;
  }
  // Four satellites line up at many times, so a find does not overrule the time that a present signal has
  // given.
  if (knows_time() && quiet_epochs_ == 0 && own_lock_.was_lately_clear() &&
      std::abs(seconds_ahead(reference, present_clock())) > kTimeReachMs * 1e-3)
    return;
  replace(reference);
  time_.renew_search();
  lock_state_ = LockState::kFound;
  has_peers_clock_ = false;
  ride_.restart(reference.velocity_m_s - assisted_.reference().velocity_m_s);
}

void Tracker::try_hunch(const Reference& reference) {
  try_found(reference);
  is_hunch_ = true;
}

void Tracker::try_at_once(const Reference& found, const Vec2& walking_m_s) {
  try_found(found);
  if (reference_) reference_ = rounded(*reference_);
  if (found.velocity_m_s.norm() > kLeastVehicleMS) ride_.restart_at_find(found.velocity_m_s, walking_m_s);
}

void Tracker::leave_peers_clock(const Reference& found, bool had_shown) {
  if (had_shown) {
    stamp_offset_.note_slip();
  } else {
    stamp_offset_.ban();
    start_again();
  }
  try_found(found);
}

// The peers' rate may be wrong: a finder may have taken its tuner's offset for it, and ranging may be faulty.
// So a carrier on which the own signal shows stays where it is, and the offset takes up the change of the
// rate.
bool Tracker::keeps_carrier() const {
  using enum OwnLock::Carrier;
  return own_lock_.carrier() >= (assistance().tuner_limit_hz > 0 && !proven_ ? kLikely : kClear);
}

void Tracker::expect_common_rate(double clock_rate) {
  const double hz = (clock_rate - present_clock().clock_rate) * gnss::kCarrierHz;
  if (std::abs(hz) < kMostFindersErrorHz) to_common_hz_ = std::abs(hz) > kSameRateHz ? hz : 0;
}

void Tracker::join_common_rate() {
  const double hz = std::exchange(to_common_hz_, std::nullopt).value_or(0);
  if (!reference_) return;
  reference_->clock_rate += hz / gnss::kCarrierHz;
  if (keeps_carrier()) reference_->carrier_offset_hz += hz;
  clock_model_.note_shift(hz);
}

double Tracker::followed_offset_hz(const Reference& peers) const {
  const double known_hz = std::abs(tuner_hz_) <= 2 * assistance().tuner_limit_hz ? tuner_hz_ : 0;
  if (!reference_) return known_hz;
  Reference own = *reference_;
  separate_carrier((peers.clock_rate - own.clock_rate) * gnss::kCarrierHz, own);
  if (keeps_carrier() && (own.velocity_m_s - peers.velocity_m_s).norm() < kLeastCarriedMS)
    return own.carrier_offset_hz;
  return distance_m(own, peers) < kSameSignalM ? reference_->carrier_offset_hz : known_hz;
}

void Tracker::follow(const PeerAid& aid) {
  // Each device has an oscillator and a tuner of its own.
  Reference reference = aid.reference;
  reference.clock_ramp = present_clock().clock_ramp;
  reference.carrier_offset_hz = followed_offset_hz(reference);
  replace(reference);
  lock_state_ = LockState::kFollowing;
  ride_.restart(aid.carried_m_s);
  sources_ = aid.sources;
  has_peers_clock_ = true;
}

void Tracker::assume_fitted_to(const Sky& sky) {
  if (is_steered() || lock_state_ != LockState::kFound) return;
  std::vector<std::size_t> all(sky.size());
  std::iota(all.begin(), all.end(), 0);
  time_coupling_m_s_ = time_coupling_m_s(sky, all);
}

TimeVote Tracker::observe_time(std::span<const BlockSeries> tracks, const Grid& grid,
                               const PilotEvidence& search, const Window* count) {
  own_lock_.observe(tracks, grid);
  if (count == nullptr) return time_.observe(tracks, grid, search);
  const std::int64_t ahead_ms = std::llround(seconds_ahead(present_clock(), count->reference()) * 1e3);
  return time_.observe(tracks, grid, search, {count->tracks(), grid, ahead_ms});
}

void Tracker::settle_time(PeerVotes peers) {
  if (!reference_) return;
  const Epoch shown_in = time_.shown_in();
  if (stamp_offset_.is_refuted()) peers.votes = {};
  const std::int64_t ms = time_.decide(peers, reference_->epoch);
  retime(ms);
  stamp_offset_.hear(peers, ms);
  if (time_.refutes_stamps()) stamp_offset_.refute();
  date_time_evidence(shown_in);
}

void Tracker::date_time_evidence(Epoch shown_before) {
  if (time_.shown_in() == shown_before) return;
  has_been_blind_ = false;
  time_shown_at_ = clock(time_.shown_in()).local_at(-kEvidenceSpanS);
}

// The reference was steered to suit its old time, so its place and clock move too.
void Tracker::retime(std::int64_t ms) {
  if (ms == 0 || !reference_) return;
  const double seconds = static_cast<double>(ms) * 1e-3;
  stamp_offset_.note_move(seconds);
  const Vec3 change_m = time_coupling_m_s_ * seconds;
  reference_ = reference_->moved({change_m.x(), change_m.y(), 0});
  reference_->advance_clock(seconds + change_m.z() / kLightSpeed);
}

void Tracker::steer(const Solution& solution, const Sky& sky, bool confirmed, bool proves_lock) {
  if (!reference_) return;
  // The time moves only by whole milliseconds, so the place and clock take up what the solution puts in it.
  time_coupling_m_s_ = solution.own_signal_sigmas ? Vec3::Zero() : time_coupling_m_s(sky, solution.used);
  const Vec3 taken_m = time_coupling_m_s_ * solution.time_s;
  const double gain = proven_ ? kWanderM2 / (kWanderM2 + solution.expected_m2.trace()) : 1;
  reference_ = reference_->moved(gain * (solution.position_m - Vec3(taken_m.x(), taken_m.y(), 0)));
  // While this device's rate is not its peers', the solution takes the difference for an error of the
  // carrier.
  clock_model_.correct(
      {solution.clock_m - taken_m.z(), to_common_hz_.value_or(0) == 0 ? solution.clock_rate : 0, gain,
       std::sqrt(solution.expected_m2.trace()), to_common_hz_ && reference_->carrier_offset_hz != 0},
      assistance().tuner_limit_hz > 0, *reference_);
  join_common_rate();
  const Epoch shown_in = time_.shown_in();
  CoarseTime coarse = coarse_time(solution, proves_lock, !knows_time());
  // Four satellites fit any reflection as a time, so they do not overrule the assistance.
  if (solution.used.size() < kLeastSatellites && !knows_time() && assisted_range().holds(0, kSameWindowS))
    coarse.sigma_s = std::max(coarse.sigma_s, std::abs(coarse.error_s));
  retime(time_.observe_motion(coarse, reference_->epoch));
  date_time_evidence(shown_in);

  ride_.correct(solution.velocity_m_s, proven_, quiet_epochs_ == 0);
  lock_state_ = confirmed ? LockState::kConfirmed : LockState::kFound;
  is_hunch_ = false;
  proven_ = proven_ || confirmed;
  if (proven_ && knows_time()) {
    tuner_hz_ = reference_->carrier_offset_hz;
    assisted_.set_carrier_offset(tuner_hz_);
  }
  if (knows_time() || (!held_ && time_.range())) hold_clock();
  quiet_epochs_ = 0;
  sources_.clear();
  if (own_lock_.has_waited_in_vain(solution, knows_time())) abandon();
}

bool Tracker::is_clock_suspect() const {
  return timestamps_.is_suspect() ||
         (is_following() && !is_oscillators_rate(present_clock().clock_rate, assistance()));
}

void Tracker::check_timestamps(const Grid* own, const Sky& sky) {
  if (!reference_) return;
  if (own != nullptr) stamp_offset_.observe(*own, sky, time_, assisted_for_stamps());
  const bool was_refuted = timestamps_.is_refuted();
  timestamps_.observe(own, reference_->clock_rate, assistance());
  if (was_refuted || !timestamps_.is_refuted()) return;
  // The carrier's offset has made up for the radio's rate, so it is not the tuner's, and would mislead every
  // search.
  tuner_hz_ = 0;
  assisted_.set_carrier_offset(0);
  start_again();
}

// The clock and the time were those of the ranging radio, so the device starts again from its assistance.
void Tracker::start_again() {
  held_.reset();
  time_ = {};
  sources_.clear();
  abandon();
}

void Tracker::compare_with_assistance(bool holds_signal) {
  if (!reference_ || !proven_) return;
  if (holds_signal) {
    ride_.anchor(*reference_, assisted_);
  } else {
    ride_.follow_assistance(assisted_, *reference_);
  }
}

void Tracker::hold_clock() {
  held_ = present_clock();
  held_at_ = held_->epoch;
  held_slept_s_ = knows_time() ? 0 : slept_s_;
}

void Tracker::coast() {
  if (!reference_) return;
  ++quiet_epochs_;
  has_been_blind_ = true;
  join_common_rate();
  ride_.coast();
  if (!held_ && time_.range()) hold_clock();
  if (proven_ || quiet_epochs_ > 1) lock_state_ = LockState::kFollowing;
  if (quiet_epochs_ >= (proven_ && time_.range() ? kCoastEpochs : kTrialEpochs)) abandon();
}

void Tracker::abandon() {
  if (distrusted_.empty()) forgive_at_ = present_clock().epoch + kDistrustEpochs;
  distrusted_.insert(sources_.begin(), sources_.end());
  if (knows_time() && proven_) {
    held_ = reference_;
    held_slept_s_ = 0;
  }
  set_reference(std::nullopt);
  time_.forget_evidence();
  lock_state_ = LockState::kFollowing;
  ride_.restart(Vec2::Zero());
}

void Tracker::retune(double clock_rate) {
  if (reference_) reference_->clock_rate = clock_rate;
}

void Tracker::set_carrier_offset(double hz) {
  if (reference_) reference_->carrier_offset_hz = hz;
}

void Tracker::roll(Epoch epoch, const Vec2& velocity_m_s) {
  if (epoch >= forgive_at_ || epoch < forgive_at_ - kDistrustEpochs) distrusted_.clear();
  const bool gives_up = stamp_offset_.close(time_, assisted_for_stamps(), reference_ && has_peers_clock_);
  if (gives_up) start_again();
  assisted_.walk(velocity_m_s);
  to_common_hz_.reset();
  if (knows_time()) slept_s_ = 0;
  // In epochs that no solution steered, the clock has drifted by the error of its rate.
  const Epoch passed = std::max<Epoch>(epoch - std::exchange(rolled_to_, epoch).value_or(epoch), 1);
  const Epoch unsteered = passed - (is_steered() && quiet_epochs_ == 0 ? 1 : 0);
  time_.widen(static_cast<double>(unsteered) * most_drift_s_per_s(present_clock().clock_rate, assistance()));
  if (!reference_) {
    if (held_) held_ = held_->predicted(epoch);
    return;
  }
  // A search has measured a ride over the ground, so it holds however the layout now divides it.
  const bool is_new_find = lock_state_ == LockState::kFound && !is_steered() && quiet_epochs_ == 0;
  if (is_new_find && reference_->velocity_m_s.norm() > kLeastVehicleMS)
    ride_.restart_at_find(reference_->velocity_m_s, velocity_m_s);
  ride_.roll(assisted_, proven_);
  const Vec2 total_m_s = velocity_m_s + ride_.velocity_m_s();
  const Vec2 travel_m = total_m_s * static_cast<double>(std::clamp<Epoch>(epoch - reference_->epoch, -1, 60));
  reference_ = reference_->predicted(epoch).moved({travel_m.x(), travel_m.y(), 0});
  reference_->velocity_m_s = total_m_s;
  reference_ = rounded(*reference_);
}

}  // namespace canopy::device
