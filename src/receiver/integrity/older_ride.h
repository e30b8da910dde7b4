// Tests for a ride that began before the window, by which satellites are still in their Doppler cells. The
// tests within the window share its classes of speed and direction.
#pragma once

#include <array>
#include <cmath>
#include <span>

#include "base/types.h"
#include "integrity/threats.h"

namespace canopy::integrity {

// A slower ride leaves the satellites in their cells, so no signal excludes it.
inline constexpr double kSlowestSeenMS = 11;
// Each test is for the speeds from one of these up to the one before it, and for one sector of directions. A
// direction and its opposite lose the same satellites.
inline constexpr std::array kSpeedsMS = {kEnvelope.ride_m_s, 70.0, 40.0, 22.0, kSlowestSeenMS};
// A window dates a ride if it excludes every older one from this speed on. A slower vehicle leaves enough
// satellites in their cells for the solution to read its speed.
inline constexpr double kDatingSpeedMS = kSpeedsMS[2];
inline constexpr int kSectors = 12;
// A walker's echoes and the reference's own error can hide this much of a ride's Doppler shift.
inline constexpr double kHiddenHz = 8;
// A carrier that is this far off is past a block's main lobe, and keeps at most the first sidelobe's power.
inline constexpr double kMainLobeHz = 41;
inline constexpr double kSidelobeShare = 0.047;
// The log-likelihood ratio that excludes a ride's start in the window, from the threat table.
inline const double kStartLimit = std::log(row_of(Threat::kRide).prior / row_of(Threat::kRide).risk);

// The speed towards a satellite, as a share of a ride's, along one edge of the sectors. `direction` is the
// east and north of the unit vector towards the satellite.
double closing(const Vec2& direction, int edge);

// What one satellite shows over a whole window, as log-likelihood ratios of "it is in its cell".
struct Presence {
  Vec2 direction = Vec2::Zero();
  double near_hz = kMainLobeHz;
  double near_ratio = 0;  // against a carrier that is `near_hz` off, or more
  double lost_ratio = 0;  // against one that has left the main lobe
};

// The highest speed of an older ride, relative to the reference, that the satellites leave open.
struct OlderRide {
  double speed_m_s = kEnvelope.ride_m_s;
  double if_tuned_m_s = kEnvelope.ride_m_s;  // if the reference's clock rate is known to be right
  // The least evidence against any ride from kDatingSpeedMS on, as a multiple of what excludes one. No bound
  // rests on it.
  double evidence = 0;
};
OlderRide older_ride(std::span<const Presence> satellites);

}  // namespace canopy::integrity
