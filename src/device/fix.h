// From a set of grids to a fix. Pure, so that a replay gives the same answer.
#pragma once

#include "device/position.h"

namespace canopy::device {

// Everything besides the grids and their alignments that a fix depends on.
struct Setting {
  DeviceId self = 0;
  Reference reference;
  Sky sky;
  Priors priors;
  Vec2 velocity_m_s = Vec2::Zero();  // this device's at the middle instant, as the alignments assumed it
  Vec3 travel_m = Vec3::Zero();      // from there to the fix's instant, likewise
  neighbourhood::GeometryError geometry;
  double most_confidence = 1;
  double least_bound_m = 0;
};

// A wider bound than this is of no use.
inline constexpr double kWidestBoundM = 1400;

// `joint` is the sum of `contributions`, and `solution` is solved from it.
hal::Fix make_fix(const Setting& setting, Contributions contributions, const Joint& joint,
                  const Solution& solution);

// The setting and the alignments, for an audit.
Bytes record_alignment(const Setting& setting, Contributions contributions);

}  // namespace canopy::device
