#include "bulletin/floor.h"

#include <map>

namespace canopy::bulletin {
namespace {

constexpr double kLeastChance = 0.95;
// What a rough place and radius, and stairs between floors, add to the fix's own error.
constexpr double kEdgeSigmaM = 5;
constexpr double kLevelSigmaM = 1.5;
constexpr double kMostDeviations = 4;

// Of the own barometer and the reference together.
constexpr double kBiasSigmaM = 1.1;
constexpr double kMostBiasM = 4;
// Of a reading, and of where the device is held.
constexpr double kNoiseM = 0.6;
// How likely a height far from every floor is, as on stairs, beside one on a floor.
constexpr double kOffFloor = 0.1;
// With this in place of that noise, a device on stairs names no floor within about 0.6 m of their middle.
constexpr double kStairsSigmaM = 0.9;
constexpr double kMemoryEpochs = 120;

struct Spot {
  const Venue* venue = nullptr;
  const Floor* floor = nullptr;
  double above_m = 0;
  // In squared deviations.
  double plane_misfit = 0;
  double misfit = 0;
};

// Every floor of the venues that the fix may be in. None if it is far from them all.
std::vector<Spot> spots_near(const Venues& venues, const FloorClues& fix) {
  const Vec3 ecef = gnss::to_ecef(fix.position);
  const double plane_m2 = fix.sigma_enu_m.head<2>().squaredNorm() / 2 + square(kEdgeSigmaM);
  const double up_m2 = square(fix.sigma_enu_m.z()) + square(kLevelSigmaM);
  std::vector<Spot> spots;
  for (const Venue& venue : venues) {
    const Vec3 middle = gnss::to_ecef({venue.place.lat_deg, venue.place.lon_deg, fix.position.height_m});
    const double plane_misfit = square(std::max((ecef - middle).norm() - venue.radius_m, 0.0)) / plane_m2;
    if (!(plane_misfit < square(kMostDeviations))) continue;
    for (const Floor& floor : venue.floors) {
      const double above_m = fix.position.height_m - kCarriedAtM - floor.height_m;
      spots.push_back({&venue, &floor, above_m, plane_misfit, plane_misfit + square(above_m) / up_m2});
    }
  }
  if (std::ranges::none_of(spots, [](const Spot& spot) { return spot.misfit < square(kMostDeviations); }))
    spots.clear();
  return spots;
}

}  // namespace

FloorFinder::ByBias FloorFinder::fit_by_bias(double above_m, double sigma_m) {
  return (-((above_m - ByBias::LinSpaced(-kMostBiasM, kMostBiasM)) / sigma_m).square() / 2).exp();
}

// On one floor, two biases that differ by a storey fit alike however long the device stays, and the prior
// must decide. So the evidence is averaged and not summed, or the rounding of those two to a step would
// decide.
FloorFinder::ByBias FloorFinder::bias_weights() const {
  constexpr double kMostEpochsOfEvidence = 40;
  return fit_by_bias(0, kBiasSigmaM) *
         (log_likelihoods_ / std::max(epochs_ / kMostEpochsOfEvidence, 1.0)).exp();
}

std::string FloorFinder::likely_floor(const Venues& venues, const FloorClues& fix) const {
  const ByBias weights = bias_weights();
  std::map<std::string_view, double> by_name;
  double total = 0;
  for (const Spot& spot : spots_near(venues, fix)) {
    // Echoes give a height by the satellites long tails, like Student's with three degrees of freedom.
    const double by_height = fix.is_referenced ? (weights * fit_by_bias(spot.above_m, kStairsSigmaM)).sum()
                                               : 1 / square(1 + (spot.misfit - spot.plane_misfit) / 3);
    const double weight = std::exp(-spot.plane_misfit / 2) * by_height;
    by_name[spot.floor->name] += weight;
    total += weight;
  }
  for (const auto& [name, weight] : by_name)
    if (weight > kLeastChance * total) return std::string(name);
  return "";
}

void FloorFinder::learn(const Venues& venues, const FloorClues& fix) {
  if (!fix.is_referenced) return;
  const std::vector<Spot> spots = spots_near(venues, fix);
  if (spots.empty()) return;
  const Venue* const venue = std::ranges::min(spots, {}, &Spot::misfit).venue;
  ByBias likelihoods = ByBias::Constant(kOffFloor);
  for (const Spot& spot : spots)
    if (spot.venue == venue) likelihoods = likelihoods.max(fit_by_bias(spot.above_m, kNoiseM));
  log_likelihoods_ += likelihoods.log() - log_likelihoods_ / kMemoryEpochs;
  epochs_ += 1 - epochs_ / kMemoryEpochs;
}

}  // namespace canopy::bulletin
