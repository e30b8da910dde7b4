#include "hunt/hunt.h"

#include <algorithm>

#include "check/promises.h"
#include "hunt/threats.h"

namespace canopy::hunt {
namespace {

// Most scenarios give a third of the bound, whatever is changed. The nearer a climb has come, the more failed
// mutations it is worth.
int patience(double best) { return static_cast<int>(std::clamp(30 * (best - 0.4), 1.0, 15.0)); }

std::vector<std::string> threats_of(const sweep::Setup& setup) {
  return setup.focus.empty() ? threat_names() : setup.focus;
}

}  // namespace

std::string threat_of(const sweep::Setup& setup, std::uint64_t seed) {
  const std::vector<std::string> threats = threats_of(setup);
  for (const std::string& threat : threats) require_threat(threat);
  return threats[seed % threats.size()];
}

sweep::Totals climb(const sweep::Setup& setup, std::uint64_t seed, const Judge& judge) {
  const world::Key key = world::Key(seed).with("hunt");
  const std::string threat = threat_of(setup, seed);
  const gnss::SystemSet systems = sweep::systems_of(setup.systems, seed);
  sweep::Totals totals;
  totals.setup = setup;
  totals.seeds = {seed};

  Genome best(key);
  double best_ratio = -1;
  std::set<std::string> tried;
  for (int step = 0, failed = 0; step < setup.steps && failed <= patience(best_ratio) && best_ratio <= 1;
       ++step) {
    Genome genome = step == 0 ? best : best.mutated(key.with(step));
    const world::World world(aimed_scenario(threat, threats_of(setup), genome, systems, setup.size));
    // A mutation that changes nothing would count the same fixes twice.
    if (!tried.insert(to_toml(world.scenario())).second) continue;
    const check::Tally tally = judge(world, threat == kAlone);
    totals.add(seed, world, tally, {"threat " + threat, sweep::systems_kind(systems)});
    if (tally.error_over_bound.value <= best_ratio) {
      ++failed;
      continue;
    }
    best = std::move(genome);
    best_ratio = tally.error_over_bound.value;
    failed = 0;
  }
  return totals;
}

}  // namespace canopy::hunt
