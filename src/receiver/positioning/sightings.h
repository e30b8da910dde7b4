// What the monitor reads from the grids and from the relative geometry.
#pragma once

#include "correlation/grid.h"
#include "correlation/sky.h"
#include "integrity/own_doubt.h"
#include "integrity/place.h"
#include "integrity/repeater.h"
#include "relative_nav/neighbourhood.h"

namespace canopy::device {

// Peaks that prove a lock all lie within their slices, which places the signal this near to the reference.
inline constexpr double kLockedM = 1.5 * gnss::kChipM;

// Whether most satellites are in the Doppler cells where the sender looked, with more than a sidelobe's
// power.
bool shows_most(const Grid& grid);
// The same, with over half of the power that its levels expect.
bool holds_its_levels(const Grid& grid);
bool is_strong(const NamedGrid& named);

// A place that the link's range keeps this device near, though any `wrong` of these peers are wrong. None if
// the range is not known, or too few of them have signal.
std::optional<integrity::Place> place_in_reach(std::span<const NamedGrid* const> peers,
                                               const Reference& origin, double link_range_m,
                                               std::size_t wrong);

// Where each peer's lock and this epoch's ranges to it put this device, however far that is from its own
// signal. That is likely and no more, so it may narrow no bound.
struct RegionByPeer {
  DeviceId peer = 0;
  integrity::Region region;
};
std::vector<RegionByPeer> regions_by_peers(DeviceId self, std::span<const NamedGrid* const> grids,
                                           const Reference& origin,
                                           const relative_nav::Neighbourhood& neighbourhood);

// One such region, for which peers that have a fix count too. Most of the peers, and more than `wrong`, put
// the device at least as far from `origin`. None if too few have a place, or ranges reach none of those.
std::optional<integrity::Region> place_among(DeviceId self, std::span<const NamedGrid* const> grids,
                                             const Reference& origin,
                                             const relative_nav::Neighbourhood& neighbourhood,
                                             std::size_t wrong);

// For the test of a wide repeater: this device, and then its neighbours, as the ranges place them. `exposing`
// are those whose links may be a witness's, sorted by id.
std::vector<integrity::Observed> ranged_devices(DeviceId self, std::span<const DeviceId> neighbours,
                                                std::span<const DeviceId> exposing,
                                                const relative_nav::Neighbourhood& neighbourhood);

// Adds what the latest grid of each device shows. `origin` is this epoch's reference, and `timely` are the
// places of the grids of this epoch's fusion.
void add_signals(std::span<integrity::Observed> devices, std::span<const NamedGrid* const> grids,
                 const Reference& origin, const Sky& sky, std::span<const relative_nav::SkyPosition> timely);

}  // namespace canopy::device
