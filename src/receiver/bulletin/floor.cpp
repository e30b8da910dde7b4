#include "bulletin/floor.h"

namespace canopy::bulletin {
namespace {

// What a rough place and radius, and stairs between floors, add to the fix's own error.
constexpr double kEdgeSigmaM = 5;
constexpr double kLevelSigmaM = 1.5;
constexpr double kMostDeviations = 4;

// Of the own barometer and the reference together.
constexpr double kBiasSigmaM = 1.1;
constexpr double kBiasStepM = 0.2;
// A height that is less sure than this rests on the satellites, and its error is no steady bias. With a
// reference barometer a fix states about 3 m.
constexpr double kMostSigmaM = 6;
// Of a reading, and of where the device is held.
constexpr double kNoiseM = 0.6;
// How likely a height far from every floor is, as on stairs, beside one on a floor.
constexpr double kOffFloor = 0.1;
constexpr double kMemoryEpochs = 120;

struct Spot {
  const Venue* venue = nullptr;
  const Floor* floor = nullptr;
};

Spot best_spot(const Venues& venues, const gnss::Geodetic& position, const Vec3& sigma_enu_m, double bias_m) {
  const Vec3 ecef = gnss::to_ecef(position);
  const double plane_m2 = sigma_enu_m.head<2>().squaredNorm() / 2 + square(kEdgeSigmaM);
  const double up_m2 = square(sigma_enu_m.z()) + square(kLevelSigmaM);
  const double feet_m = position.height_m - bias_m - kCarriedAtM;
  Spot best;
  double least_misfit = square(kMostDeviations);
  for (const Venue& venue : venues) {
    const Vec3 middle = gnss::to_ecef({venue.place.lat_deg, venue.place.lon_deg, position.height_m});
    const double outside_m = std::max((ecef - middle).norm() - venue.radius_m, 0.0);
    for (const Floor& floor : venue.floors) {
      const double misfit = square(outside_m) / plane_m2 + square(feet_m - floor.height_m) / up_m2;
      if (!(misfit < least_misfit)) continue;
      least_misfit = misfit;
      best = {&venue, &floor};
    }
  }
  return best;
}

}  // namespace

std::string FloorFinder::likely_floor(const Venues& venues, const gnss::Geodetic& position,
                                      const Vec3& sigma_enu_m) const {
  const Spot spot = best_spot(venues, position, sigma_enu_m, sigma_enu_m.z() < kMostSigmaM ? bias_m_ : 0);
  return spot.floor != nullptr ? spot.floor->name : "";
}

// On one floor, two biases that differ by a storey fit alike however long the device stays, and the prior
// must decide. So the evidence is averaged and not summed, or the rounding of those two to a step would
// decide.
void FloorFinder::learn(const Venues& venues, const gnss::Geodetic& position, const Vec3& sigma_enu_m) {
  constexpr double kMostEpochsOfEvidence = 20;
  const Venue* const venue = best_spot(venues, position, sigma_enu_m, bias_m_).venue;
  if (venue == nullptr || !(sigma_enu_m.z() < kMostSigmaM)) return;
  double best = -std::numeric_limits<double>::infinity();
  int step = -static_cast<int>(log_likelihoods_.size() / 2);
  for (double& sum : log_likelihoods_) {
    const double bias_m = kBiasStepM * step++;
    double likelihood = kOffFloor;
    for (const Floor& floor : venue->floors)
      likelihood = std::max(
          likelihood,
          std::exp(-square((position.height_m - bias_m - kCarriedAtM - floor.height_m) / kNoiseM) / 2));
    sum += std::log(likelihood) - sum / kMemoryEpochs;
    const double score =
        sum * std::min(kMostEpochsOfEvidence / (epochs_ + 1), 1.0) - square(bias_m / kBiasSigmaM) / 2;
    if (score <= best) continue;
    best = score;
    bias_m_ = bias_m;
  }
  epochs_ += 1 - epochs_ / kMemoryEpochs;
}

}  // namespace canopy::bulletin
