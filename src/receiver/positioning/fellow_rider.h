// Whether this device moves as its pool does, by its own carriers. A layout takes many seconds to follow a
// train that starts gently, and until then has all its devices at one velocity.
#pragma once

#include "positioning/sum.h"

namespace canopy::device {

// The log odds of the own grid for the pool's velocity, against any that a fix may not state in its place.
double fellow_rider_log_odds(const Contribution& own, const Sum& pool, const Sky& sky);

// This device's velocity by its own grid, if that makes any likelier than the pool's. The alignments took it
// to be `aligned_m_s`. `has_parted` if the pool has just sped up, no range ties the device to it, the
// own window has lost most of its signal, and what is left leans against the pool's velocity.
std::optional<Vec2> likelier_velocity_m_s(const Contribution& own, const Sum& pool, const Sky& sky,
                                          const Vec2& aligned_m_s, bool has_parted = false);

}  // namespace canopy::device
