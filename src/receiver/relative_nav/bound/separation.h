// Solution separation: solves the lever again without the measurements that could harm it most.
#pragma once

#include "relative_nav/bound/term.h"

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

  // How far the lever moves if the height that barometers show across its gap is false.
  double move_if_level_m(const Problem& problem) const;

  struct Estimate {
    Vec2 lever_m;
    // The worst set was sought over all directions, so every direction is widened as much as the worst.
    Mat2 covariance_m2;
    double variance_m2;        // in the worst direction
    double frame_variance_m2;  // the same without the rotation
  };
  std::optional<Estimate> without_worst(const Problem& problem, Turned turned) const;

 private:
  SlotSet anchors_;
  Layout layout_;  // with the freedoms that this device's own faults need
  Hypothesis hypothesis_;
  Adjustment whole_;
};

}  // namespace canopy::relative_nav
