#include "positioning/pool_check.h"

#include <utility>

namespace canopy::device {
namespace {

constexpr double kSigmas = 3;
// No crowd's bound is narrower, so a sharper confirmation gains nothing.
constexpr double kSettledM = 35;
// What a walker's turn or a vehicle's braking adds to a step of the pool.
constexpr double kUnsteadyM = 15;
// An epoch without a pool can hide a ride.
constexpr double kMostGapS = 1.5;
// The flanks of a signal that lies 200 m off can pass for a weaker one in its place, for some epochs. So each
// denial doubles the epochs that the next confirmation takes, and agreement slowly forgives it.
constexpr double kMostNeededEpochs = 16;
constexpr double kForgiven = 0.95;
// Such flanks give only a vague place, so it also takes one as sharp as this.
constexpr double kAfterDenialM = 2 * kSettledM;

}  // namespace

void PoolCheck::add(const Sighting& sighting) {
  const Vec2 step_m = follow(sighting);
  sound_m_ = kSigmas * std::hypot(sighting.sigma_m, sighting.echo_sigma_m);
  for (std::size_t i = 0; i < kKept.size(); ++i) memories_[i].add(sighting.own, kKept[i]);
  judge({sighting.own, sighting.window_m_s, step_m, std::exchange(last_unseen_m_, sighting.unseen_m)});
}

void PoolCheck::contradict() {
  memories_ = {};
  confirmed_.reset();
  shown_.reset();
  agreed_epochs_ = 0;
}

// What the own signal has confirmed is one track of the pool, and a step begins another.
Vec2 PoolCheck::follow(const Sighting& sighting) {
  const Reference& now = sighting.solved;
  Vec2 step_m = Vec2::Zero();
  if (last_) {
    const double passed_s = last_->since_middle_s(now.middle);
    step_m = last_->offset_to(now).head<2>() - passed_s * (last_->velocity_m_s + now.velocity_m_s) / 2;
    if (std::abs(passed_s) > kMostGapS ||
        step_m.norm() > kUnsteadyM + kSigmas * std::hypot(last_sigma_m_, sighting.sigma_m))
      contradict();
  }
  last_ = now;
  last_sigma_m_ = sighting.sigma_m;
  return step_m;
}

void PoolCheck::judge(const Departures::Epoch& epoch) {
  double now_within_m = integrity::kUnbounded;
  std::optional<OwnOffset> sharpest;
  for (const OwnPower& memory : memories_) {
    const std::optional<OwnOffset> offset = memory.offset();
    if (offset ? offset->least_m > sound_m_
               : confirmed_ && memory.lacks(confirmed_->level_hz, confirmed_->likeliest_m)) {
      needed_epochs_ = std::min(2 * needed_epochs_ + 0.5, kMostNeededEpochs);
      is_denied_ = true;
      if (offset && offset->likeliest_m > kSettledM) ++times_elsewhere_;
      return contradict();
    }
    if (!offset) continue;
    if (&memory == &memories_.front()) now_within_m = offset->most_m;
    if (!sharpest || offset->most_m < sharpest->most_m) sharpest = offset;
    if (sharpest->most_m <= kSettledM / 2) break;
  }
  if (sharpest) {
    if (!shown_) departures_.scatter();
    departures_.add(epoch, shown_.value_or(*sharpest));
    departures_.keep_within(now_within_m);
  }
  shown_ = sharpest;
  if (++agreed_epochs_ <= needed_epochs_) return;
  if (is_denied_ && !(sharpest && sharpest->most_m <= kAfterDenialM)) return;
  is_denied_ = false;
  times_elsewhere_ = 0;
  if (confirmed_) needed_epochs_ *= kForgiven;
  if (!sharpest || !confirmed_ || sharpest->most_m < confirmed_->most_m ||
      sharpest->likeliest_m > confirmed_->most_m)
    confirmed_ = sharpest;
}

double PoolCheck::reach_m() const {
  if (!confirmed_) return integrity::kUnbounded;
  const double most_m = std::max(confirmed_->most_m, departures_.furthest_m());
  return confirmed_->likeliest_m +
         std::hypot(std::max(most_m - confirmed_->likeliest_m, last_unseen_m_), sound_m_);
}

double PoolCheck::vertical_m() const {
  // Satellites give a height about this many times less well than a place.
  constexpr double kDilution = 2;
  if (!confirmed_ || !shown_) return integrity::kUnbounded;
  const double height_m = gnss::to_geodetic(last_->ecef).height_m;
  return std::max(shown_->highest_m - height_m, height_m - shown_->lowest_m) + kDilution * sound_m_;
}

bool PoolCheck::is_settled() const {
  return confirmed_ && confirmed_->most_m <= kSettledM && std::isfinite(departures_.furthest_m());
}

}  // namespace canopy::device
