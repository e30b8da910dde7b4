// What the devices that cannot all be liars say of a fix.
#pragma once

#include "device/gate.h"

namespace canopy::device {

// Who sees the signal at the joint peaks.
struct Corroboration {
  Testimony by_peers;
  bool by_self = false;  // and it is sound
  // Liars that a fade hides may outweigh the rest and have them gated out. If so few hold much of the weight,
  // this is how far off the others may put the fix.
  double reach_m = 0;
  double least_bound_m = 0;  // that reach, if the others dissent, are outshone or see little

  // The peers' word, if it is sharp enough to tell this place from a repeater's nearby.
  Testimony firm() const {
    constexpr double kMostReachM = 70;
    return reach_m < kMostReachM ? by_peers : Testimony{};
  }
};

// `gated` was made from `candidates`, and they were picked from `heard` devices.
Corroboration corroborate(Contributions candidates, const Gated& gated, const Sky& sky,
                          const Suspects& suspects, std::size_t heard);

}  // namespace canopy::device
