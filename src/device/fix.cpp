#include "device/fix.h"

namespace canopy::device {
namespace {

// What band-limiting and quantisation cost.
constexpr double kFrontEndLossDb = 0.1;

// A bound this wide rests on peaks too weak or too few to contradict each other. More than one may then be
// false, anywhere across its image.
double with_false_peaks(double bound_m) {
  constexpr double kLinearM = 250;
  constexpr double kImageM = 5 * kTapM;
  return bound_m > kLinearM ? bound_m + kImageM : bound_m;
}

hal::SatelliteReading read_satellite(const Satellite& satellite, const JointImage& image, double advance_m,
                                     double doppler_hz) {
  hal::SatelliteReading reading;
  reading.prn = satellite.id.prn;
  reading.system = satellite.id.system;
  reading.pseudorange_m = satellite.pseudorange_m + satellite.rate_m_s * kMiddleToFixS - advance_m;
  const gnss::Signal& signal = gnss::signal_of(satellite.id);
  const double periods = -reading.pseudorange_m / gnss::kChipM / signal.code_chips;
  reading.code_phase_chips =
      std::fmod((periods - std::floor(periods)) * signal.code_chips, signal.code_chips);
  reading.doppler_hz = doppler_hz - satellite.rate_m_s / gnss::kWavelengthM;
  reading.cn0_dbhz =
      10 * std::log10(image.power / gnss::kBitS / signal.tracked_share() / image.shape->band_share()) +
      kFrontEndLossDb;
  reading.elevation_deg = std::asin(satellite.direction.z()) / kRadPerDeg;
  reading.azimuth_deg =
      std::fmod(std::atan2(satellite.direction.x(), satellite.direction.y()) / kRadPerDeg + 360, 360);
  return reading;
}

// Whether most of the weight is in slices that were integrated over several data bits.
bool is_coherent(Contributions contributions, const Joint& joint) {
  constexpr float kLeastGain = 2;
  double balance = 0;
  for (std::size_t i = 0; i < contributions.size(); ++i) {
    for (std::size_t s = 0; s < joint.images.size(); ++s) {
      balance += contributions[i]->slices[s].gain >= kLeastGain ? joint.weights[i][s] : -joint.weights[i][s];
    }
  }
  return balance > 0;
}

}  // namespace

hal::Fix make_fix(const Setting& setting, Contributions contributions, const Joint& joint,
                  const Solution& solution) {
  const Vec3 carried_m_s(solution.velocity_m_s.x(), solution.velocity_m_s.y(), 0);
  const Vec3 offset_m = solution.position_m + setting.travel_m + carried_m_s * kMiddleToFixS;
  const Bounds bounds = bound_error(solution, setting.geometry);

  hal::Fix fix;
  for (const Contribution* contribution : contributions) {
    fix.grids.push_back(contribution->id);
    if (contribution->id.device != setting.self) ++fix.peers;
  }
  fix.coherent = is_coherent(contributions, joint);
  fix.position = gnss::to_geodetic(setting.reference.moved(offset_m).ecef);
  fix.bound_h_m = std::max(with_false_peaks(bounds.horizontal_m), setting.least_bound_m);
  fix.bound_v_m = bounds.vertical_m;
  fix.confidence = std::min(bounds.confidence, setting.most_confidence);
  fix.sigma_enu_m = bounds.sigma_m;
  if (solution.excluded_prn != 0) fix.exclude({gnss::System::kGps, solution.excluded_prn});
  fix.velocity_enu_m_s = carried_m_s;
  fix.velocity_enu_m_s.head<2>() += (setting.velocity_m_s + setting.travel_m.head<2>() / kMiddleToFixS) / 2;
  for (std::size_t i = 0; i < solution.used.size(); ++i) {
    const Satellite& satellite = setting.sky[solution.used[i]];
    fix.satellites.push_back(read_satellite(
        satellite, joint.images[solution.used[i]],
        satellite.direction.dot(offset_m) + solution.residuals_m[i],
        satellite.direction.dot(fix.velocity_enu_m_s) / gnss::kWavelengthM + solution.residuals_hz[i]));
  }
  return fix;
}

}  // namespace canopy::device
