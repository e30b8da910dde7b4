// The error of the rotation that the last seconds' evidence gives.
#pragma once

#include "relative_nav/bound/sky_check.h"
#include "relative_nav/bound/worst_turn.h"

namespace canopy::relative_nav {

class AveragedRotation {
 public:
  // `whole` has the lever of the whole pool.
  explicit AveragedRotation(const Problem& whole);

  // The first is with no peer wrong.
  std::vector<Swing> swings(int wrong_peers) const { return turn_.swings(wrong_peers); }
  AngleError angle_error(int wrong_peers) const { return turn_.angle_error(wrong_peers); }
  // It has no loss if the layout may have turned over since.
  Mirror mirror(const Problem& problem) const;
  double lead() const { return hands_.lead(); }

 private:
  Handedness hands_;
  WorstTurn turn_;
};

}  // namespace canopy::relative_nav
