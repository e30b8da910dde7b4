// Measures how harsh the venue is, and whether the ionosphere has a storm, from the residuals of earlier
// epochs.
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

// A storm lasts, and noise hides it in single epochs. The pool shows one that the own grid alone does not.
class StormMemory {
 public:
  // Once an epoch, with the best ranges that it had and their storm_by_misfit().
  void learn(std::span<const Pseudorange> ranges, double time_limit_s, double by_misfit = kNoStorm);
  // At the start of each epoch.
  void tell(const std::optional<MeasuredIonosphere>& measured) { measured_ = measured; }
  bool is_shown() const { return evidence_ >= kPlainStormEvidence || (measured_ && !measured_->is_clear); }
  // With the evidence of the last epochs, or this epoch's misfit if that says more.
  Earlier added_to(Earlier earlier, double by_misfit = kNoStorm) const;

 private:
  double evidence_ = 0;
  std::optional<MeasuredIonosphere> measured_;
};

}  // namespace canopy::integrity
