#include "integrity/measured_ionosphere.h"

#include "gnss/atmosphere.h"
#include "integrity/quantiles.h"

namespace canopy::integrity {
namespace {

constexpr double kMetresPerDeg = 111'000;

double bend_sigma_m(double bend_m_deg, const Vec3& direction) {
  return bend_m_deg * gnss::plane_gradient(direction).tail<2>().norm();
}

double lasting_sigmas() {
  static const double sigmas = std::sqrt(Quantiles::of_gaussian(kLastingRisk).line);
  return sigmas;
}

}  // namespace

// A storm may be on its way from one extreme to the other when it passes for calm.
MeasuredIonosphere MeasuredIonosphere::after(double age_s, double distance_m) const {
  const Vec3 extremes(kEnvelope.storm_level_m, kEnvelope.storm_slope_m_deg, kEnvelope.storm_slope_m_deg);
  const Vec3 rise = 2 * extremes * age_s / kEnvelope.storm_rise_s;
  const double slope_m_deg = plane.tail<2>().norm() + rise.tail<2>().norm();
  MeasuredIonosphere later = *this;
  later.bias += rise;
  later.bias[0] += slope_m_deg * distance_m / kMetresPerDeg;
  later.bend_m_deg = std::max(bend_m_deg, kBendShare * slope_m_deg);
  return later;
}

// The storm's hypothesis holds 7.1 m a degree, and a device's own ranges take away two thirds of that. The
// level does not count, since an all-clear's is about as vague as the model's.
double MeasuredIonosphere::vagueness() const {
  constexpr double kOpenMDeg = 2.5;
  return (bias + lasting_sigmas() * sigma).tail<2>().maxCoeff() / kOpenMDeg;
}

double MeasuredIonosphere::most_error_m(const Vec3& direction, const Vec3& other) const {
  const Vec3 gradient = gnss::plane_gradient(direction) - gnss::plane_gradient(other);
  const double variance_m2 = gradient.cwiseProduct(sigma).squaredNorm() +
                             square(bend_sigma_m(bend_m_deg, direction)) +
                             square(bend_sigma_m(bend_m_deg, other));
  return gradient.cwiseAbs().dot(bias) + lasting_sigmas() * std::sqrt(variance_m2);
}

std::vector<Pseudorange> MeasuredIonosphere::correct(std::span<const Pseudorange> ranges) const {
  std::vector<Pseudorange> corrected(ranges.begin(), ranges.end());
  for (Pseudorange& range : corrected) {
    const Vec3 gradient = gnss::plane_gradient(range.direction);
    range.advance_m += gradient.dot(plane);
    range.ionosphere_errors_m = gradient.cwiseProduct(sigma);
  }
  add_bend(corrected, bend_m_deg, venue_of(ranges, {}).expected_share);
  return corrected;
}

void add_bend(std::span<Pseudorange> ranges, double bend_m_deg, double least_share) {
  for (Pseudorange& range : ranges)
    range.shared_m2.overbound += square(bend_sigma_m(bend_m_deg, range.direction)) / least_share;
}

}  // namespace canopy::integrity
