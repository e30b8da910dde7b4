#include "correlation/sky.h"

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

void keep_highest(Sky& sky, bool pilots, std::size_t most) {
  const auto counts = [&](const Satellite& s) { return gnss::signal_of(s.id).has_pilot() == pilots; };
  for (auto count = static_cast<std::size_t>(std::ranges::count_if(sky, counts)); count > most; --count)
    sky.erase(std::ranges::min_element(sky, {},
                                       [&](const Satellite& s) { return counts(s) ? s.direction.z() : 2; }));
}

// Where a pilot's tiered code is when the satellite's clock reads `since_s` past the epoch, in GPS time.
double tiered_phase_chips(const gnss::Signal& signal, Epoch epoch, double since_s) {
  const double period_ms = signal.tiered_period_ms();
  const double ms =
      static_cast<double>((epoch - signal.behind_gps_s) * 1000 % signal.tiered_period_ms()) + since_s * 1e3;
  return (ms - std::floor(ms / period_ms) * period_ms) * gnss::kChipsPerMs;
}

}  // namespace

Viewpoint::Viewpoint(const Reference& reference)
    : ecef_(reference.ecef),
      place_(gnss::to_geodetic(ecef_)),
      to_enu_(gnss::enu_from_ecef(place_)),
      time_(reference.middle_time()) {}

std::optional<Satellite> Viewpoint::see(const gnss::Ephemeris& record,
                                        const gnss::Klobuchar& ionosphere) const {
  const gnss::Sight sight = gnss::sight(record, ecef_, time_);
  const Vec3 direction = to_enu_ * sight.direction;
  if (!(direction.z() >= std::sin(kLeastElevationDeg * kRadPerDeg))) return std::nullopt;
  const double ionosphere_m = gnss::ionosphere_delay_m(ionosphere, place_, direction, time_);
  return Satellite{record.id(),
                   direction,
                   sight.pseudorange_m + ionosphere_m + gnss::troposphere_delay_m(place_, direction),
                   sight.rate_m_s,
                   gnss::ionosphere_errors_m(ionosphere, place_, direction, time_),
                   gnss::excess_sigma_m(record)};
}

bool Sky::has(gnss::System system) const {
  return std::ranges::any_of(*this,
                             [&](const Satellite& satellite) { return satellite.id.system == system; });
}

Sky sky_at(const gnss::NavigationData& navigation, const Reference& reference, gnss::SystemSet systems) {
  const Viewpoint viewpoint(reference);
  Sky sky;
  for (const gnss::Ephemeris* record : gnss::select_ephemerides(navigation, reference.middle_time())) {
    if (!systems.contains(record->system)) continue;
    if (const auto satellite = viewpoint.see(*record, navigation.ionosphere)) sky.push_back(*satellite);
  }
  keep_highest(sky, false, kMaxGpsSatellites);
  keep_highest(sky, true, kMaxPilots);
  return sky;
}

void place_reading(hal::SatelliteReading& reading, const Satellite& satellite, double pseudorange_m) {
  reading.prn = satellite.id.prn;
  reading.system = satellite.id.system;
  reading.pseudorange_m = pseudorange_m;
  const int code_chips = gnss::signal_of(satellite.id).code_chips;
  const double periods = -pseudorange_m / gnss::kChipM / code_chips;
  reading.code_phase_chips = std::fmod((periods - std::floor(periods)) * code_chips, code_chips);
  reading.elevation_deg = std::asin(satellite.direction.z()) / kRadPerDeg;
  reading.azimuth_deg =
      std::fmod(std::atan2(satellite.direction.x(), satellite.direction.y()) / kRadPerDeg + 360, 360);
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
  // `samples` counts from the middle one. The result is the block's start in local seconds from the middle.
  const auto add_block = [&](int number, std::int64_t samples) {
    const double start_s = static_cast<double>(samples) / hal::kSampleRateHz - middle_past_sample_s;
    // The carrier's frequency is that of the block's middle, and its phase is right there.
    const double centre_s = start_s + gnss::kBitS / 2;
    const double ramp_hz_s = -reference.clock_ramp * gnss::kCarrierHz;
    const double extra_hz = reference.carrier_offset_hz + ramp_hz_s * centre_s;
    const double cycles = start_s * (doppler_hz + extra_hz) - ramp_hz_s * square(centre_s) / 2;
    blocks.push_back({number,
                      {satellite.id.prn, middle_sample + samples, 0, doppler_hz + extra_hz,
                       cycles - std::floor(cycles), satellite.id.system}});
    return start_s;
  };
  blocks.reserve(static_cast<std::size_t>(std::max(0.0, to_s - from_s) / gnss::kBitS) + 1);
  if (const gnss::Signal& signal = gnss::signal_of(satellite.id); signal.has_pilot()) {
    const std::int64_t first_ms = (reference.local_at(from_s) + kNsPerMs - 1) / kNsPerMs;
    const std::int64_t last_start =
        hal::sample_at_or_before(reference.local_at(to_s)) - hal::kSamplesPerBlock;
    for (std::int64_t sample = first_ms * hal::kSamplesPerMs; sample <= last_start;
         sample += hal::kSamplesPerBlock) {
      const double start_s = add_block(static_cast<int>(blocks.size()), sample - middle_sample);
      blocks.back().replica.code_phase_chips =
          tiered_phase_chips(signal, reference.epoch, kMiddleS - flight_s + start_s * per_local_s);
    }
    return blocks;
  }
  const int first = static_cast<int>(std::ceil((from_s - flight_s) / gnss::kBitS));
  const int end = static_cast<int>(std::floor((to_s - flight_s) / gnss::kBitS));
  for (int bit = first; bit < end; ++bit) {
    // Local seconds from the middle instant to the bit's edge. The block starts at the next sample.
    const double edge_s = (bit * gnss::kBitS + flight_s - kMiddleS) / per_local_s;
    const double start_s = add_block(
        bit, static_cast<std::int64_t>(std::ceil((edge_s + middle_past_sample_s) * hal::kSampleRateHz)));
    blocks.back().replica.code_phase_chips = std::max(0.0, (start_s - edge_s) * gnss::kChipRateHz);
  }
  return blocks;
}

}  // namespace canopy::device
