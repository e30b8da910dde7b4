#include "realtime/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace canopy::realtime {
namespace {

world::Population metro(int copies) {
  return world::populate(
      world::parse_scenario("venue = [{devices = [20, 60], copies = " + std::to_string(copies) + "}]"));
}

int present(const world::Population& population, const std::vector<DeviceId>& devices, double time_s) {
  return static_cast<int>(std::ranges::count_if(
      devices, [&](DeviceId id) { return population.members[id - 1].present(time_s); }));
}

TEST(Placement, AMachinesShareDoesNotGrowWithTheMetro) {
  for (const int machines : {10, 100, 1000}) {
    const world::Population population = metro(machines);
    const Placement placement(population, machines);
    for (int machine = 0; machine < machines; machine += 7) {
      EXPECT_LT(placement.partners_of(machine).size(), Placement::kMaxTeam);
      for (const double time_s : {0.0, 119.0}) {
        EXPECT_NEAR(present(population, placement.devices_on(machine), time_s), 40, 6) << machines;
      }
    }
  }
}

TEST(Placement, LargeVenuesGoToDifferentTeams) {
  const world::Population population =
      world::populate(world::load_scenario(CANOPY_SOURCE_DIR "/scenarios/harborline-mixed.toml"));
  const Placement placement(population, 1000);
  std::vector<int> in_interchanges(1000);
  for (const world::Member& member : population.members) {
    if (member.enter_s == 0 && population.sites[member.site].name.starts_with("interchange"))
      ++in_interchanges[placement.machine_of(member.id)];
  }
  // One interchange of 200 over a team of 31.
  EXPECT_EQ(std::ranges::max(in_interchanges), 7);
}

TEST(Placement, NeighboursAreOnDifferentMachines) {
  const world::Population population = metro(100);
  const Placement placement(population, 100);
  for (const world::Site& site : population.sites) {
    std::multiset<int> machines;
    for (auto id = static_cast<DeviceId>(site.first_member + 1); id <= site.end_member; ++id) {
      if (population.members[id - 1].present(0)) machines.insert(placement.machine_of(id));
    }
    for (const int machine : machines) EXPECT_LE(machines.count(machine), 3) << site.name;
  }
}

TEST(Placement, PartnersAreMutualWhenVenuesOverlap) {
  const world::Population population =
      world::populate(world::parse_scenario("venue = [{devices = 20, copies = 36, spacing_m = 300}]"));
  const Placement placement(population, 100);
  EXPECT_GT(placement.partners_of(50).size(), Placement::kMaxTeam);
  for (const int partner : placement.partners_of(50)) {
    EXPECT_TRUE(std::ranges::binary_search(placement.partners_of(partner), 50));
  }
}

TEST(Placement, OneVenueUsesEveryMachine) {
  const world::Population population = world::populate(world::parse_scenario("venue = [{devices = 200}]"));
  const Placement placement(population, 100);
  for (int machine = 0; machine < 100; ++machine) {
    EXPECT_EQ(present(population, placement.devices_on(machine), 0), 2);
  }
}

}  // namespace
}  // namespace canopy::realtime
