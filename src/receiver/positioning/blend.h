// Weighs the own grid's position against the pool's, and finds what their difference says of the error.
#pragma once

#include "fusion/accuracy.h"
#include "integrity/protection_level.h"

namespace canopy::device {

// The positions that a fix is made of. At least one of the two is there.
struct Rivals {
  std::optional<ErrorModel> own{};
  std::optional<ErrorModel> pool{};
  integrity::Allowance geometry{};  // what the bound allows for the step from the pool to this device
  Vec2 apart_m = Vec2::Zero();      // from one position to the other
  bool own_signal_is_doubted = false;
};

// The pool's weight, from 0 to 1, that gives the least expected horizontal error.
double best_pool_weight(const Rivals& rivals);

// The error of the position that has this weight, under each explanation of the two positions' difference.
std::vector<Outcome> blend_outcomes(const Rivals& rivals, double pool_weight);

}  // namespace canopy::device
