// How far the device has moved from one epoch to the next, by its sensors, its Doppler shifts and its
// assistance. No position from a signal enters this.
#pragma once

#include <optional>

#include "integrity/place.h"

namespace canopy::integrity {

// No sensor feels a steady vehicle, so only the envelope's limit on its speed is always true.
inline constexpr double fastest_ride_m(double seconds) { return kEnvelope.ride_m_s * std::max(seconds, 0.0); }

// The displacements are in the Earth's frame.
struct Stride {
  double elapsed_s = 0;
  Vec3 walked_m = Vec3::Zero();    // by the sensors
  Vec3 reckoned_m = Vec3::Zero();  // the same with the ride that the Doppler shifts have shown
  // By an assistance that follows the device. It holds every ride, and the assistance's own faults too.
  std::optional<Vec3> assisted_m{};
  double wander_m = 0;  // the most by which any sum of those errs without a fault
  // In the last second, by a window that gave no place and yet showed most satellites.
  std::optional<Vec3> glimpsed_m{};
};

}  // namespace canopy::integrity
