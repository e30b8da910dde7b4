#include "bulletin/floor.h"

namespace canopy::bulletin {
namespace {

// What a rough place and radius, and stairs between floors, add to the fix's own error.
constexpr double kEdgeSigmaM = 5;
constexpr double kLevelSigmaM = 1.5;
constexpr double kMostDeviations = 4;

}  // namespace

std::string likely_floor(const Venues& venues, const gnss::Geodetic& position, const Vec3& sigma_enu_m) {
  const Vec3 ecef = gnss::to_ecef(position);
  const double plane_m2 = sigma_enu_m.head<2>().squaredNorm() / 2 + square(kEdgeSigmaM);
  const double up_m2 = square(sigma_enu_m.z()) + square(kLevelSigmaM);
  std::string best;
  double least_misfit = square(kMostDeviations);
  for (const Venue& venue : venues) {
    const Vec3 middle = gnss::to_ecef({venue.place.lat_deg, venue.place.lon_deg, position.height_m});
    const double outside_m = std::max((ecef - middle).norm() - venue.radius_m, 0.0);
    for (const Floor& floor : venue.floors) {
      const double misfit =
          square(outside_m) / plane_m2 + square(position.height_m - kCarriedAtM - floor.height_m) / up_m2;
      if (!(misfit < least_misfit)) continue;
      least_misfit = misfit;
      best = floor.name;
    }
  }
  return best;
}

}  // namespace canopy::bulletin
