#include "coherent/tuner.h"

#include "coherent/knob.h"

namespace canopy::coherent {
namespace {

// From one second to the next, for an Allan deviation of 5e-10 and a ramp that is redrawn about once a
// minute.
#define kFlickerHz KNOB("FLICK", 1.1)
#define kRampChangeHzS KNOB("RAMPQ", 0.35)
constexpr double kRampHzS = 2;
#define kReferenceHz KNOB("REF", 3)
// A reference this far from the prediction has seen a jump.
constexpr double kJumpHz = 15;
constexpr Epoch kLongestGap = 3;

}  // namespace

void Tuner::restart(double reference_hz) {
  state_ = {reference_hz, 0};
  covariance_ = Vec2(square(kReferenceHz), square(kRampHzS)).asDiagonal();
}

// Gives the frequency a new mean and variance, and the ramp follows as far as it is correlated.
void Tuner::narrow(double change_hz, double variance_hz2) {
  const Vec2 follows = covariance_.col(0) / covariance_(0, 0);
  state_ += follows * change_hz;
  covariance_ += follows * follows.transpose() * (variance_hz2 - covariance_(0, 0));
}

Offset Tuner::begin(Epoch epoch, double reference_hz) {
  const Epoch gap = epoch - epoch_.value_or(epoch);
  epoch_ = epoch;
  const Mat2 onward{{1, static_cast<double>(gap)}, {0, 1}};
  state_ = onward * state_;
  if (gap < 1 || gap > kLongestGap || !(std::abs(state_[0] - reference_hz) < kJumpHz)) {
    restart(reference_hz);
  } else {
    covariance_ = onward * covariance_ * onward.transpose();
    covariance_.diagonal() += static_cast<double>(gap) * Vec2(square(kFlickerHz), square(kRampChangeHzS));
    // A reference is steered by the epoch before, so it lags by a second's ramp.
    const Vec2 sight(1, -1);
    const Vec2 spread = covariance_ * sight;
    const Vec2 gain = spread / (sight.dot(spread) + square(kReferenceHz));
    state_ += gain * (reference_hz - sight.dot(state_));
    covariance_ -= gain * spread.transpose();
  }
  return {state_[0] - reference_hz, std::sqrt(covariance_(0, 0))};
}

void Tuner::correct(const Offset& rest) { narrow(rest.hz, square(rest.sigma_hz)); }

}  // namespace canopy::coherent
