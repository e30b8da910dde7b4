// Whether the ranges leave room for two devices to stand as far from each other as those who expose a wide
// repeater.
#pragma once

#include <limits>
#include <optional>
#include <vector>

#include "base/types.h"

namespace canopy::integrity {

// Where the ranges and the barometers put a device.
struct RangedPlace {
  DeviceId device = 0;
  std::optional<Vec2> layout_m;  // from this device, with any rotation and mirror image
  double up_m = 0;
  double reach_m = std::numeric_limits<double>::infinity();  // from this device at most, failing a layout
  double layout_sigma_m = 0;
  std::vector<DeviceId> untied{};  // those who seem near it, though no chain of ranges shows that
  int party = 0;  // this epoch's ranges show that no ride has parted it from those of the same number
};

// Whether the ranges place a device so well that a signal elsewhere speaks against the signal.
bool is_firm(const RangedPlace& place);

// Notes the shortest chain of ranges between two devices.
void tie(RangedPlace& a, RangedPlace& b, double chain_m);

// Whether the layout has the two that far apart.
bool are_laid_apart(const RangedPlace& a, const RangedPlace& b);
// Likewise, without their heights.
bool are_spread(const RangedPlace& a, const RangedPlace& b);
// Whether they may stand so, since the layout may be folded wherever no chain of ranges holds it.
bool may_stand_apart(const RangedPlace& a, const RangedPlace& b);

}  // namespace canopy::integrity
