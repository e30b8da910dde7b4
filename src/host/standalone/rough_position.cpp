#include "standalone/rough_position.h"

#include "integrity/threats.h"

namespace canopy::standalone {
namespace {

// The device compares its signal with an assistance for this long after it was made.
constexpr double kUsedForS = 2;

}  // namespace

hal::Assistance with_position(hal::Assistance constant, const std::optional<RoughPosition>& reading) {
  if (!reading) return constant;
  constant.position_jumps = true;
  const gnss::Geodetic place{reading->lat_deg, reading->lon_deg,
                             reading->height_m.value_or(constant.position.height_m)};
  const double age_s = std::abs(static_cast<double>(constant.at - reading->at)) * 1e-9;
  const double limit_m = reading->limit_m + integrity::kEnvelope.ride_m_s * (age_s + kUsedForS);
  // The constant place is the better one once the reading is old, unless the device was last seen outside it.
  const double apart_m = (gnss::to_ecef(place) - gnss::to_ecef(constant.position)).norm();
  // A coarse reading may reach outside too, so that limit takes in the reading's as it was when new.
  const double around_both_m = std::max(constant.position_limit_m, apart_m + reading->limit_m);
  if (limit_m > around_both_m && apart_m <= constant.position_limit_m) {
    constant.position_limit_m = around_both_m;
    return constant;
  }
  constant.position = place;
  constant.position_limit_m = limit_m;
  return constant;
}

}  // namespace canopy::standalone
