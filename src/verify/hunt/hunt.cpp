#include "hunt/hunt.h"

#include <algorithm>
#include <utility>

#include "hunt/threats.h"
#include "sweep/daemon_inputs.h"
#include "sweep/riders_day.h"

namespace canopy::hunt {
namespace {

// A false region is nearly always hidden by a wider one, so the score is the worst of the regions and the
// bounds. Noise alone takes the worst fix of any scenario to about 0.4 of its bound, which hides a fault that
// has only begun to work. So the score adds the largest share of a bound that is taken by error beyond what
// noise explains.
double score(const check::Tally& tally) {
  constexpr double kNoiseM = 20;
  const auto metres = [](int cell) { return std::pow(10, (cell + 0.5) / check::kPlotCellsPerDecade); };
  double beyond_noise = 0;
  for (const auto& [cell, count] : tally.plot)
    beyond_noise = std::max(beyond_noise, (metres(cell.second) - kNoiseM) / metres(cell.first));
  double worst = tally.error_over_bound.value;
  for (const auto& [kind, claims] : tally.claims) {
    if (claims.is_region && claims.excused == 0) worst = std::max(worst, claims.worst.value);
  }
  return worst + beyond_noise;
}

// The higher a climb has come, the more failed mutations it is worth. Most end after two.
int patience(double best_score) { return static_cast<int>(std::clamp(20 * (best_score - 0.65), 1.0, 15.0)); }

// A scenario of minutes costs as much as ten others, so it runs in full only if its start has fixes.
check::Tally judge_unless_barren(const world::World& world, bool solo, int size, const Judge& judge) {
  constexpr double kTrialS = 30;
  constexpr double kLeastFixesPerSecond = 0.25;
  if (world.scenario().duration_s * world.device_count() < 2 * size ||
      world.scenario().duration_s < 3 * kTrialS)
    return judge(world, solo);
  world::Scenario start = world.scenario();
  start.duration_s = kTrialS;
  check::Tally trial = judge(world::World(start), false);
  if (static_cast<double>(trial.fixes) < kLeastFixesPerSecond * static_cast<double>(trial.device_seconds) &&
      trial.breaches() == 0)
    return trial;
  return judge(world, solo);
}

std::vector<std::string> threats_of(const sweep::Setup& setup) {
  return setup.focus.empty() ? threat_names() : setup.focus;
}

}  // namespace

std::string threat_of(const sweep::Setup& setup, std::uint64_t seed) {
  const std::vector<std::string> threats = threats_of(setup);
  for (const std::string& threat : threats) require_threat(threat);
  return threats[seed % threats.size()];
}

sweep::Totals climb(const sweep::Setup& setup, std::uint64_t seed, const Judge& judge,
                    const std::function<bool()>& time_is_up) {
  const world::Key key = world::Key(seed).with("hunt");
  const std::string threat = threat_of(setup, seed);
  const gnss::SystemSet systems = sweep::systems_of(setup.systems, seed);
  sweep::Totals totals;
  totals.setup = setup;
  totals.seeds = {seed};

  Genome best(key);
  double best_score = -1;
  bool rose = false;
  std::set<std::string> tried;
  for (int step = 0, failed = 0;
       step < setup.steps && failed <= patience(best_score) && !totals.tally.has_wrong_answer(); ++step) {
    if (step > 0 && time_is_up()) break;
    Genome genome = step == 0                    ? best
                    : std::exchange(rose, false) ? best.pushed_on()
                                                 : best.mutated(key.with(step));
    world::Scenario scenario = aimed_scenario(threat, threats_of(setup), genome, systems, setup.size);
    sweep::strengthen_without_gps(scenario);
    if (!setup.navigation.empty()) sweep::use_navigation(setup.navigation, seed, scenario);
    const world::World world(std::move(scenario));
    // A mutation that changes nothing would count the same fixes twice.
    if (!tried.insert(to_toml(world.scenario())).second) continue;
    const check::Tally tally = judge_unless_barren(world, threat == kAlone, setup.size, judge);
    std::vector<std::string> kinds{"threat " + threat, sweep::systems_kind(systems)};
    if (!world.scenario().assist.follows) kinds.emplace_back(sweep::kDaemonKind);
    std::ranges::move(sweep::riders_day_kinds(world.scenario()), std::back_inserter(kinds));
    totals.add(seed, world, tally, kinds);
    if (score(tally) <= best_score) {
      ++failed;
      continue;
    }
    best = std::move(genome);
    best_score = score(tally);
    failed = 0;
    rose = step > 0;
  }
  return totals;
}

}  // namespace canopy::hunt
