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

// A change in the assistance by this share of its limit is more than wander. So is a faster change of its
// time than this, unless it is small enough to be jitter.
constexpr double kStepShare = 0.15;
constexpr double kWanderSharePerS = 0.04;
constexpr double kJitterS = 0.01;
constexpr double kLeastTimeStepS = 2e-3;
// After a longer step back, peers' old clocks are forgotten anyway.
constexpr double kMostStepBackS = 2;
// The assistance's frequency gives the ramp while the signal does not.
constexpr double kAssistedRampGain = 0.5;

// A new reference whose code is further off than this, and than the oscillator can have drifted, shows a
// step.
constexpr double kSteadyClockM = 150;
constexpr double kDriftMS = 15;

// Evidence of the time can be this much older than its epoch: peers' clocks are fitted to the exchanges of
// 5.5 s, and a test of weak pilots takes some epochs to turn.
constexpr double kEvidenceSpanS = 6;

// A slower ride is within the Doppler of a walker's echoes. The faster is past the envelope's 100 m/s.
constexpr double kLeastCarriedMS = 1.2;
constexpr double kMostCarriedMS = 130;
// Pilots need the velocity to within 1 m/s, so a train's acceleration is followed.
constexpr double kAccelerationGain = 0.5;
constexpr double kMostAccelerationMS2 = 3;
// A grid reads Doppler shifts within 50 Hz, so a larger error of the velocity comes from shifts that have
// wrapped.
constexpr double kMostReadableMS = 8;
// A search at rest still finds a slower one.
constexpr double kLeastRideMS = 6;
// A noisy solution moves a proven reference only part of the way, so that one bad epoch cannot lose the peak.
constexpr double kWanderM2 = 40 * 40;

double seconds_ahead(const hal::Assistance& assistance, const Reference& reference) {
  return (assistance.time - reference.middle_time()) - reference.since_middle_s(assistance.at);
}

double seconds_ahead(const Reference& a, const Reference& b) {
  return static_cast<double>(a.epoch - b.epoch) - b.since_middle_s(a.middle);
}

double most_wander_s(double limit_s, double elapsed_s) {
  const double wander_s = std::max(kWanderSharePerS * limit_s * std::max(elapsed_s, 1.0), kJitterS);
  return std::max(std::min(wander_s, kStepShare * limit_s), kLeastTimeStepS);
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

}  // namespace

Epoch Tracker::epoch_at(LocalNs local) const {
  const Reference& now = present_clock();
  return now.epoch + static_cast<Epoch>(std::floor(now.since_middle_s(local) + kMiddleS));
}

Reference Tracker::assisted(Epoch epoch) const {
  return assisted_.for_epoch(assisted_.epoch + std::llround(assisted_.since_middle_s(clock(epoch).middle)));
}

Vec2 Tracker::assisted_ride_m_s() const {
  const Vec2 ride_m_s = (assisted_m_s_[0] + assisted_m_s_[1]) / 2 - assisted_.velocity_m_s;
  const bool steady = (assisted_m_s_[0] - assisted_m_s_[1]).norm() < kLeastRideMS;
  return steady && ride_m_s.norm() > kLeastRideMS && ride_m_s.norm() < kMostCarriedMS ? ride_m_s
                                                                                      : Vec2::Zero();
}

void Tracker::assist(const hal::Assistance& assistance) {
  const double clock_rate = assistance.frequency_ppm * 1e-6;
  if (!is_valid(assisted_)) {
    assisted_.epoch = assistance.time.seconds;
    assisted_.middle =
        assistance.at + std::llround((kMiddleS - assistance.time.fraction) * (1 + clock_rate) * 1e9);
  } else {
    follow_oscillator(assistance);
    Reference there = assisted_;
    there.ecef = gnss::to_ecef(assistance.position);
    const double elapsed_s = std::max(static_cast<double>(assistance.at - assistance_.at) * 1e-9, 0.5);
    assisted_m_s_ = {assisted_.offset_to(there).head<2>() / elapsed_s, assisted_m_s_[0]};
  }
  assisted_.clock_rate = clock_rate;
  assisted_.ecef = gnss::to_ecef(assistance.position);
  assistance_ = assistance;
  brief_time_solver();
}

