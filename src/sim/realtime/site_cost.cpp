#include "realtime/site_cost.h"

#include <cmath>

namespace canopy::realtime {
namespace {

// Each peer adds a grid and a place in the layout, until the link's budget is full. The figures are fitted to
// real processes: see journal/system/runner-placement.md.
constexpr double kCostOfFirstPeer = 0.05;
constexpr int kMostPeers = 100;

}  // namespace

std::vector<double> site_costs(const world::Population& population) {
  std::vector<double> costs;
  for (const world::Site& site : population.sites) {
    std::vector<DeviceId> devices;
    for (const world::Member& member : population.members_at(site.index)) devices.push_back(member.id);
    const int count = std::max(1, most_at_once(population, devices));
    costs.push_back(count * (1 + kCostOfFirstPeer * std::sqrt(std::min(count - 1, kMostPeers))));
  }
  return costs;
}

}  // namespace canopy::realtime
