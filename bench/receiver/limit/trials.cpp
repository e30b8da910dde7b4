#include "trials.h"

#include <fmt/core.h>

#include "simulation/workers.h"
#include "sweep/checked_run.h"

namespace canopy::limit {
namespace {

// The checker counts from the same second.
constexpr int kFirstCountedS = 30;
constexpr int kDurationS = 70;
// Enough for each device to learn its satellites' levels.
constexpr int kLearningS = 6;
constexpr int kObservers = 4;
// Solo devices stand in one venue too, so that every size of cluster has the same excess paths.
constexpr int kLoneDevices = 12;
constexpr int kSecondsBetweenSkies = 5821;
constexpr double kWidestAvailableM = 250;

world::Scenario scenario_of(const Setup& setup, int seed) {
  world::Scenario scenario;
  scenario.seed = seed;
  scenario.duration_s = kDurationS;
  scenario.start_unix_s += seed * kSecondsBetweenSkies;
  world::Venue& venue = scenario.venues.emplace_back();
  const double devices = setup.solo() ? kLoneDevices : setup.devices;
  venue.devices = {devices, devices};
  venue.cn0_dbhz = {setup.cn0_dbhz - 2.5, setup.cn0_dbhz + 2.5};
  venue.churn_per_min = 0;
  return scenario;
}

void for_each_world(const Effort& effort, const Setup& setup,
                    const std::function<void(const world::World&)>& work) {
  simulation::Workers(effort.threads).for_each(effort.worlds, [&](std::size_t index) {
    work(world::World(scenario_of(setup, effort.first_seed + static_cast<int>(index))));
  });
}

}  // namespace

void Score::add(const Estimate& estimate) {
  error_m.add(estimate.error_m);
  followed_sum += estimate.followed;
  available.add(estimate.bound_m <= kWidestAvailableM);
}

void visit_views(const Effort& effort, const Setup& setup, const Handicaps& handicaps,
                 const std::function<void(const View&)>& visit) {
  const DeviceId observers = setup.solo() ? kLoneDevices : kObservers;
  std::mutex mutex;
  for_each_world(effort, setup, [&](const world::World& world) {
    Cluster cluster(world, handicaps, observers);
    for (int second = handicaps.alignment ? 0 : kFirstCountedS - kLearningS; second < kDurationS; ++second) {
      cluster.run_second(second);
      for (DeviceId observer = 1; observer <= observers; ++observer) {
        const View view = cluster.view(observer, setup.solo());
        if (second < kFirstCountedS) continue;
        const std::scoped_lock lock(mutex);
        visit(view);
      }
    }
  });
}

std::vector<Score> score(const Effort& effort, const Setup& setup, const Handicaps& handicaps,
                         const std::vector<Estimator>& estimators) {
  std::vector<Score> scores(estimators.size());
  visit_views(effort, setup, handicaps, [&](const View& view) {
    for (std::size_t k = 0; k < scores.size(); ++k) scores[k].add(estimators[k](view));
  });
  return scores;
}

Score score_devices(const Effort& effort, const Setup& setup) {
  check::Tally tally;
  std::mutex mutex;
  for_each_world(effort, setup, [&](const world::World& world) {
    const check::Summary summary =
        sweep::simulate_and_check(world, {.signal = run::Signal::kCorrelator, .solo = setup.solo()});
    const std::scoped_lock lock(mutex);
    tally.merge(summary.tally);
    for (const auto& [promise, breaches] : summary.tally.broken) {
      fmt::print(stderr, "{} devices at {} dB-Hz, seed {}, broke {}: {}\n", setup.devices, setup.cn0_dbhz,
                 world.scenario().seed, promise, breaches.examples.at(0));
    }
  });
  return {tally.error_h_m, tally.available};
}

}  // namespace canopy::limit
