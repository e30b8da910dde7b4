// Where a hunt's faults happen: the sky, the radios and the venues.
#pragma once

#include "hunt/genome.h"
#include "world/scenario.h"

namespace canopy::hunt {

// The many sound devices are the hall, and the few that a fault singles out are the room. The room holds at
// most a fifth of anyone's neighbours, if all hear each other.
inline constexpr const char* kHall = "hall";
inline constexpr const char* kRoom = "room";
inline constexpr const char* kAnnex = "annex";  // a further venue that overlaps the hall

enum class Shape { kOpen, kHuddle, kTower, kLattice, kLine, kCrowd, kFarRoom, kFew, kSingle };

// A scenario with no events, inside the envelope. With `small`, it has so few devices that it can run for
// minutes.
world::Scenario draw_setting(Genome& genome, Shape shape, gnss::SystemSet systems, bool small);

}  // namespace canopy::hunt
