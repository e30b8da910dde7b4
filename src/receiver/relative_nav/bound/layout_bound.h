// The error of a lever in a layout that fits its ranges: by the ranges, the rotation and the other minima.
#pragma once

#include "relative_nav/bound/averaged_rotation.h"
#include "relative_nav/bound/separation.h"

namespace canopy::relative_nav {

struct Bound {
  Term term;
  GeometryCause cause;
};

// Holds what does not depend on how many peers are wrong.
class LayoutBound {
 public:
  // `whole` has the lever of the whole pool.
  explicit LayoutBound(const Problem& whole);

  // `longest` has the longest lever that its wrong peers can leave. Each call allows for no more of them than
  // the call before, so that an earlier answer still holds.
  Bound bound(const Problem& longest);
  // As in GeometryLesson, after bound() of the same problem.
  std::optional<AngleError> proven_angle(const Problem& longest) const;

 private:
  // What the remembered rotation leaves, and what holds without it.
  struct Assessment {
    std::vector<Separation::Estimate> in_frame;
    std::vector<Separation::Estimate> by_sky;
    double if_level_m = 0;
    double if_raised_m = 0;
    Term mirror;
    Term minima;
    bool proves_hand = false;
  };

  // Of a lever in the layout's own minimum and handedness.
  struct Linear {
    Term term{kUnknownReachM, 0};
    double frame_variance_m2 = 0;
  };

  std::vector<Swing> best_swings(const Problem& longest) const;
  Mirror best_evidence_of_hand(const Problem& longest) const;
  Assessment assess(const Problem& longest, std::span<const Swing> swings);
  static Linear linear_of(std::span<const Separation::Estimate> estimates, std::span<const Swing> swings);
  static Linear linear_of(const Assessment& assessment, std::span<const Swing> swings);

  const Problem& whole_;
  SkyCheck sky_;
  AveragedRotation remembered_;
  Term raised_;
  std::optional<Separation> separation_;
  std::optional<Assessment> assessment_;
};

}  // namespace canopy::relative_nav
