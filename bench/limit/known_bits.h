// Coherent integration for a receiver that is handed the data bits.
#pragma once

#include "device/window.h"
#include "gnss/navigation.h"

namespace canopy::limit {

// Replaces the taps of the window's slices, which have their levels. The device's own integrator is given
// every bit of the window, where the device has only its peers' estimate of the first half.
void integrate_with_known_bits(const gnss::NavigationData& flown, const device::Window& window,
                               device::Grid& grid);

}  // namespace canopy::limit
