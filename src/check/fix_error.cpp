#include "check/fix_error.h"

#include <GeographicLib/LocalCartesian.hpp>

namespace canopy::check {

Vec3 offset_enu_m(const Place& origin, const Place& place) {
  Vec3 offset;
  GeographicLib::LocalCartesian(origin.lat_deg, origin.lon_deg, origin.height_m)
      .Forward(place.lat_deg, place.lon_deg, place.height_m, offset.x(), offset.y(), offset.z());
  return offset;
}

FixError fix_error(const Place& truth, const Place& fix) {
  // The chord at the truth's height, since the tangent plane alone would put the antipode at zero.
  return {offset_enu_m(truth, {fix.lat_deg, fix.lon_deg, truth.height_m}).norm(),
          std::abs(fix.height_m - truth.height_m)};
}

double code_phase_error_m(double true_chips, double chips) {
  constexpr double kCodeChips = 1023;
  constexpr double kChipM = kLightSpeed / 1.023e6;
  return std::abs(std::remainder(chips - true_chips, kCodeChips)) * kChipM;
}

}  // namespace canopy::check
