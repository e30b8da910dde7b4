// Where this epoch's sky positions put each device in the layout's frame. They show where to look for a
// better fit of the ranges, and which place to doubt. They move devices only in a layout that its ranges
// leave loose.
#pragma once

#include "relative_nav/layout/layout.h"
#include "relative_nav/math/rotation_fit.h"
#include "relative_nav/measurements/survey.h"
#include "relative_nav/neighbourhood.h"

namespace canopy::relative_nav {

// East and north. Leaves out what names no known device or is not to be believed.
SkyPlaces by_slot(std::span<const SkyPosition> sky, const Survey& survey,
                  const BySlot<std::optional<double>>& heights_m, LocalNs instant);

// Each placed device's place, and its sky position.
MatchGroup matches_of(const SkyPlaces& sky, const Layout& layout);

struct FramedSky {
  SkyPlaces sky;
  BySlot<double> losses{};  // of the layout, given each sky place
};

// Takes the rotation and shift that suit the most devices.
FramedSky bring_into_frame(const SkyPlaces& sky, const Layout& layout);

// Whether devices that have ranged with each other are about that far apart by their sky positions too. Under
// one repeater they are not, and sky positions would draw a loose layout into one point.
bool sky_has_extent(const SkyPlaces& sky, const RangeGraph& graph);

}  // namespace canopy::relative_nav