// The assistance's errors change slowly, so a step in it is a step of the oscillator or a fault of its own.
void Tracker::follow_oscillator(const hal::Assistance& assistance) {
  const double elapsed_s = static_cast<double>(assistance.at - assistance_.at) * 1e-9;
  assisted_ = assisted_.for_epoch(assisted_.epoch + std::llround(assisted_.since_middle_s(assistance.at)));
  const double least_step_s = most_wander_s(assistance.time_limit_s, elapsed_s);
  const double ahead_s = seconds_ahead(assistance, assisted_);
  const double step_s = ahead_s - seconds_ahead(assistance_, assisted_);
  if (std::abs(ahead_s) > least_step_s) {
    const double whole_s = std::round(ahead_s);
    const double jump_s = std::round(ahead_s * 1e3) * 1e-3;
    assisted_.epoch += static_cast<Epoch>(whole_s);
    assisted_.advance_clock(jump_s - whole_s);
    if (&present_clock() == &assisted_) time_.shift(jump_s);
  }
  const bool stepped = std::abs(step_s) > least_step_s;
  if (stepped) stepped_at_ = assistance.at + std::llround(std::clamp(step_s, 0.0, kMostStepBackS) * 1e9);
  if (stepped && &present_clock() != &assisted_) {
    // After a step back the oscillator reads an epoch that is past, and signal from before the step would
    // seem to have come after it.
    const Epoch epoch = epoch_at(std::max(stepped_at_, assistance_.at + kNsPerSecond));
    const double followed_s = static_cast<double>(time_.note_step(step_s, epoch)) * 1e-3;
    for (std::optional<Reference>* each : {&reference_, &held_}) {
      if (*each) (*each)->advance_clock(followed_s);
    }
  }

  const double change = (assistance.frequency_ppm - assistance_.frequency_ppm) * 1e-6;
  const double surprise = change - assisted_.clock_ramp * elapsed_s;
  const bool jumped = std::abs(surprise) * 1e6 > kStepShare * assistance.frequency_limit_ppm;
  // The first few changes cannot be told from a ramp.
  if (elapsed_s > 0.5 && std::abs(change) < kMostClockRamp * elapsed_s)
    assisted_.clock_ramp += kAssistedRampGain * surprise / elapsed_s;
  const bool blind = quiet_epochs_ > 0 || elapsed_s > 2;
  for (std::optional<Reference>* each : {&reference_, &held_}) {
    if (!*each || !(blind || jumped || !reference_)) continue;
    (*each)->clock_rate += change - (*each)->clock_ramp * std::clamp(elapsed_s, 0.0, kMostRampedS);
    if (blind) (*each)->clock_ramp = assisted_.clock_ramp;
  }
}

TimeRange Tracker::assisted_range() const {
  const double ahead_s = seconds_ahead(assistance_, present_clock());
  return {ahead_s - assistance_.time_limit_s, ahead_s + assistance_.time_limit_s};
}

void Tracker::brief_time_solver() {
  time_.assist(assisted_range(), most_wander_s(assistance_.time_limit_s, 1));
}

TimeRange Tracker::time_range() const {
  return knows_time() ? time_.range().value_or(TimeRange{}) : TimeRange{-kCoarseTimeS, kCoarseTimeS};
}

// Changes the clock, and keeps what is known of the time relative to it.
void Tracker::set_reference(const std::optional<Reference>& reference) {
  const Reference before = present_clock();
  reference_ = reference;
  time_.shift(seconds_ahead(present_clock(), before));
  brief_time_solver();
  clock_model_.restart();
  timestamps_.restart();
  time_coupling_m_s_.setZero();
  acceleration_m_s2_.setZero();
  proven_ = false;
  quiet_epochs_ = 0;
}

void Tracker::replace(Reference reference) {
  const Reference& before = present_clock();
  const auto [ahead_ms, rest_m] = split_time(seconds_ahead(reference, before));
  const double unseen_s = held_ ? static_cast<double>(before.epoch - held_at_) : 0;
  const double drift_m = kDriftMS * std::max(unseen_s - 1, 0.0);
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
  replace(reference);
  lock_state_ = LockState::kFound;
  carried_m_s_ = reference.velocity_m_s - assisted_.velocity_m_s;
}

void Tracker::follow(const PeerAid& aid) {
  // Each device has an oscillator and a tuner of its own.
  Reference reference = aid.reference;
  reference.clock_ramp = present_clock().clock_ramp;
  reference.carrier_offset_hz = present_clock().carrier_offset_hz;
  replace(reference);
  lock_state_ = LockState::kFollowing;
  carried_m_s_ = aid.carried_m_s;
  sources_ = aid.sources;
}

void Tracker::assume_fitted_to(const Sky& sky) {
  if (is_steered() || lock_state_ != LockState::kFound) return;
  std::vector<std::size_t> all(sky.size());
  std::iota(all.begin(), all.end(), 0);
  time_coupling_m_s_ = time_coupling_m_s(sky, all);
}

void Tracker::settle_time(PeerVotes peers) {
  if (!reference_) return;
  const Epoch shown_in = time_.shown_in();
  retime(time_.decide(peers, reference_->epoch));
  if (time_.shown_in() != shown_in) time_shown_at_ = clock(time_.shown_in()).local_at(-kEvidenceSpanS);
}

