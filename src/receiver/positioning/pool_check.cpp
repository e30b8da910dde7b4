#include "positioning/pool_check.h"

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
  follow(sighting);
  sound_m_ = kSigmas * std::hypot(sighting.sigma_m, sighting.echo_sigma_m);
  for (std::size_t i = 0; i < kKept.size(); ++i) memories_[i].add(sighting.own, kKept[i]);
  judge();
}

void PoolCheck::contradict() {
  memories_ = {};
  confirmed_.reset();
  agreed_epochs_ = 0;
}

// What the own signal has confirmed is one track of the pool, and a step begins another.
void PoolCheck::follow(const Sighting& sighting) {
  const Reference& now = sighting.solved;
  if (last_) {
    const double passed_s = last_->since_middle_s(now.middle);
    const Vec2 step_m =
        last_->offset_to(now).head<2>() - passed_s * (last_->velocity_m_s + now.velocity_m_s) / 2;
    if (std::abs(passed_s) > kMostGapS ||
        step_m.norm() > kUnsteadyM + kSigmas * std::hypot(last_sigma_m_, sighting.sigma_m))
      contradict();
  }
  last_ = now;
  last_sigma_m_ = sighting.sigma_m;
}

void PoolCheck::judge() {
  std::optional<OwnOffset> sharpest;
  for (const OwnPower& memory : memories_) {
    const std::optional<OwnOffset> offset = memory.offset();
    if (offset ? offset->least_m > sound_m_
               : confirmed_ && memory.lacks(confirmed_->level_hz, confirmed_->likeliest_m)) {
      needed_epochs_ = std::min(2 * needed_epochs_ + 0.5, kMostNeededEpochs);
      is_denied_ = true;
      return contradict();
    }
    if (!offset) continue;
    if (!sharpest || offset->most_m < sharpest->most_m) sharpest = offset;
    if (sharpest->most_m <= kSettledM / 2) break;
  }
  if (++agreed_epochs_ <= needed_epochs_) return;
  if (is_denied_ && !(sharpest && sharpest->most_m <= kAfterDenialM)) return;
  is_denied_ = false;
  if (confirmed_) needed_epochs_ *= kForgiven;
  if (!sharpest || !confirmed_ || sharpest->most_m < confirmed_->most_m ||
      sharpest->likeliest_m > confirmed_->most_m)
    confirmed_ = sharpest;
}

double PoolCheck::reach_m() const {
  if (!confirmed_) return integrity::kUnbounded;
  return confirmed_->likeliest_m + std::hypot(confirmed_->most_m - confirmed_->likeliest_m, sound_m_);
}

bool PoolCheck::is_settled() const { return confirmed_ && confirmed_->most_m <= kSettledM; }

}  // namespace canopy::device
