// The noise-free part of a scan: the power of its blocks at every lag, summed.
#pragma once

#include "generator/correlator/response.h"

namespace canopy::generator {

// Different satellites add in power: their cross terms average out over the blocks.
class ScanEnergy {
 public:
  // Adds one block, scaled as the correlator scales it. Returns the thermal noise's power on that scale.
  float add(std::span<const Term> terms, float fill);
  const hal::LagProfile& finish();

 private:
  // A strong satellite's leak over the blocks in which it keeps its place.
  struct Leak {
    std::shared_ptr<const CodeCorrelation> values;
    double first_lag_chips = 0;
    double power = 0;
    double weighted_drift_chips = 0;
  };

  void add_peak(std::span<const Term> terms, float scale);
  void hold_leak(const Term& term, float power);
  void add_leak(const Leak& leak);

  hal::LagProfile energy_{};
  float flat_ = 0;  // the same at every lag
  std::vector<Leak> leaks_;
};

}  // namespace canopy::generator
