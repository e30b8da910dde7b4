// Measures how harsh the venue is, from the residuals of earlier epochs.
#pragma once

#include "integrity/separation.h"

namespace canopy::integrity {

class VenueNoise {
 public:
  // Once an epoch.
  void learn(std::span<const Pseudorange> ranges, double time_limit_s);
  // The residuals that still speak for these ranges, counted as independent ones.
  Earlier earlier(std::span<const Pseudorange> ranges) const;

 private:
  void learn_scatter(std::span<const Pseudorange> ranges, double time_limit_s);
  bool is_like(std::span<const Pseudorange> ranges) const;

  Earlier earlier_;
  double overbound_m2_ = 0;  // of the typical range that it was measured on
};

}  // namespace canopy::integrity
