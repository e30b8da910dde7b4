// The position that a snapshot's measurements give, by the device's own solver, from a guess kilometres off.
#pragma once

#include "snapshot/view.h"

namespace canopy::snapshot {

// What is known besides the measurements.
struct Limits {
  std::optional<double> height_m;
  double late_s = 0;  // the most likely, and how far it may be off
  double time_limit_s = 0;
};

struct Fit {
  Guess guess;
  device::Bounds bounds;
  std::vector<gnss::SatelliteId> used;
  std::vector<gnss::SatelliteId> excluded;
  Vec2 velocity_m_s = Vec2::Zero();  // zero unless it stands out from the noise
  double climb_m_s = 0;              // likewise
  double climb_rate = 0;             // the part of the guess's clock rate that is that climb
  double time_bound_s = 0;           // on the error of `guess.late_s`
  bool knows_level = false;          // the Doppler shifts are sharp enough to give that velocity
  bool knows_climb = false;
};

// Nothing if the measurements are too few, or contradict each other or the limits.
std::optional<Fit> fit_position(const View& view, std::span<const Measurement> found, const Limits& limits);

}  // namespace canopy::snapshot
