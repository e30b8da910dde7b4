// Takes each device's drift from the velocity at which its grid finds the signal.
//
// Ranges show a ride only after several seconds, and a layout with many scattered riders may never catch up
// with them. A rider's own carriers show it at once. These drifts only guide the estimate: a bound leaves
// every drift free, and solves for it from the ranges.
#pragma once

#include <vector>

#include "relative_nav/layout/layout.h"
#include "relative_nav/measurements/survey.h"

namespace canopy::relative_nav {

class SkyDrifts {
 public:
  // Once an epoch, after the layout has been predicted. Sets its `sky_drifts_m_s`, and starts each rider's
  // drift from there. `sky` is east and north, and `to_frame` turns that into the layout's frame.
  void guide(const SkyPlaces& sky, const Survey& survey, const Mat2& to_frame, LocalNs instant,
             Layout& layout);

  // A drift is constant in the layout, so it cannot fit the ranges from before this time.
  LocalNs steady_since(int slot) const;

 private:
  struct Sample {
    LocalNs at;
    Vec2 drift_m_s;
  };

  // The oldest first. A device that is not riding has a drift of zero.
  BySlot<std::vector<Sample>> samples_;
};

}  // namespace canopy::relative_nav
