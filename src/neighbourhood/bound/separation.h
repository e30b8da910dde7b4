// Solution separation: solves the lever again without the measurements that could harm it most.
#pragma once

#include "neighbourhood/bound/term.h"

namespace canopy::neighbourhood {

struct Separation {
  struct Estimate {
    Vec2 lever_m;
    double variance_m2;  // in the worst direction
  };
  // Of the lever in the frame, and of the lever as this epoch's sky turns it.
  Estimate in_frame;
  Estimate on_ground;
};

// `sky` is in the frame. Nothing if the normal equations are singular.
std::optional<Separation> separate(const Problem& problem, const SkyPlaces& sky);

}  // namespace canopy::neighbourhood
