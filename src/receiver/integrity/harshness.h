// Measures how harsh the venue is, from the residuals of earlier epochs.
#pragma once

#include "integrity/separation.h"

namespace canopy::integrity {

class Harshness {
 public:
  // Once an epoch.
  void learn(std::span<const Range> ranges, double time_limit_s);
  // The residuals that still speak for these ranges, counted as independent ones.
  Misfit earlier(std::span<const Range> ranges) const;

 private:
  bool is_like(std::span<const Range> ranges) const;

  Misfit misfit_;
  double overbound_m2_ = 0;  // of the typical range that it was measured on
};

}  // namespace canopy::integrity
