// What the residuals of the ranges and of the sky say against the layout, device by device.
#pragma once

#include "relative_nav/bound/term.h"
#include "relative_nav/clocks/own_delay.h"

namespace canopy::relative_nav {

struct Doubts {
  SlotSet too_near;     // some range of theirs is too short, so they may be nearer to any peer than they seem
  SlotSet unsettled;    // their places may have followed a ride that they took no part in
  double excess_m = 0;  // few blocked paths are longer than the layout by more

  SlotSet confirmed;  // their grids hold their signal, and clearly agree with their places
  SlotSet elsewhere;  // their sky positions contradict their places
  // This device may have ridden under a repeater, whose antenna stays where it is, and these may share that
  // signal.
  SlotSet at_own_antenna;
  double from_antenna_m = 0;     // how far it can have gone, by its signal's delay
  double repeated_ride_m = 0;    // as in GeometryError
  BySlot<Vec2> sky_residuals_m;  // in the frame
};

// Where the own sky position lies from this device's place, east and north, with its usual noise. None if
// there is no such position, or if the place has leapt.
std::optional<SkyPlace> own_sky_residual(const LayoutTracker& tracker, const Orientation& orientation);

Doubts doubts_of(const Problem& problem, const IfRepeated& if_repeated = {});

}  // namespace canopy::relative_nav
