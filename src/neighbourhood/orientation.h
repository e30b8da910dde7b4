// Settles how the layout's frame lies on the ground, from sky positions and from dead reckoning.
#pragma once

#include "neighbourhood/neighbourhood.h"
#include "neighbourhood/shape.h"
#include "neighbourhood/turn_fit.h"

namespace canopy::neighbourhood {

// With this many peers, the bound must hold even if this device is under a repeater.
inline constexpr std::ptrdiff_t kWitnesses = 10;

// The farthest that `lever_m` can be from `estimate_m` when it is turned by up to `angle_rad` either way.
double farthest_m(const Vec2& lever_m, double angle_rad, const Vec2& estimate_m);

// Matrices take a vector of the frame to east and north.
struct Bearing {
  Mat2 best = Mat2::Identity();
  Mat2 mirror = Mat2::Identity();  // the best of the other handedness
  Mat2 mean = Mat2::Zero();        // over all turns, by their probability: it shrinks towards zero in doubt
  double mirror_probability = 0.5;
  bool mirror_ruled_out = false;
  bool rests_on_outposts = false;  // on a few far devices, of which this is one, in a layout with witnesses
  // How far a turn that those few have faked could move this device.
  double false_swing_m = 0;
  // Of the angle of `best`, and of `mirror`.
  double variance_rad2 = 1e4;
  double overbound_rad2 = 1e4;
  double mirror_overbound_rad2 = 1e4;

  // Of the true turn times `vector_m`, about the mean.
  Mat2 covariance_m2(const Vec2& vector_m) const;
};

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
  void guard_against_outposts(std::span<const MatchGroup> groups, const MatchGroup& present,
                              const Layout& layout, const Witnesses& witnesses);
  bool has_strayed(const Shape& shape);

  std::int64_t narrow_epochs_ = 0;
  std::ptrdiff_t narrow_count_ = 0;  // of devices, when it was last narrow
  BySlot<Trail> sky_trails_;
  BySlot<Trail> step_trails_;
  double slipped_rad_ = 0;  // by the frame, since the evidence was gathered
  Bearing bearing_;
};

}  // namespace canopy::neighbourhood
