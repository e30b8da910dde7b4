// scenarios/city.toml, and how it lies on many machines.
#include <gtest/gtest.h>

#include <numeric>

#include "realtime/network/router.h"
#include "realtime/site_cost.h"

namespace canopy::realtime {
namespace {

constexpr int kBlocksOf40000 = 130;
constexpr int kAllBlocks = 336;

world::Scenario city(int blocks, std::uint64_t seed = 1, double interchange = 2000) {
  world::Scenario scenario = world::load_scenario(CANOPY_SOURCE_DIR "/scenarios/city.toml");
  scenario.seed = seed;
  scenario.venues.front().devices = {interchange, interchange};
  for (world::Venue& venue : scenario.venues) venue.copies = std::min(venue.copies, blocks);
  return scenario;
}

int present(const world::Population& population, double time_s) {
  return static_cast<int>(std::ranges::count_if(
      population.members, [&](const world::Member& member) { return member.present(time_s); }));
}

// By the devices' true places, and not by the runner's idea of who can meet.
std::set<int> sites_in_reach_of_the_first(const world::World& world) {
  std::map<int, std::set<int>> links;
  for (const world::Member& member : world.population().members) {
    for (const double time_s : {0.0, 60.0, 120.0, 179.0}) {
      if (!member.present(time_s)) continue;
      for (const DeviceId id : world.neighbours(member.id, time_s))
        links[member.site].insert(world.member(id).site);
    }
  }
  std::set<int> reached{0};
  for (std::vector<int> open{0}; !open.empty();) {
    const int site = open.back();
    open.pop_back();
    for (const int other : links[site]) {
      if (reached.insert(other).second) open.push_back(other);
    }
  }
  return reached;
}

TEST(City, EveryVenueIsInReachOfTheRest) {
  for (const int blocks : {1, 2, 3, 5, 9}) {
    const world::World world(city(blocks, blocks, 20));
    const std::set<int> reached = sites_in_reach_of_the_first(world);
    for (const world::Site& site : world.population().sites) {
      EXPECT_TRUE(reached.contains(site.index) || site.first_member == site.end_member)
          << site.name << " of " << blocks;
    }
  }
}

TEST(City, IsOneGroupAtBothSizes) {
  for (const auto& [blocks, devices] : {std::pair(kBlocksOf40000, 40'000), {kAllBlocks, 100'000}}) {
    const world::Population population = world::populate(city(blocks));
    EXPECT_EQ(population.groups.size(), 1);
    EXPECT_NEAR(present(population, 0), devices, 0.025 * devices);
  }
}

struct Shares {
  double mean_partners = 0;
  std::size_t most_partners = 0;
  double most_load = 0;       // over the mean
  double on_own_machine = 0;  // the share of a device's fellows in its venue
};

Shares shares_of(const world::Population& population, int machines) {
  const Placement placement(population, machines);
  Shares shares;
  constexpr int kEvery = 13;
  for (int machine = 0; machine < machines; machine += kEvery) {
    const std::size_t partners = placement.partners_of(machine).size();
    shares.mean_partners += static_cast<double>(partners) * kEvery / machines;
    shares.most_partners = std::max(shares.most_partners, partners);
  }
  const std::vector<double> costs = site_costs(population);
  std::vector<double> loads(machines);
  double fellows = 0;
  for (const world::Site& site : population.sites) {
    std::map<int, double> counts;
    double count = 0;
    for (const world::Member& member : population.members_at(site.index)) {
      if (!member.present(100)) continue;
      ++counts[placement.machine_of(member.id)];
      ++count;
    }
    for (const auto& [machine, here] : counts) {
      loads[machine] += costs[site.index] * here / count;
      shares.on_own_machine += here * (here - 1) / std::max(1.0, count - 1);
    }
    fellows += count;
  }
  shares.on_own_machine /= fellows;
  shares.most_load = std::ranges::max(loads) * machines / std::reduce(loads.begin(), loads.end());
  return shares;
}

TEST(City, AMachinesShareDoesNotGrowWithIt) {
  for (const auto& [blocks, machines] :
       {std::pair(27, 250), {kBlocksOf40000, 1000}, {kAllBlocks, 2500}, {kAllBlocks, 1000}}) {
    const Shares shares = shares_of(world::populate(city(blocks)), machines);
    SCOPED_TRACE(testing::Message() << blocks << " blocks on " << machines);
    EXPECT_LT(shares.mean_partners, 110);
    EXPECT_LT(shares.most_partners, 200);
    EXPECT_LT(shares.most_load, 1.12);
    EXPECT_LT(shares.on_own_machine, 0.045);
  }
}

TEST(City, AMulticastGoesToEveryNeighbourAndToFewOtherMachines) {
  constexpr int kMachines = 120;
  const world::World world(city(16, 2, 20));
  const Placement placement(world.population(), kMachines);
  for (const int machine : {0, 41, 77, 119}) {
    const std::vector<DeviceId> devices = placement.devices_on(machine);
    const Router router(world, placement, machine, {devices});
    const std::vector<int> partners = placement.partners_of(machine);
    double sent = 0;
    double needed = 0;
    for (const DeviceId id : devices) {
      for (double time_s = 0.5; time_s < 180; time_s += 3) {
        if (!world.member(id).present(time_s)) continue;
        std::set<int> wanted;
        for (const DeviceId other : world.neighbours(id, time_s)) wanted.insert(placement.machine_of(other));
        wanted.erase(machine);
        const std::vector<int> near = router.machines_near(id, time_s);
        ASSERT_TRUE(std::ranges::includes(near, wanted)) << id << " at " << time_s;
        ASSERT_TRUE(std::ranges::includes(partners, near));
        sent += static_cast<double>(near.size());
        needed += static_cast<double>(wanted.size());
      }
    }
    EXPECT_LT(sent, 1.1 * needed) << machine;
  }
}

}  // namespace
}  // namespace canopy::realtime
