#include "realtime/districts.h"

#include <cmath>
#include <limits>
#include <unordered_map>

namespace canopy::realtime {
namespace {

struct Cut {
  double price = std::numeric_limits<double>::infinity();
  std::array<District, 2> sides{};
};

// The straight cut across one axis that parts the fewest pairs of machines, for the sizes of its sides.
Cut best_cut(const world::Population& population, std::span<const double> costs, District whole, int axis) {
  std::vector<int>& sites = whole.sites;
  std::ranges::sort(sites, {}, [&](int site) {
    const Vec2& plan_m = population.sites[site].plan_m;
    return std::tuple(plan_m[axis], plan_m[1 - axis], site);
  });
  std::unordered_map<int, std::size_t> place;
  double total = 0;
  for (std::size_t k = 0; k < sites.size(); ++k) {
    place[sites[k]] = k;
    total += costs[sites[k]];
  }
  const auto spread = [&](int site) {
    return std::min<std::int64_t>(std::ssize(population.members_at(site)), District::kMostMachines);
  };
  Cut best;
  std::size_t best_count = 0;
  std::int64_t parted = 0;
  double cost = 0;
  for (std::size_t k = 0; k + 1 < sites.size(); ++k) {
    for (const int other : population.sites[sites[k]].nearby) {
      const auto found = place.find(other);
      if (found == place.end() || found->second == k) continue;
      parted += (found->second > k ? 1 : -1) * spread(sites[k]) * spread(other);
    }
    cost += costs[sites[k]];
    const auto machines = static_cast<int>(std::lround(whole.machines * cost / total));
    const int others = whole.machines - machines;
    if (std::min(machines, others) < District::kLeastMachines) continue;
    const double price = static_cast<double>(parted + 1) / (machines * others);
    if (price >= best.price) continue;
    best = {price, {District{{}, machines}, District{{}, others}}};
    best_count = k + 1;
  }
  for (std::size_t k = 0; k < sites.size(); ++k) best.sides[k < best_count ? 0 : 1].sites.push_back(sites[k]);
  return best;
}

}  // namespace

std::vector<District> divide(const world::Population& population, std::span<const double> costs,
                             District whole) {
  if (whole.machines <= District::kMostMachines) return {std::move(whole)};
  const Cut cut = std::ranges::min(best_cut(population, costs, whole, 0),
                                   best_cut(population, costs, whole, 1), {}, &Cut::price);
  if (std::isinf(cut.price)) return {std::move(whole)};
  std::vector<District> districts;
  for (const District& side : cut.sides)
    std::ranges::move(divide(population, costs, side), std::back_inserter(districts));
  return districts;
}

}  // namespace canopy::realtime
