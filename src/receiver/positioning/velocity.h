// The velocity of a fix, and which of its components the device knows.
#pragma once

#include "positioning/fix.h"

namespace canopy::device {

struct Velocity {
  Vec3 enu_m_s = Vec3::Zero();  // known or not
  // The satellites' Doppler shifts are referred to this one. It differs where the velocity is not known, and
  // the carriers speak against it.
  Vec3 doppler_m_s = Vec3::Zero();
  bool is_outrun = false;  // the sums' Doppler shifts are of another velocity
  bool knows_level = false;
  bool knows_climb = false;
};

bool is_tied_to_pool(const Setting& setting);

double climb_m_s(const Setting& setting, const Sums& sums);

// `sum` is the one of `sums` that has the larger weight in the fix.
Velocity velocity_of(const Setting& setting, const Sums& sums, const Sum& sum);

}  // namespace canopy::device
