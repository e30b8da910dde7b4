// What the watch for a repeater reads from the grids and from the relative geometry.
#pragma once

#include "correlation/grid.h"
#include "correlation/sky.h"
#include "integrity/repeater.h"
#include "relative_nav/neighbourhood.h"

namespace canopy::device {

bool is_strong(const NamedGrid& named);

// One for each grid, which may be late or provisional. `origin` is this epoch's reference. Faint grids
// are placed only on demand, since that takes time.
std::vector<integrity::Sighting> sightings_of(std::span<const NamedGrid* const> grids,
                                              const Reference& origin, const Sky& sky, bool places_faint);

// Of this device, and then of its neighbours.
std::vector<integrity::RangedPlace> ranged_places(DeviceId self, std::span<const DeviceId> neighbours,
                                                  const relative_nav::Neighbourhood& neighbourhood);

}  // namespace canopy::device
