// Which machine runs which device, and when. Every machine works it out alone, and gets the same answer.
#pragma once

#include <set>

#include "world/population.h"

namespace canopy::realtime {

// Machines form teams, and each venue's devices are dealt out over one team. So neighbours are on different
// machines, yet a machine talks only to its own team and to those of the next venues, however large the city.
class Placement {
 public:
  // A team is larger only where its venues cannot be parted.
  static constexpr int kMaxTeam = 32;
  // A device's rush for its deadline takes a quarter of a second, so four shifts do not meet in it.
  static constexpr int kShifts = 4;

  // With `stagger`, venues that never hear each other are shared out over the shifts. Without, all are in the
  // first.
  Placement(const world::Population& population, int machines, bool stagger = false);

  // How long after the run's start a shift's own time begins.
  static double lag_s(int shift) { return static_cast<double>(shift) / kShifts; }
  int shift_of(DeviceId id) const { return shifts_[population_.sites[population_.member(id).site].group]; }

  int machine_of(DeviceId id) const { return machines_.at(population_.index_of(id)); }
  // In the order in which they enter.
  std::vector<DeviceId> devices_on(int machine) const;
  // The sites that have a possible neighbour of one of this machine's devices.
  std::set<int> sites_near(int machine) const;
  // The other machines that have a possible neighbour of one of this machine's devices, in order.
  std::vector<int> partners_of(int machine) const;

 private:
  void deal(std::vector<DeviceId> devices, int first_machine, int count);

  const world::Population& population_;
  std::vector<int> machines_;
  std::vector<int> shifts_;  // by group of sites
};

}  // namespace canopy::realtime
