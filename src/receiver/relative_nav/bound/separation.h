// Solution separation: solves the lever again without the measurements that could harm it most.
#pragma once

#include "relative_nav/bound/region.h"

namespace canopy::relative_nav {

class Separation {
 public:
  // `sky` is in the frame. The solution with nothing left out serves later problems of the same layout too.
  Separation(const Problem& problem, const SkyPlaces& sky);

  // False if the normal equations are singular.
  bool ok() const { return whole_.ok(); }

  // Whether the lever stays in the frame, or this epoch's sky turns it.
  enum class Turned : std::uint8_t { kNo, kBySky };
  // With no peer or pair left out.
  double least_variance_m2(const Problem& problem, Turned turned) const;

  // How far the lever moves if the height that barometers show across its gap is false, or they hide one
  // across a wider gap.
  double move_if_level_m(const Problem& problem) const;

  struct Estimate {
    Region region;
    double frame_variance_m2;  // in the worst direction, without the rotation
  };
  // For each set of peers and pairs that may be the worst. The regions are about `used_m`, the lever that the
  // fix uses. Empty if some set leaves the equations singular.
  std::vector<Estimate> without_worst(const Problem& problem, Turned turned, const Vec2& used_m) const;

 private:
  SlotSet anchors_;
  Layout layout_;  // with the freedoms that this device's own faults need
  Hypothesis hypothesis_;
  Adjustment whole_;
};

}  // namespace canopy::relative_nav
