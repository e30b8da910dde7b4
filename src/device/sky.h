// The satellites in view from a reference, and the replicas that match them.
#pragma once

#include "device/reference.h"
#include "gnss/navigation.h"
#include "hal/correlator.h"

namespace canopy::device {

inline constexpr std::size_t kMaxSatellites = 12;

// As seen at the reference's middle instant, from its place, at rest.
struct Satellite {
  int prn = 0;
  Vec3 direction = Vec3::Zero();  // east, north, up
  double pseudorange_m = 0;       // with the modelled atmosphere
  double rate_m_s = 0;
  double ionosphere_m = 0;
};

// The highest satellites, at most kMaxSatellites, in order of PRN.
using Sky = std::vector<Satellite>;

Sky sky_at(const gnss::NavigationData& navigation, const Reference& reference);

// One data bit of one satellite.
struct BitBlock {
  int bit = 0;  // counted from the start of the epoch on the satellite's clock, so the first are negative
  hal::Replica replica;
};

// The Doppler shift that the reference expects, on its own oscillator.
double expected_doppler_hz(const Satellite& satellite, const Reference& reference);

// The data bits that arrive wholly between `from_s` and `to_s` of the window.
std::vector<BitBlock> bit_blocks(const Satellite& satellite, const Reference& reference, double from_s,
                                 double to_s);

}  // namespace canopy::device
