#include "integrity/unassisted_ride.h"

#include "integrity/signal_track.h"

namespace canopy::integrity {

void UnassistedRide::advance(const Stride& stride) {
  if (!stride.assisted_m) {
    *this = {};
    return;
  }
  assisted_m_ += *stride.assisted_m;
  wander_m_ = stride.wander_m;
  unseen_s_ += stride.elapsed_s;
}

void UnassistedRide::follow(const Place& place) {
  // Noise alone can move a vaguer place by half a jump.
  if (place.level_m > kHalfJumpM) return;
  if (last_) {
    const double noise_m = std::max(wander_m_ + kNoiseShare * (last_->level_m + place.level_m), kHalfJumpM);
    const bool has_ridden = fastest_ride_m(std::round(unseen_s_)) > kHalfJumpM &&
                            horizontal_m(last_->ecef, place.ecef) > kHalfJumpM;
    is_away_ = (is_away_ || has_ridden) && horizontal_m(last_->ecef + assisted_m_, place.ecef) > noise_m;
    if (is_away_) return;
  }
  last_ = place;
  assisted_m_.setZero();
  unseen_s_ = 0;
}

std::optional<Place> UnassistedRide::left() const {
  if (!is_away_) return std::nullopt;
  return Place{last_->ecef + assisted_m_, last_->level_m + wander_m_};
}

}  // namespace canopy::integrity
