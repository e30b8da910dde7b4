// The shape in which the layout was last proven, held against the present layout.
#pragma once

#include "relative_nav/bound/sky_check.h"
#include "relative_nav/bound/worst_turn.h"

namespace canopy::relative_nav {

class ShapeCheck {
 public:
  explicit ShapeCheck(const Problem& problem);

  // What the shape holds against the mirror image. Zero if the layout no longer has that shape.
  double mirror_loss() const { return hands_ ? hands_->mirror(problem_).loss : 0; }
  // As WorstTurn's, if no vehicle has turned since the proof. `whole` has the lever of the whole pool. Empty
  // if the shape does not give the angle.
  std::vector<Swing> swings(const Problem& whole) const;

 private:
  const Problem& problem_;
  std::optional<Handedness> hands_;  // none unless the shape fits
};

}  // namespace canopy::relative_nav
