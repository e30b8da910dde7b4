#include "hunt/hunt.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "hunt/threats.h"
#include "world/envelope.h"

namespace canopy::hunt {
namespace {

using world::EventKind;

template <typename Look>
void for_each_scenario(int seeds, const Look& look) {
  for (const std::string& threat : threat_names()) {
    for (int seed = 0; seed < seeds; ++seed) {
      Genome genome(world::Key(seed).with(threat));
      look(threat,
           aimed_scenario(threat, threat_names(), genome, sweep::systems_of("both", seed), kDefaultSize));
    }
  }
}

TEST(AimedScenarios, AreFilesThatLoadToTheSameScenario) {
  for_each_scenario(40, [](const std::string& threat, const world::Scenario& scenario) {
    ASSERT_EQ(to_json(world::parse_scenario(to_toml(scenario))), to_json(scenario)) << threat;
  });
}

TEST(AimedScenarios, IncludeWhatBlindSweepsLack) {
  std::map<std::string, int> seen;
  for_each_scenario(40, [&](const std::string&, const world::Scenario& scenario) {
    const auto& events = scenario.events;
    seen["ramp"] += std::ranges::count(events, EventKind::kBadRanging, &world::Event::kind) > 10 ? 1 : 0;
    seen["starved"] += scenario.link.kbit_s < 30 ? 1 : 0;
    seen["handsets"] += scenario.link.multicast && !scenario.ranging.timestamps ? 1 : 0;
    seen["three systems"] += scenario.systems.size() == 3 ? 1 : 0;
    for (const world::Event& event : events) {
      seen["minutes"] += world::moves_signal(event) && event.for_s > 180 ? 1 : 0;
      seen["from the start"] += world::moves_signal(event) && event.at_s == 0 ? 1 : 0;
    }
  });
  for (const auto& [what, count] : seen) EXPECT_GT(count, 0) << what;
}

TEST(AimedScenarios, LeaveTheDevicesThatTheyHitMostlyCovered) {
  std::map<std::string, check::Rate> inside;
  for_each_scenario(20, [&](const std::string& threat, const world::Scenario& scenario) {
    const world::World world(scenario);
    const world::Event first = scenario.events.empty() ? world::Event{} : scenario.events[0];
    if (scenario.events.empty() || world.population().drawn[0].empty() || first.at_s >= scenario.duration_s)
      return;
    inside[threat].add(covered(world, world.population().drawn[0][0],
                               static_cast<int>(first.at_s + std::min(first.for_s, 8.0) / 2)));
  });
  for (const auto& [threat, rate] : inside) EXPECT_GT(rate.value(), 0.3) << threat;
}

// A made-up bound that gives way only where three settings are all near one end of their ranges.
check::Tally planted_flaw(const world::World& world, bool /*solo*/) {
  const world::Scenario& scenario = world.scenario();
  const double nearness = scenario.ranging.blocked + (scenario.origin.lat_deg + 88) / 176 +
                          std::log(scenario.venues.back().radius_m) / std::log(60);
  check::Tally tally;
  tally.fixes = 10;
  tally.error_over_bound = {0.7 + 0.3 * nearness / 2.75, 1, world.first_epoch()};
  const auto cell = [](double metres) {
    return static_cast<int>(check::kPlotCellsPerDecade * std::log10(metres));
  };
  tally.plot[{cell(200), cell(200 * tally.error_over_bound.value)}] = 1;
  if (tally.error_over_bound.value > 1) {
    tally.violations = 1;
    tally.breach("bounds", "planted");
  }
  return tally;
}

sweep::Totals hunted(int steps, int seeds) {
  sweep::Totals totals;
  totals.setup = {.size = 100, .focus = {"noise"}, .systems = "one", .steps = steps};
  for (int seed = 0; seed < seeds; ++seed)
    totals.merge(sweep::parse_totals(format_totals(climb(totals.setup, seed, planted_flaw))));
  return totals;
}

TEST(Climb, FindsAPlantedFlawMoreOftenThanAsManyBlindDraws) {
  const sweep::Totals climbed = hunted(200, 20);
  const sweep::Totals blind = hunted(1, static_cast<int>(climbed.scenarios));
  EXPECT_EQ(climbed.tally.fixes, 10 * climbed.scenarios);
  EXPECT_GT(climbed.failed, 2 * blind.failed);
  ASSERT_FALSE(climbed.failures.empty());
  const sweep::Failure& failure = climbed.failures.front();
  EXPECT_EQ(planted_flaw(world::World(world::parse_scenario(failure.toml)), false).violations, 1);
  EXPECT_EQ(climb(climbed.setup, failure.seed, planted_flaw).failures.at(0).toml, failure.toml);
  EXPECT_THAT(describe(climbed), testing::HasSubstr("--steps 200 --systems one --threats noise"));
}

TEST(Climb, RefusesAnUnknownThreat) {
  EXPECT_THAT(
      [] {
        threat_of({.focus = {"ride", "lairs"}}, 0);
      },
      testing::ThrowsMessage<InputError>(testing::HasSubstr("\"lairs\" is not a threat")));
}

}  // namespace
}  // namespace canopy::hunt
