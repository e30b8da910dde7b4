#include "check/rules/fix_error.h"

#include <GeographicLib/LocalCartesian.hpp>

#include "check/promises.h"
#include "gnss/signal.h"

namespace canopy::check {

Vec3 offset_enu_m(const Place& origin, const Place& place) {
  Vec3 offset;
  GeographicLib::LocalCartesian(origin.lat_deg, origin.lon_deg, origin.height_m)
      .Forward(place.lat_deg, place.lon_deg, place.height_m, offset.x(), offset.y(), offset.z());
  return offset;
}

std::optional<FixError> fix_error(const Place& truth, const OutputLine& line) {
  if (line.status != hal::Status::kFix || !line.place) return std::nullopt;
  // The chord at the truth's height, since the tangent plane alone would put the antipode at zero.
  FixError error{offset_enu_m(truth, {line.place->lat_deg, line.place->lon_deg, truth.height_m}).norm(),
                 std::abs(line.place->height_m - truth.height_m)};
  const bool on_time = line.latency_ms <= kDeadlineMs;
  error.inside_bounds = error.horizontal_m <= line.bound_h_m && error.vertical_m <= line.bound_v_m;
  const auto is_good_by = [&](double bound_h_m) {
    return on_time && error.horizontal_m <= std::min(bound_h_m, kGoodErrorM) &&
           error.vertical_m <= line.bound_v_m && bound_h_m <= kGoodBoundM;
  };
  error.good = is_good_by(line.bound_h_m);
  error.sound_good = is_good_by(line.sound_bound_h_m);
  error.available = on_time && line.bound_h_m <= kAvailableBoundM;
  return error;
}

double code_phase_error_m(const SatelliteLine& real, const SatelliteLine& read) {
  const double code_chips = gnss::signal_of(real.system).code_chips;
  return std::abs(std::remainder(read.code_phase_chips - real.code_phase_chips, code_chips)) * gnss::kChipM;
}

}  // namespace canopy::check
