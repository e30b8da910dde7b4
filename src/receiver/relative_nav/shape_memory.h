// The shape that the devices had on the ground when the layout's mirror image was last ruled out.
//
// Ranges give a shape to about a metre, and sky positions to ten. Once the sky has settled which of the two
// mirror images is true, that shape is therefore far better evidence of the hand than later sky positions
// are. It outlasts a tunnel, a rebuilt layout and the crowd that helped to prove it.
#pragma once

#include "relative_nav/layout/tracker.h"
#include "relative_nav/math/rotation_fit.h"
#include "relative_nav/neighbourhood.h"

namespace canopy::relative_nav {

struct ProvenShape {
  // Each remembered device's place in the layout, beside its remembered place moved on by its steps.
  MatchGroup matches;
  AngleError angle;  // by which the remembered places may be turned
};

class ShapeMemory {
 public:
  // `to_ground` turns the layout to east and north, and `renewed` has the slots that have changed hands.
  ProvenShape update(const Survey& survey, const LayoutTracker& tracker, const Mat2& to_ground,
                     const SlotSet& renewed, LocalNs instant);
  // The last update's layout has its hand proven. It replaces the remembered shape if it is sharper.
  void keep_latest(const AngleError& angle);

 private:
  struct Point {
    Vec2 ground_m;
    double variance_m2;  // on each axis
    Vec2 walked_m;       // along the device's track, at the last update
    double path_m = 0;   // that it has walked since the proof

    double present_m2() const { return kRangeOverbound * variance_m2 + square(kStepError * path_m); }
  };

  BySlot<std::optional<Point>> latest_;
  BySlot<std::optional<Point>> proven_;
  AngleError angle_;
  double freshness_ = 1;
};

}  // namespace canopy::relative_nav
