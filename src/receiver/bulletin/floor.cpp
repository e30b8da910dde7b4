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
// Of where the device is held, and of the mean of a stay's readings.
constexpr double kStaySigmaM = 0.4;
// With this for one reading, a device on stairs names no floor within about 0.6 m of their middle.
constexpr double kStairsSigmaM = 0.9;
// The device may be on a level that the venue does not list, such as the street. This is its density beside a
// floor's normal curve, if that is one stay in 35, at any height within 20 m.
constexpr double kUnlistedPerM = 0.0035;
// The same for an earlier stay, beside one exactly on a floor. It is more, since all riders come from
// outside.
constexpr double kOffFloor = 0.1;
// Readings so near a level are of that level. Stairs give none a stay of this length.
constexpr double kLevelReachM = 1.1;
constexpr double kLeastStayEpochs = 8;
constexpr double kMemoryEpochs = 120;
constexpr double kForgottenEpochs = 0.5;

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

std::size_t FloorFinder::level_at(double height_m) const {
  const auto is_near = [&](const Level& level) { return std::abs(level.height_m - height_m) < kLevelReachM; };
  const auto longest = std::ranges::max_element(
      levels_, {}, [&](const Level& level) { return is_near(level) ? level.epochs : 0; });
  return longest != levels_.end() && is_near(*longest) ? longest - levels_.begin() : levels_.size();
}

std::string FloorFinder::likely_floor(const Venues& venues, const FloorClues& fix) const {
  const std::size_t here = level_at(fix.position.height_m);
  ByBias weights = fit_by_bias(0, kBiasSigmaM);
  for (std::size_t k = 0; k < levels_.size(); ++k) {
    if (k != here) weights *= levels_[k].likelihoods;
  }
  const bool stays = here < levels_.size() && levels_[here].epochs >= kLeastStayEpochs;
  const double noise_m = stays ? fix.position.height_m - levels_[here].height_m : 0;
  const double sigma_m = stays ? kStaySigmaM : kStairsSigmaM;
  std::map<std::string_view, double> by_name;
  double total = 0;
  double unlisted = 0;
  for (const Spot& spot : spots_near(venues, fix)) {
    const double by_plane = std::exp(-spot.plane_misfit / 2);
    // Echoes give a height by the satellites long tails, like Student's with three degrees of freedom.
    const double by_height = fix.is_referenced
                                 ? (weights * fit_by_bias(spot.above_m - noise_m, sigma_m)).sum() / sigma_m
                                 : 1 / square(1 + (spot.misfit - spot.plane_misfit) / 3);
    by_name[spot.floor->name] += by_plane * by_height;
    total += by_plane * by_height;
    if (fix.is_referenced) unlisted = std::max(unlisted, by_plane * kUnlistedPerM * weights.sum());
  }
  for (const auto& [name, weight] : by_name)
    if (weight > kLeastChance * (total + unlisted)) return std::string(name);
  return "";
}

void FloorFinder::learn(const Venues& venues, const FloorClues& fix) {
  if (!fix.is_referenced) return;
  const std::vector<Spot> spots = spots_near(venues, fix);
  if (spots.empty()) return;
  for (Level& level : levels_) level.epochs *= 1 - 1 / kMemoryEpochs;
  std::erase_if(levels_, [](const Level& level) { return level.epochs < kForgottenEpochs; });
  const std::size_t here = level_at(fix.position.height_m);
  Level& level = here < levels_.size() ? levels_[here] : levels_.emplace_back();
  level.height_m += (fix.position.height_m - level.height_m) / ++level.epochs;
  if (level.epochs < kLeastStayEpochs) return;
  const Venue* const venue = std::ranges::min(spots, {}, &Spot::misfit).venue;
  const double noise_m = fix.position.height_m - level.height_m;
  level.likelihoods = ByBias::Constant(kOffFloor);
  for (const Spot& spot : spots) {
    if (spot.venue == venue)
      level.likelihoods = level.likelihoods.max(fit_by_bias(spot.above_m - noise_m, kStaySigmaM));
  }
}

}  // namespace canopy::bulletin
