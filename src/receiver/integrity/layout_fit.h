// Fits the layout that the ranges give to the places that the signals give, as a rigid body that may be
// mirrored (a Procrustes fit), and weighs that against all signals coming from one place.
#pragma once

#include "base/types.h"

namespace canopy::integrity {

// One device's two horizontal places.
struct PlacePair {
  Vec2 signal_m = Vec2::Zero();
  Vec2 layout_m = Vec2::Zero();
  double weight = 1;  // from 0 to 1
};

struct LayoutFit {
  Mat2 turn = Mat2::Identity();  // from the layout's axes to the signals'
  Vec2 shift_m = Vec2::Zero();
  // L = (2n - 3) / 2 * ln(misfit of one place / misfit of the layout). Each fit takes the variance that suits
  // it best, so no model of the echoes enters.
  double log_odds = 0;

  double miss_m(const PlacePair& pair) const {
    return (pair.signal_m - turn * pair.layout_m - shift_m).norm();
  }
};

// Both take at least two pairs.
LayoutFit fit_layout(std::span<const PlacePair> pairs);
// Fits the majority that agrees best, so that the other signals may be anywhere (least trimmed squares).
LayoutFit fit_majority(std::span<const PlacePair> pairs);

// The log of the number of fits among which one is picked: two hands, for each `chosen` of `count` devices.
double log_trials(std::size_t chosen, std::size_t count);

// The log odds that signals from one place reach with a chance of at most `risk`, however widely they
// scatter, even if the best `chosen` of `count` are picked. At least three must be chosen.
double least_log_odds(std::size_t chosen, std::size_t count, double risk);

}  // namespace canopy::integrity
