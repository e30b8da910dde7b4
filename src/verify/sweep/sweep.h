// Runs random scenarios in virtual time and holds each against the promises.
#pragma once

#include <functional>

#include "sweep/totals.h"

namespace canopy::sweep {

struct Plan {
  Setup setup;
  std::uint64_t first_seed = 1;
  std::uint64_t count = 100;
  int jobs = 1;
  // No scenario starts after this. Those under way finish, so that slow ones are not left out of the totals.
  double time_limit_s = check::kInfinity;
};

// Called as each seed ends, with its own totals and those so far.
using Observer = std::function<void(const Totals& scenario, const Totals& so_far)>;

// Runs one scenario. With `solo` it runs it again without links, and holds the first run to that.
check::Tally judge(const world::World& world, const Setup& setup, bool solo);

// Calls `work` for each seed of the plan, in a process of its own.
Totals run_seeds(const Plan& plan, const std::function<Totals(std::uint64_t)>& work,
                 const Observer& observer);

Totals run_sweep(const Plan& plan, const Observer& observer);

}  // namespace canopy::sweep
