// The first step of a fusion: shifts the grids onto one reference, leaves out those that do not fit, and
// solves the own sum and the pool's. No bound is made yet.
#pragma once

#include "positioning/fuse.h"

namespace canopy::device {

// Its parts point into `contributions`, so it is never copied.
struct SolvedGrids {
  SolvedGrids(const FusionInput& input, const Reference& reference, const Sky& sky, double time_limit_s);
  SolvedGrids(const SolvedGrids&) = delete;
  SolvedGrids& operator=(const SolvedGrids&) = delete;

  // Null if the own grid is not among those that could be shifted.
  const Contribution* own() const;
  // The grids that the gate left out, if they may be the sound ones beside `setting.wrong_peers`.
  std::vector<const Contribution*> dissenting() const;

  std::vector<Contribution> contributions;
  std::vector<const Contribution*> candidates;  // all of those
  std::vector<const Contribution*> kept;        // by the gate
  Setting setting;                              // without the monitor's memory and the geometries
  Sums sums;                                    // with neither sum if there is no solution
  hal::Reason unsolved = hal::Reason::kNoGrid;  // why not
};

// The own grid that is not durable, if there is one and it can be shifted.
std::vector<Contribution> shift_unlogged(FusionInput input, const Setting& setting);

}  // namespace canopy::device
