// What the hypothesis that the own signal has been moved amounts to in one epoch.
#pragma once

#include <vector>

#include "integrity/protection_level.h"

namespace canopy::integrity {

// A place east, north and up of the reference, and how far from it the device can be.
struct Region {
  Vec3 centre_m = Vec3::Zero();
  double level_m = kUnbounded;
  double vertical_m = kUnbounded;

  ProtectionLevels levels_about(const Vec3& fix_m, Threat threat) const {
    const Vec3 apart_m = centre_m - fix_m;
    return {{apart_m.head<2>().norm() + level_m, threat}, {std::abs(apart_m.z()) + vertical_m, threat}};
  }
};

struct OwnDoubt {
  bool is_open = false;
  bool is_displaced = false;    // the signal has jumped, or peers have contradicted it
  std::size_t wrong_peers = 0;  // beside it, if that is more than the census says
  // Each holds the device at the signal's instant, and rests neither on the own signal nor on the pool.
  std::vector<Region> regions{};

  // The levels about `fix_m` that the best of the regions gives.
  ProtectionLevels levels_about(const Vec3& fix_m) const {
    ProtectionLevels levels = ProtectionLevels::unbounded(Threat::kOwnSignal);
    for (const Region& region : regions) levels.narrow(region.levels_about(fix_m, Threat::kOwnSignal));
    return levels;
  }
};

}  // namespace canopy::integrity
