#include "device/sky.h"

#include <algorithm>

#include "gnss/atmosphere.h"
#include "gnss/orbit.h"

namespace canopy::device {
namespace {

constexpr double kLeastElevationDeg = 6;

// Seconds of the satellite's clock that arrive in each second of GPS time.
double arrival_rate(const Satellite& satellite, const Reference& reference) {
  return 1 - (satellite.rate_m_s - satellite.direction.head<2>().dot(reference.velocity_m_s)) / kLightSpeed;
}

}  // namespace

Sky sky_at(const gnss::NavigationData& navigation, const Reference& reference) {
  const gnss::Geodetic place = gnss::to_geodetic(reference.ecef);
  const Mat3 to_enu = gnss::enu_from_ecef(place);
  const gnss::GpsTime time = reference.middle_time();
  Sky sky;
  for (int prn = 1; prn <= gnss::kMaxPrn; ++prn) {
    const gnss::Ephemeris* ephemeris = gnss::select_ephemeris(navigation, prn, time);
    if (ephemeris == nullptr) continue;
    const gnss::Sight sight = gnss::sight(*ephemeris, reference.ecef, time);
    const Vec3 direction = to_enu * sight.direction;
    if (!(direction.z() >= std::sin(kLeastElevationDeg * kRadPerDeg))) continue;
    const double ionosphere_m = gnss::ionosphere_delay_m(navigation.ionosphere, place, direction, time);
    sky.push_back({prn, direction,
                   sight.pseudorange_m + ionosphere_m + gnss::troposphere_delay_m(place, direction),
                   sight.rate_m_s, ionosphere_m});
  }
  while (sky.size() > kMaxSatellites) {
    sky.erase(std::ranges::min_element(sky, {}, [](const Satellite& s) { return s.direction.z(); }));
  }
  return sky;
}

double expected_doppler_hz(const Satellite& satellite, const Reference& reference) {
  return gnss::kCarrierHz * (arrival_rate(satellite, reference) / (1 + reference.clock_rate) - 1);
}

std::vector<BitBlock> bit_blocks(const Satellite& satellite, const Reference& reference, double from_s,
                                 double to_s) {
  const double doppler_hz = expected_doppler_hz(satellite, reference);
  const double per_local_s = 1 + doppler_hz / gnss::kCarrierHz;
  const double flight_s = satellite.pseudorange_m / kLightSpeed;
  const std::int64_t middle_sample = hal::sample_at_or_before(reference.middle);
  const double middle_past_sample_s =
      (static_cast<double>(reference.middle - hal::time_of_sample(middle_sample)) -
       static_cast<double>(middle_sample % 32 * 15625 % 32) / 32) *
      1e-9;

  std::vector<BitBlock> blocks;
  const int first = static_cast<int>(std::ceil((from_s - flight_s) / gnss::kBitS));
  const int end = static_cast<int>(std::floor((to_s - flight_s) / gnss::kBitS));
  blocks.reserve(std::max(0, end - first));
  for (int bit = first; bit < end; ++bit) {
    // Local seconds from the middle instant to the bit's edge, and to the first sample after the edge.
    const double edge_s = (bit * gnss::kBitS + flight_s - kMiddleS) / per_local_s;
    const double samples = std::ceil((edge_s + middle_past_sample_s) * hal::kSampleRateHz);
    const double start_s = samples / hal::kSampleRateHz - middle_past_sample_s;
    const double cycles = start_s * doppler_hz;
    blocks.push_back(
        {bit,
         {satellite.prn, middle_sample + static_cast<std::int64_t>(samples),
          std::max(0.0, (start_s - edge_s) * gnss::kChipRateHz), doppler_hz, cycles - std::floor(cycles)}});
  }
  return blocks;
}

}  // namespace canopy::device
