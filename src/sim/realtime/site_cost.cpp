#include "realtime/site_cost.h"

#include <cmath>

namespace canopy::realtime {
namespace {

// Each peer adds a grid and a place in the layout, until the link's budget is full. The figures are fitted to
// real processes: see journal/system/runner-placement.md.
constexpr double kCostOfFirstPeer = 0.05;
constexpr int kMostPeers = 100;

}  // namespace

int most_at_once(const world::Population& population, std::span<const DeviceId> devices) {
  std::vector<std::pair<double, int>> changes;
  for (const DeviceId id : devices) {
    changes.emplace_back(population.member(id).enter_s, 1);
    changes.emplace_back(population.member(id).leave_s, -1);
  }
  std::ranges::sort(changes);
  int present = 0;
  int most = 0;
  for (const auto& [time_s, change] : changes) most = std::max(most, present += change);
  return most;
}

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
