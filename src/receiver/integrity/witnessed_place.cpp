#include "integrity/witnessed_place.h"

namespace canopy::integrity {
namespace {

// The mean remembers about this many places.
constexpr double kMostPlaces = 120;

}  // namespace

void WitnessedPlace::add(const Place& place, const std::optional<Place>& signal, const AssistedTrack& track,
                         double at_s) {
  const double lasting_m = std::min(place.lasting_m, place.level_m);
  const Mean fresh{place.ecef - track.at(at_s), track.unexplained_m(),
                   std::sqrt(square(place.level_m) - square(lasting_m)), lasting_m, place.vertical_m};
  // A mean that the new place speaks against may be of epochs in which too many peers were wrong.
  const std::optional<Place> held = by_assistance(track, at_s);
  if (!held || disagree(*held, place)) {
    mean_ = fresh;
  } else {
    Mean& mean = *mean_;
    const double stepped_m = (fresh.unexplained_m - mean.unexplained_m).norm();
    const double old_m = mean.lasting_m + stepped_m;
    const double old_m2 = square(mean.noise_m) * (1 + 1 / kMostPlaces);
    // The gain that makes the level least, where the noises add as squares and the lasting parts add up.
    const double gain = std::clamp((old_m2 + old_m * (old_m - lasting_m) + 1) /
                                       (old_m2 + square(fresh.noise_m) + square(old_m - lasting_m) + 1),
                                   0.0, 1.0);
    mean = {mean.from_assistance_m + gain * (fresh.from_assistance_m - mean.from_assistance_m),
            fresh.unexplained_m, std::sqrt(square(1 - gain) * old_m2 + square(gain * fresh.noise_m)),
            std::lerp(old_m, lasting_m, gain),
            std::lerp(mean.vertical_m + stepped_m, fresh.vertical_m, gain)};
  }
  last_.reset();
  if (signal) last_ = {*signal, *by_assistance(track, at_s)};
}

// If the unexplained steps since then were rides, the device has gone with the assistance. If they were
// faults, it has stayed behind. The place lies halfway, and its levels reach both.
std::optional<Place> WitnessedPlace::by_assistance(const AssistedTrack& track, double at_s) const {
  if (!mean_) return std::nullopt;
  const Vec3 half_m = (track.unexplained_m() - mean_->unexplained_m) / 2;
  const Vec3 ecef = track.at(at_s) + mean_->from_assistance_m - half_m;
  const Vec3 half_enu_m = to_enu(ecef, half_m);
  return Place{ecef,
               std::hypot(mean_->noise_m, mean_->lasting_m, track.wander_m()) + half_enu_m.head<2>().norm(),
               std::hypot(mean_->vertical_m, track.wander_m()) + std::abs(half_enu_m.z())};
}

std::optional<Place> WitnessedPlace::by_signal(const Place& signal) const {
  if (!mean_ || !last_) return std::nullopt;
  const auto& [then, device] = *last_;
  if (horizontal_m(then.ecef, signal.ecef) <= then.level_m + signal.level_m) return std::nullopt;
  return Place{device.ecef + signal.ecef - then.ecef,
               std::hypot(device.level_m, then.level_m, signal.level_m),
               std::hypot(device.vertical_m, then.vertical_m, signal.vertical_m)};
}

}  // namespace canopy::integrity
