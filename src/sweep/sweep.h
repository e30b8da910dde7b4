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

// Called as each scenario ends, with its own totals and those so far.
using Observer = std::function<void(const Totals& scenario, const Totals& so_far)>;

Totals run_sweep(const Plan& plan, const Observer& observer);

}  // namespace canopy::sweep
