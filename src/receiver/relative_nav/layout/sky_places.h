// Where this epoch's sky positions put each device in the layout's frame. They show where to look for a
// better fit of the ranges, and which place to doubt, but never move a device within the minimum that it is
// in.
#pragma once

#include "relative_nav/layout/layout.h"
#include "relative_nav/math/rotation_fit.h"
#include "relative_nav/measurements/survey.h"
#include "relative_nav/neighbourhood.h"

namespace canopy::relative_nav {

struct SkyPlace {
  Vec2 position_m = Vec2::Zero();
  double variance_m2 = 0;  // on each axis

  double chi2(const Vec2& at_m) const { return (at_m - position_m).squaredNorm() / variance_m2; }
  // By four deviations, which noise does once in 3,000.
  bool is_elsewhere(const Vec2& at_m) const { return chi2(at_m) > 4 * 4; }
};

using SkyPlaces = BySlot<std::optional<SkyPlace>>;

// East and north. Leaves out what names no known device or is not to be believed.
SkyPlaces by_slot(std::span<const SkyPosition> sky, const Survey& survey);

// Each placed device's place, and its sky position.
MatchGroup matches_of(const SkyPlaces& sky, const Layout& layout);

struct FramedSky {
  SkyPlaces sky;
  double loss = 0;  // of the layout, given the sky
};

// Takes the rotation and shift that suit the most devices.
FramedSky bring_into_frame(const SkyPlaces& sky, const Layout& layout);

}  // namespace canopy::relative_nav
