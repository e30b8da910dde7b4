// The satellites in view from a reference, and the replicas that match them.
#pragma once

#include "correlation/reference.h"
#include "gnss/geodesy.h"
#include "gnss/known_bits.h"
#include "gnss/navigation.h"
#include "hal/correlator.h"
#include "hal/output.h"

namespace canopy::device {

// What a grid has room for.
inline constexpr std::size_t kMaxGpsSatellites = 12;
inline constexpr std::size_t kMaxPilots = 24;
inline constexpr std::size_t kMaxSatellites = kMaxGpsSatellites + kMaxPilots;

// As seen at the reference's middle instant, from its place, at rest.
struct Satellite {
  gnss::SatelliteId id;
  Vec3 direction = Vec3::Zero();  // east, north, up
  double pseudorange_m = 0;       // with the modelled atmosphere
  double rate_m_s = 0;
  Vec3 ionosphere_errors_m = Vec3::Zero();  // as gnss::ionosphere_errors_m() gives them
  double excess_sigma_m = 0;  // of its range, where its record predicts a worse error than is usual
  gnss::KnownBits bits{};     // only in the sky of a window
};

// A reference's place and middle instant.
class Viewpoint {
 public:
  explicit Viewpoint(const Reference& reference);
  // Nothing if the satellite is too low to use.
  std::optional<Satellite> see(const gnss::Ephemeris& record, const gnss::Klobuchar& ionosphere) const;

 private:
  Vec3 ecef_;
  gnss::Geodetic place_;
  Mat3 to_enu_;
  gnss::GpsTime time_;
};

// The highest satellites, as many as a grid has room for, in order of id.
struct Sky : std::vector<Satellite> {
  using vector::vector;
  // The systems that the device looks for, whether or not it has records of them.
  gnss::SystemSet sought;

  bool has(gnss::System system) const;
};

Sky sky_at(const gnss::NavigationData& navigation, const Reference& reference,
           gnss::SystemSet systems = {gnss::System::kGps});

// Gives a reading its satellite, that satellite's direction, a pseudorange at a whole second, and the code
// phase that follows from it.
void place_reading(hal::SatelliteReading& reading, const Satellite& satellite, double pseudorange_m);

// One GPS data bit, or as long a stretch of a pilot.
struct BitBlock {
  int bit = 0;  // counted from the start of the epoch on the satellite's clock, so the first are negative. A
                // pilot's count from zero
  hal::Replica replica;
};

// The Doppler shift that the reference expects, on its own oscillator.
double expected_doppler_hz(const Satellite& satellite, const Reference& reference);

// The data bits that arrive wholly between `from_s` and `to_s` of the window. All pilots' blocks start
// together, on whole milliseconds of the oscillator.
std::vector<BitBlock> bit_blocks(const Satellite& satellite, const Reference& reference, double from_s,
                                 double to_s);

}  // namespace canopy::device
