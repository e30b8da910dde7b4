#include "device/aim.h"

namespace canopy::device {
namespace {

// A finder's first grid reaches peers, and theirs come back an epoch later.
constexpr int kTrialEpochs = 4;
constexpr int kCoastEpochs = 20;
constexpr Epoch kDistrustEpochs = 20;
// A change in the assistance by this share of its limit is more than wander.
constexpr double kStepShare = 0.15;
constexpr double kLeastTimeStepS = 2e-3;
// So is a faster change of its time than this, unless it is small enough to be jitter.
constexpr double kWanderSharePerS = 0.04;
constexpr double kJitterS = 0.01;
// A new reference that is this near in time keeps the whole milliseconds that the signal has shown.
constexpr std::int64_t kSameTimeMs = 45;
constexpr double kSteadyClockM = 150;
constexpr double kLeastCarriedMS = 2;
constexpr double kMostCarriedMS = 50;

double seconds_ahead(const hal::Assistance& assistance, const Reference& reference) {
  return (assistance.time - reference.middle_time()) - reference.since_middle_s(assistance.at);
}

double most_wander_s(double limit_s, double elapsed_s) {
  const double wander_s = std::max(kWanderSharePerS * limit_s * std::max(elapsed_s, 1.0), kJitterS);
  return std::max(std::min(wander_s, kStepShare * limit_s), kLeastTimeStepS);
}

// The part of a range within `reach_s` of `centre_s`, or all of it if they contradict each other.
TimeRange narrowed(const TimeRange& range, double centre_s, double reach_s) {
  const TimeRange part{std::max(range.least_s, centre_s - reach_s),
                       std::min(range.most_s, centre_s + reach_s)};
  return part.least_s <= part.most_s ? part : range;
}

}  // namespace

void Aim::assist(const hal::Assistance& assistance) {
  const double clock_rate = assistance.frequency_ppm * 1e-6;
  if (!is_valid(assisted_)) {
    assisted_.epoch = assistance.time.seconds;
    assisted_.middle =
        assistance.at + std::llround((kMiddleS - assistance.time.fraction) * (1 + clock_rate) * 1e9);
  } else {
    follow_oscillator(assistance);
  }
  assisted_.clock_rate = clock_rate;
  assisted_.ecef = gnss::to_ecef(assistance.position);
  assistance_ = assistance;
}

// The assistance's errors change slowly, so a step in it is a step of the oscillator.
void Aim::follow_oscillator(const hal::Assistance& assistance) {
  assisted_ = assisted_.for_epoch(assistance.time.seconds);
  const double least_step_s = most_wander_s(assistance.time_limit_s, assistance.time - assistance_.time);
  const double ahead_s = seconds_ahead(assistance, assisted_);
  const double step_s = ahead_s - seconds_ahead(assistance_, assisted_);
  if (std::abs(ahead_s) > least_step_s) assisted_.advance_clock(std::round(ahead_s * 1e3) * 1e-3);
  std::shift_right(changes_s_.begin(), changes_s_.end(), 1);
  changes_s_.front() = std::abs(step_s) > least_step_s ? changes_s_[1] : step_s;
  if (!reference_) return;
  if (std::abs(step_s) > least_step_s) {
    reference_->advance_clock(std::round(step_s * 1e3) * 1e-3);
    forget_time();
  }
  const double change_ppm = assistance.frequency_ppm - assistance_.frequency_ppm;
  const bool blind = quiet_epochs_ > 0 || assistance.time - assistance_.time > 2;
  if (blind || std::abs(change_ppm) > kStepShare * assistance.frequency_limit_ppm) {
    reference_->clock_rate += change_ppm * 1e-6;
  }
}

void Aim::forget_time() {
  timing_ = {};
  timed_ = false;
  coarse_centre_s_ = 0;
}

TimeRange Aim::assisted_range() const {
  const double ahead_s = seconds_ahead(assistance_, reference_.value_or(assisted_));
  return {ahead_s - assistance_.time_limit_s, ahead_s + assistance_.time_limit_s};
}

TimeRange Aim::open_range() const {
  return reference_ ? narrowed(assisted_range(), coarse_centre_s_, kCoarseTimeS) : assisted_range();
}

TimeRange Aim::known_range() const {
  const std::optional<double> within_s = timing_.certain_within_s();
  // Vague assistance can hide a step of every clock, so peers' word is then not enough.
  const bool known = within_s && (timing_.is_confirmed() || !is_vague());
  return known ? narrowed(assisted_range(), 0, *within_s) : assisted_range();
}

TimeRange Aim::sure_range() const { return timing_.is_confirmed() ? known_range() : assisted_range(); }

// The most that vague assistance has left its smooth wander since the subframe that confirmed the time. The
// bound reaches three times a limit on the time, so a half is enough.
double Aim::possible_step_s() const {
  const std::optional<Epoch> confirmed_at = timing_.confirmed_at();
  if (!is_vague() || !confirmed_at || !reference_) return 0;
  const Epoch count = std::min<Epoch>(reference_->epoch - *confirmed_at + 2, std::ssize(changes_s_) - 1);
  double step_s = 0;
  for (Epoch k = 0; k < count; ++k) step_s = std::max(step_s, std::abs(changes_s_[k] - changes_s_[k + 1]));
  return step_s / 2;
}

TimeRange Aim::time_range() const {
  if (!knows_time()) return open_range();
  const TimeRange known = known_range();
  const double step_s = possible_step_s();
  return {std::min(known.least_s, -step_s), std::max(known.most_s, step_s)};
}

void Aim::replace(Reference reference) {
  const auto [ahead_ms, rest_m] = split_time(reference.since_middle_s(clock(reference.epoch).middle));
  if (reference_ && timed_ && std::abs(ahead_ms) <= kSameTimeMs) {
    reference.advance_clock(static_cast<double>(-ahead_ms) * 1e-3);
    // The oscillator has stepped, perhaps by whole milliseconds too.
    if (std::abs(rest_m) > kSteadyClockM) timing_.doubt();
  } else {
    forget_time();
  }
  reference_ = reference;
  proven_ = false;
  quiet_epochs_ = 0;
  sources_.clear();
}

void Aim::try_found(const Reference& reference) {
  replace(reference);
  standing_ = Standing::kFound;
  carried_m_s_.setZero();
}

void Aim::follow(const Lead& lead) {
  replace(lead.reference);
  standing_ = Standing::kFollowing;
  carried_m_s_ = lead.carried_m_s;
  sources_ = lead.sources;
}

void Aim::settle_time(std::span<const PeerTime> peers) {
  if (!reference_) return;
  const double shift_s = static_cast<double>(timing_.decide(peers, open_range(), reference_->epoch)) * 1e-3;
  reference_->advance_clock(shift_s);
  coarse_centre_s_ = timing_.certain_within_s() ? 0 : coarse_centre_s_ - shift_s;
}

void Aim::observe_time(std::span<const Track> tracks, const Grid& grid) {
  if (reference_ && split_time(reference_->since_middle_s(grid.reference.middle)).whole_ms == 0) {
    timing_.observe(tracks, grid);
  }
}

void Aim::steer(const Solution& solution, bool confirmed) {
  // A noisy solution moves a proven reference only part of the way, so that one bad epoch cannot lose the
  // peak.
  constexpr double kWanderM2 = 40 * 40;
  if (!reference_) return;
  const double gain = proven_ ? kWanderM2 / (kWanderM2 + solution.expected_m2.trace()) : 1;
  reference_ = reference_->moved(gain * solution.position_m);
  reference_->advance_clock(gain * solution.clock_m / kLightSpeed);
  reference_->clock_rate += std::sqrt(gain) * solution.clock_rate;
  coarse_centre_s_ = solution.time_s;
  carried_m_s_ += solution.velocity_m_s;
  if (carried_m_s_.norm() < kLeastCarriedMS || carried_m_s_.norm() > kMostCarriedMS) carried_m_s_.setZero();
  standing_ = confirmed ? Standing::kConfirmed : Standing::kFound;
  proven_ = proven_ || confirmed;
  timed_ = timed_ || confirmed;
  quiet_epochs_ = 0;
  sources_.clear();
}

void Aim::coast() {
  if (!reference_) return;
  ++quiet_epochs_;
  if (proven_ || quiet_epochs_ > 1) standing_ = Standing::kFollowing;
  if (quiet_epochs_ > 1) carried_m_s_.setZero();
  if (quiet_epochs_ >= (proven_ ? kCoastEpochs : kTrialEpochs)) abandon();
}

void Aim::abandon() {
  if (distrusted_.empty()) forgive_at_ = assisted_.epoch + kDistrustEpochs;
  distrusted_.insert(sources_.begin(), sources_.end());
  reference_.reset();
  standing_ = Standing::kFollowing;
  proven_ = false;
  forget_time();
}

void Aim::retune(double clock_rate) {
  if (reference_) reference_->clock_rate = clock_rate;
}

void Aim::roll(Epoch epoch, const Vec2& velocity_m_s) {
  if (assisted_.epoch >= forgive_at_) distrusted_.clear();
  assisted_.velocity_m_s = velocity_m_s;
  if (is_vague()) timing_.expire(epoch);
  if (!reference_) return;
  const Vec2 total_m_s = velocity_m_s + carried_m_s_;
  const Vec2 travel_m = total_m_s * static_cast<double>(std::clamp<Epoch>(epoch - reference_->epoch, 0, 2));
  reference_ = reference_->for_epoch(epoch).moved({travel_m.x(), travel_m.y(), 0});
  reference_->velocity_m_s = total_m_s;
  reference_ = rounded(*reference_);
}

}  // namespace canopy::device
