// The last place that peers bore out, carried on by dead reckoning. A repeater that a fade hides can draw a
// trusted device away in small steps, so a fix on fewer witnesses must have a bound that reaches back to it.
#pragma once

#include <algorithm>
#include <optional>

#include "device/reference.h"

namespace canopy::device {

class Anchor {
 public:
  void drop(const Reference& place) {
    // The epochs in which a repeater starts to pull may still pass as borne out, so each counts only in part.
    place_ = place_ ? place.moved(kKept * place.offset_to(*place_)) : place;
    dropped_at_ = place.epoch;
  }

  void roll(Epoch epoch, const Vec2& velocity_m_s) {
    if (epoch - dropped_at_ > kEpochs) place_.reset();
    if (!place_) return;
    const Vec2 travel_m = velocity_m_s * static_cast<double>(std::clamp<Epoch>(epoch - place_->epoch, 0, 2));
    place_ = place_->for_epoch(epoch).moved({travel_m.x(), travel_m.y(), 0});
  }

  double least_bound_m(const Reference& place) const {
    const double away_m = place_ ? place.offset_to(*place_).head<2>().norm() : 0;
    return away_m > kNoiseM ? kDoubtM + std::min(away_m, kFarthestM) : 0;
  }

 private:
  static constexpr Epoch kEpochs = 60;
  static constexpr double kKept = 0.75;
  static constexpr double kNoiseM = 30;
  static constexpr double kDoubtM = 45;
  // A repeater that is further off shows as a leap, so the device has been carried there.
  static constexpr double kFarthestM = 200;

  std::optional<Reference> place_;
  Epoch dropped_at_ = 0;
};

}  // namespace canopy::device
