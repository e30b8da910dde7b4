// The layout in three dimensions, from the ranges alone. The flat layout takes its heights from the
// barometers, so it can bend or fold in any way where they hide or feign several levels.
#pragma once

#include "relative_nav/layout/layout.h"

namespace canopy::relative_nav {

// The places of the flat layout's devices. The third axis is up or down, and the other two have any rotation
// and handedness.
using SolidLayout = BySlot<Vec3>;

// Empty unless three dimensions fit the ranges better than `flat` does, and decisively so among many devices.
// Otherwise it holds that one shape, in each tilt that the barometers leave likely.
std::vector<SolidLayout> fit_solid(const RangeGraph& graph, const Layout& flat,
                                   const BySlot<std::optional<double>>& heights_m);

// Fits the solid layout in every epoch while there is one, and otherwise as often as its cost allows.
class SolidTracker {
 public:
  // `is_unsettled` if the flat layout is new or contradicted.
  void update(const RangeGraph& graph, const Layout& flat, const BySlot<std::optional<double>>& heights_m,
              bool is_unsettled);
  std::span<const SolidLayout> tilts() const { return tilts_; }

 private:
  std::vector<SolidLayout> tilts_;
  BySlot<std::optional<double>> heights_m_;  // of the last epoch
  double epochs_to_fit_ = 0;
};

}  // namespace canopy::relative_nav
