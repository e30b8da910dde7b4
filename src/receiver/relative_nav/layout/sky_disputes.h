// Finds the sky positions that ranging speaks against, without a layout.
//
// A repeater's antenna stays where it is when its devices ride away. Their sky positions then agree with one
// another, with their old places and with their old ranges, and together these can bend a loose layout until
// the new ranges fit too. Agreement with the layout is therefore no test of a sky position. A disputed one
// neither guides the layout nor keeps old ranges in use.
#pragma once

#include "relative_nav/layout/layout.h"
#include "relative_nav/measurements/changes.h"

namespace canopy::relative_nav {

// Whether the two are no further apart than their usual noise explains.
bool may_be_one_antenna(const SkyPlace& a, const SkyPlace& b);
// All whose positions may be of that device's antenna, itself included. None if it has no position.
SlotSet at_antenna_of(int slot, const SkyPlaces& sky);

// Whether the ranges of the last `age_s` join this device to enough others that cannot be fellow riders under
// one repeater. A radio with few sessions may ask only such riders, so no silence would show their ride.
bool reaches_beyond_antenna(const SkyPlaces& sky, const RangeGraph& graph, double age_s);

// Whether the new ranges from those at the own antenna to the rest have stopped fitting. Each rider's ranges
// to its fellows still fit, so none of them need seem to have changed by itself.
bool has_left_antenna(const SkyPlaces& sky, std::span<const Check> checks);

// This device, and its recent partners that may share its antenna. None if it has no sky position.
SlotSet fellow_riders(const SkyPlaces& sky, const RangeGraph& graph);

// Both ends of each recent range that is too short for their sky positions, this device if it
// `seems_to_have_left`, and all that may share an antenna with one of those.
SlotSet disputed_sky(const SkyPlaces& sky, const RangeGraph& graph, bool seems_to_have_left);

}  // namespace canopy::relative_nav
