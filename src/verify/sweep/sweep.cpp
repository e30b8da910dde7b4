#include "sweep/sweep.h"

#include <chrono>

#include "check/verdict.h"
#include "sweep/alone.h"
#include "sweep/checked_run.h"
#include "sweep/likely_errors.h"
#include "sweep/workers.h"

namespace canopy::sweep {
namespace {

// Ten times what the dearest scenarios take on samples: past it, a scenario counts as hung.
constexpr double kCpuLimitPerDeviceSecondS = 1;
constexpr int kLeastCpuLimitS = 1000;

// The checker counts each venue apart. Venues that can pool with each other are not independent.
std::uint64_t cluster_epochs(const world::Population& population, const check::Summary& summary) {
  std::set<std::pair<int, Epoch>> fixed;
  for (const world::Site& site : population.sites) {
    const auto venue = summary.venues.find(site.name);
    if (venue == summary.venues.end()) continue;
    venue->second.fixed_epochs.for_each([&](Epoch epoch) { fixed.emplace(site.group, epoch); });
  }
  return fixed.size();
}

}  // namespace

check::Tally judge(const world::World& world, const Setup& setup, bool solo) {
  run::Options options;
  options.signal = setup.signal == "samples" ? run::Signal::kSamples : run::Signal::kCorrelator;
  options.audit = setup.audit;
  SecondsByDevice pooled;
  const check::Summary summary = simulate_and_check(world, options, keep_in(pooled));
  check::Tally tally = check::conclude(summary).tally;
  tally.cluster_epochs = cluster_epochs(world.population(), summary);
  check_likely_errors(world.scenario(), pooled, tally);
  if (!solo) return tally;

  options.solo = true;
  SecondsByDevice alone;
  simulate_and_check(world, options, keep_in(alone));
  check_never_worse(world, pooled, alone, tally);
  return tally;
}

Totals run_sweep(const Plan& plan, const Observer& observer) {
  scenario_of(plan.setup, plan.first_seed);  // A bad setup is refused here, not by each worker.
  const auto work = [&](std::uint64_t seed) {
    const world::World world(scenario_of(plan.setup, seed));
    Totals totals;
    totals.setup = plan.setup;
    totals.add(seed, world, judge(world, plan.setup, plan.setup.solo), kinds_of(world.scenario()));
    return totals;
  };
  return run_seeds(plan, work, observer);
}

Totals run_seeds(const Plan& plan, const std::function<Totals(std::uint64_t)>& work,
                 const Observer& observer) {
  const auto start = std::chrono::steady_clock::now();
  std::uint64_t started = 0;
  const auto may_start = [&] {
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
    return started < plan.count && elapsed.count() < plan.time_limit_s;
  };

  Totals totals;
  totals.setup = plan.setup;
  Workers workers((kLeastCpuLimitS + static_cast<int>(kCpuLimitPerDeviceSecondS * plan.setup.size)) *
                  std::max(1, plan.setup.steps));
  while (true) {
    for (; static_cast<int>(workers.running()) < plan.jobs && may_start(); ++started) {
      const std::uint64_t seed = plan.first_seed + started;
      workers.start(seed, [&] { return format_totals(work(seed)); });
    }
    if (workers.running() == 0) return totals;
    const JobResult result = workers.next();
    Totals scenario =
        result.finished ? parse_totals(result.text) : totals_of_crash(plan.setup, result.job, result.text);
    scenario.cpu_s = result.cpu_s;
    totals.merge(scenario);
    observer(scenario, totals);
  }
}

}  // namespace canopy::sweep
