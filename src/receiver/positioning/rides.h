// Reads from a device's window and from a sum of grids how far an unnoticed ride can have gone.
#pragma once

#include "correlation/window.h"
#include "positioning/fix.h"

namespace canopy::device {

using integrity::kWalkingMS;

// `grid` has the levels of the tracks, and `sky` is that of its reference. All carriers are `offset_hz` above
// that reference's. Only the blocks of the first `parts` are read.
integrity::OwnRide own_ride(const Grid& grid, std::span<const BlockSeries> tracks, std::size_t parts,
                            const Sky& sky, double offset_hz);

// What that window leaves open about the setting's travel to the fix.
OwnReach own_reach(const integrity::OwnRide& window, const Setting& setting, const std::optional<Sum>& pool);

// What a host tells its guests of that window. Nothing if it may have been riding all along.
std::optional<std::uint8_t> stated_reach_m(const integrity::OwnRide& window);
// What that leaves open about the host's travel to the fix, as this device has it.
std::optional<double> hosts_reach_m(const Grid& grid, const Alignment& alignment);

// Of a ride of the whole pool, by its power.
double pool_ride_m(const Sum& pool, const Setting& setting, const integrity::Suspects& suspects = {});

// The most that a ride adds to the way from the pool's signal to this device at the fix's instant.
double ride_reach_m(const OwnReach& own, double by_power_m, const Geometry& geometry);
// The same without the signals that this rung of wrong peers, or a doubt of the own, lets be a repeater's.
double suspects_ride_m(const Sum& pool, const Setting& setting, std::size_t rung, const Geometry& geometry);
// The geometry with the reaches that calm accelerometers leave to a level ride, if any is shorter.
std::optional<Geometry> if_calm(Geometry geometry);

// From the mean time of a sum's signal to the fix's instant.
double signal_to_fix_s(const Sum& sum);

}  // namespace canopy::device
