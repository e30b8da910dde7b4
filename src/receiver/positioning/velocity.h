// The velocity of a fix, and which of its components the device knows.
#pragma once

#include "positioning/fix.h"

namespace canopy::device {

struct Velocity {
  // The best guess of every component. The satellites' Doppler shifts are referred to it, known or not.
  Vec3 enu_m_s = Vec3::Zero();
  bool is_outrun = false;  // the sums' Doppler shifts are of another velocity
  bool knows_level = false;
  bool knows_climb = false;
};

bool is_tied_to_pool(const Setting& setting);

double climb_m_s(const Setting& setting, const Sums& sums);

// `sum` is the one of `sums` that has the larger weight in the fix.
Velocity velocity_of(const Setting& setting, const Sums& sums, const Sum& sum);

}  // namespace canopy::device
