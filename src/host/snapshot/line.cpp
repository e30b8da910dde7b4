#include "snapshot/line.h"

#include "correlation/sky.h"

namespace canopy::snapshot {
namespace {

// Noise is listed for one satellite in 1,000, which may have had three looks.
constexpr double kListedChance = 1e-3 / 3;
constexpr std::size_t kLeastListed = 4;  // as every fix has

// The fit weighs a doubtful peak against the others, and its bounds allow for a wrong one. A reader of the
// line would take it for a measurement.
std::vector<const Measurement*> listed(const Fit& fit, std::span<const Measurement> found) {
  std::vector<const Measurement*> used;
  used.reserve(fit.used.size());
  for (const gnss::SatelliteId id : fit.used)
    used.push_back(&*std::ranges::find(found, id, [](const Measurement& one) { return one.signal.id; }));
  while (used.size() > kLeastListed) {
    const auto faintest = std::ranges::max_element(used, {}, &Measurement::chance);
    if ((*faintest)->chance < kListedChance) break;
    used.erase(faintest);
  }
  return used;
}

}  // namespace

hal::Fix fix_as_recorded(const Fit& fit, std::span<const Measurement> found) {
  hal::Fix fix;
  fix.position = gnss::to_geodetic(fit.guess.ecef);
  fix.sound_bound_h_m = fix.bound_h_m = fit.bounds.horizontal_m;
  fix.sound_bound_v_m = fix.bound_v_m = fit.bounds.vertical_m;
  fix.confidence = fit.bounds.accuracy.confidence;
  fix.radius95_m = fit.bounds.accuracy.radius95_m;
  fix.height95_m = fit.bounds.accuracy.height95_m;
  fix.sigma_enu_m = fit.bounds.accuracy.sigma_m;
  fix.velocity_enu_m_s << fit.velocity_m_s, fit.climb_m_s;
  fix.set_known_velocity(fit.knows_level, fit.knows_climb);
  for (const gnss::SatelliteId id : fit.excluded) fix.exclude(id);
  for (const Measurement* used : listed(fit, found)) {
    const gnss::SatelliteId id = used->signal.id;
    fix.satellites.push_back({.prn = id.prn,
                              .code_phase_chips = used->signal.code_phase_chips,
                              .doppler_hz = used->signal.doppler_hz,
                              .cn0_dbhz = used->cn0_dbhz,
                              .system = id.system});
  }
  return fix;
}

hal::Fix fix_of_epoch(const View& view, const Fit& fit, std::span<const Measurement> found, Epoch epoch) {
  const View then = view.with(fit.guess);
  const double ahead_s = gnss::GpsTime{epoch + 1, 0} - then.time();
  hal::Fix fix = fix_as_recorded(fit, found);
  const Vec3 moved_m = fix.velocity_enu_m_s * ahead_s;
  fix.position = gnss::to_geodetic(fit.guess.ecef + gnss::enu_from_ecef(fix.position).transpose() * moved_m);
  // A vehicle may start or stop at once, so the velocity improves the position and not its bounds.
  const double reach_m = integrity::kEnvelope.ride_m_s * (std::abs(ahead_s) + fit.time_bound_s);
  fix.sound_bound_h_m = fix.bound_h_m += reach_m + moved_m.norm();
  fix.sound_bound_v_m = fix.bound_v_m += reach_m + std::abs(moved_m.z());

  const std::vector<device::JointImage> images = then.images(found);
  for (std::size_t s = 0; s < images.size(); ++s) {
    const device::Satellite& satellite = then.sky()[s];
    const auto reading = std::ranges::find(fix.satellites, satellite.id, &hal::SatelliteReading::id);
    if (reading == fix.satellites.end()) continue;
    device::place_reading(*reading, satellite,
                          satellite.pseudorange_m + satellite.rate_m_s * ahead_s - images[s].advance_m -
                              satellite.direction.dot(moved_m));
    reading->doppler_hz =
        (reading->doppler_hz + gnss::kCarrierHz) * (1 + fit.guess.clock_rate - fit.climb_rate) -
        gnss::kCarrierHz;
  }
  return fix;
}

}  // namespace canopy::snapshot
