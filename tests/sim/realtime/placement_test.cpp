#include "realtime/placement.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "realtime/site_cost.h"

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

TEST(Placement, TheMetroFillsAThousandMachinesEvenly) {
  const world::Population population =
      world::populate(world::load_scenario(CANOPY_SOURCE_DIR "/scenarios/metro.toml"));
  const Placement placement(population, 1000);
  for (const double time_s : {0.0, 179.0}) {
    std::vector<int> loads(1000);
    for (const world::Member& member : population.members)
      loads[placement.machine_of(member.id)] += member.present(time_s) ? 1 : 0;
    EXPECT_NEAR(std::reduce(loads.begin(), loads.end()), 100'000, 2000);
    EXPECT_LE(std::ranges::max(loads), 108);
  }
  for (int machine = 0; machine < 1000; machine += 31)
    EXPECT_LT(placement.partners_of(machine).size(), Placement::kMaxTeam);
}

// The busiest machine's devices over the mean of all machines'.
double imbalance(const std::string& scenario, int machines, double time_s) {
  const world::Population population = world::populate(world::parse_scenario(scenario));
  const Placement placement(population, machines);
  std::vector<double> loads(machines);
  for (int machine = 0; machine < machines; ++machine)
    loads[machine] = present(population, placement.devices_on(machine), time_s);
  return std::ranges::max(loads) * machines / std::reduce(loads.begin(), loads.end());
}

TEST(Placement, AnInterchangesTeamGetsFewerStations) {
  for (const int stations : {20, 90, 150}) {
    EXPECT_LT(
        imbalance("venue = [{name = 'a', devices = 2000, east_m = 50000}, {name = 'b', devices = [20, 60], "
                  "copies = " +
                      std::to_string(stations) + "}]",
                  96, 0),
        1.15)
        << stations;
  }
}

TEST(Placement, LeavesRoomForACrowdThatComesLater) {
  EXPECT_LT(imbalance("venue = [{name = 'a', devices = 40, east_m = 50000}, {name = 'b', copies = 60}]\n"
                      "event = [{kind = 'crowd', venue = 'a', at_s = 60, for_s = 50, devices = 900}]",
                      96, 80),
            1.15);
}

TEST(Placement, ADeviceInACrowdCostsMoreThanOneAlone) {
  const std::vector<double> costs = site_costs(world::populate(world::parse_scenario(
      "venue = [{name = 'a', devices = 1}, {name = 'b', devices = 200}, {name = 'c', devices = 400}]")));
  EXPECT_GT(costs[1], 200 * costs[0]);
  EXPECT_DOUBLE_EQ(costs[2], 2 * costs[1]);
}

TEST(Placement, StaggerFillsEachMachinesShiftsEvenly) {
  const world::Population population = metro(128);
  const Placement placement(population, 64, true);
  for (int machine = 0; machine < 64; ++machine) {
    for (int shift = 0; shift < Placement::kShifts; ++shift) {
      std::vector<DeviceId> devices = placement.devices_on(machine);
      std::erase_if(devices, [&](DeviceId id) { return placement.shift_of(id) != shift; });
      for (const double time_s : {0.0, 119.0}) EXPECT_NEAR(present(population, devices, time_s), 20, 4);
    }
  }
}

TEST(Placement, VenuesThatCanMeetShareAShift) {
  const world::Population population = world::populate(world::parse_scenario(
      "venue = [{name = 'train'}, {name = 'stop', east_m = 2000}, {name = 'far', east_m = 20000}]\n"
      "event = [{kind = 'carry', venue = 'train', at_s = 1, for_s = 100, speed_m_s = 20}]"));
  const auto shift_at = [&](int site, bool stagger) {
    return Placement(population, 1, stagger).shift_of(population.members_at(site).front().id);
  };
  EXPECT_EQ(shift_at(0, true), shift_at(1, true));
  EXPECT_NE(shift_at(0, true), shift_at(2, true));
  EXPECT_EQ(shift_at(2, false), 0);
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
