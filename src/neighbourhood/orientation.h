// Settles how the layout's frame lies on the ground, from sky positions and from dead reckoning.
#pragma once

#include "neighbourhood/bearing.h"
#include "neighbourhood/neighbourhood.h"
#include "neighbourhood/shape.h"
#include "neighbourhood/turn_fit.h"

namespace canopy::neighbourhood {

class Orientation {
 public:
  void solve(const Survey& survey, const Shape& shape, const Hints& sky, LocalNs instant,
             const Witnesses& witnesses);
  const Bearing& bearing() const { return bearing_; }

 private:
  // Running means of one device's position in the frame and as another source sees it. The turn is linear, so
  // it takes one mean to the other however the device has moved.
  struct Trail {
    Vec2 frame_m = Vec2::Zero();
    Vec2 seen_m = Vec2::Zero();
    double weight = 0;
    double squared_weights_m2 = 0;  // the sum of weight^2 * variance

    void add(const Match& match, double match_weight);
    void fade(double factor);
  };

  MatchGroup take_sky(const Shape& shape, const Hints& sky);
  MatchGroup sky_matches(const Shape& shape, const SlotSet& slots) const;
  MatchGroup take_steps(const Survey& survey, const Shape& shape, LocalNs instant);
  void decide(std::span<const MatchGroup> groups);
  void guard_against_shear(const TurnFit& fit, double shear_rad);
  void guard_against_flip(std::span<const MatchGroup> fresh, const TurnFit& fit, const Layout& layout);
  bool has_strayed(const Shape& shape);

  std::int64_t narrow_epochs_ = 0;
  std::ptrdiff_t narrow_count_ = 0;  // of devices, when it was last narrow
  BySlot<Trail> sky_trails_;
  BySlot<Trail> step_trails_;
  double slipped_rad_ = 0;  // by the frame, since the evidence was gathered
  Bearing bearing_;
};

}  // namespace canopy::neighbourhood