// The reference was steered to suit its old time, so its place and clock move too.
void Tracker::retime(std::int64_t ms) {
  if (ms == 0 || !reference_) return;
  const double seconds = static_cast<double>(ms) * 1e-3;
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
  clock_model_.correct(
      {solution.clock_m - taken_m.z(), solution.clock_rate, gain, std::sqrt(solution.expected_m2.trace())},
      *reference_);
  retime(time_.observe_motion({solution.free_time_s, solution.free_time_sigma_s, proves_lock,
                               solution.used.size() >= kLeastSatellites},
                              reference_->epoch));

  follow_ride(solution.velocity_m_s);
  lock_state_ = confirmed ? LockState::kConfirmed : LockState::kFound;
  proven_ = proven_ || confirmed;
  if (proven_) assisted_.carrier_offset_hz = reference_->carrier_offset_hz;
  if (knows_time() || (!held_ && time_.range())) hold_clock();
  quiet_epochs_ = 0;
  sources_.clear();
}

bool Tracker::is_clock_suspect() const {
  return timestamps_.is_suspect() ||
         (is_following() && !is_oscillators_rate(present_clock().clock_rate, assistance_));
}

void Tracker::check_timestamps(const Grid* own) {
  if (!reference_) return;
  const bool was_refuted = timestamps_.is_refuted();
  timestamps_.observe(own, reference_->clock_rate, assistance_);
  if (was_refuted || !timestamps_.is_refuted()) return;
  // The clock and the time were those of the ranging radio, so the device starts again from its assistance.
  held_.reset();
  time_ = {};
  sources_.clear();
  abandon();
}

void Tracker::follow_ride(const Vec2& error_m_s) {
  if (!proven_ && error_m_s.norm() > kMostReadableMS) return;
  carried_m_s_ += error_m_s;
  if (proven_ && quiet_epochs_ == 0 && error_m_s.norm() < 2 * kMostAccelerationMS2)
    acceleration_m_s2_ += kAccelerationGain * error_m_s;
  if (acceleration_m_s2_.norm() > kMostAccelerationMS2)
    acceleration_m_s2_ *= kMostAccelerationMS2 / acceleration_m_s2_.norm();
  if (carried_m_s_.norm() < kLeastCarriedMS || carried_m_s_.norm() > kMostCarriedMS) {
    carried_m_s_.setZero();
    acceleration_m_s2_.setZero();
  }
}

void Tracker::hold_clock() {
  held_ = present_clock();
  held_at_ = held_->epoch;
}

void Tracker::coast() {
  if (!reference_) return;
  ++quiet_epochs_;
  acceleration_m_s2_.setZero();
  if (!held_ && time_.range()) hold_clock();
  if (proven_ || quiet_epochs_ > 1) lock_state_ = LockState::kFollowing;
  if (quiet_epochs_ >= (proven_ ? kCoastEpochs : kTrialEpochs)) abandon();
}

void Tracker::abandon() {
  if (distrusted_.empty()) forgive_at_ = present_clock().epoch + kDistrustEpochs;
  distrusted_.insert(sources_.begin(), sources_.end());
  if (knows_time() && proven_) held_ = reference_;
  set_reference(std::nullopt);
  time_.forget_evidence();
  lock_state_ = LockState::kFollowing;
  carried_m_s_.setZero();
}

void Tracker::retune(double clock_rate) {
  if (reference_) reference_->clock_rate = clock_rate;
}

void Tracker::set_carrier_offset(double hz) {
  if (reference_) reference_->carrier_offset_hz = hz;
}

void Tracker::roll(Epoch epoch, const Vec2& velocity_m_s) {
  if (epoch >= forgive_at_) distrusted_.clear();
  assisted_.velocity_m_s = velocity_m_s;
  // In epochs that no solution steered, the clock has drifted by the error of its rate.
  const Epoch passed = std::max<Epoch>(epoch - std::exchange(rolled_to_, epoch).value_or(epoch), 1);
  const Epoch unsteered = passed - (is_steered() && quiet_epochs_ == 0 ? 1 : 0);
  time_.widen(static_cast<double>(unsteered) * most_drift_s_per_s(present_clock().clock_rate, assistance_));
  if (!reference_) {
    if (held_) held_ = held_->predicted(epoch);
    return;
  }
  carried_m_s_ += acceleration_m_s2_;
  // A few satellites can line up at a wrong velocity, so the assistance's ride prevails until there is a fix.
  if (const Vec2 ride_m_s = assisted_ride_m_s();
      !proven_ && !ride_m_s.isZero() && (ride_m_s - carried_m_s_).norm() > kLeastRideMS)
    carried_m_s_ = ride_m_s;
  const Vec2 total_m_s = velocity_m_s + carried_m_s_;
  const Vec2 travel_m = total_m_s * static_cast<double>(std::clamp<Epoch>(epoch - reference_->epoch, -1, 60));
  reference_ = reference_->predicted(epoch).moved({travel_m.x(), travel_m.y(), 0});
  reference_->velocity_m_s = total_m_s;
  reference_ = rounded(*reference_);
}

}  // namespace canopy::device
