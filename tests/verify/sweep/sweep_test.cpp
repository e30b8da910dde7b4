#include "sweep/sweep.h"

#include <gmock/gmock.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "capture/rinex_writer.h"
#include "support/scratch.h"
#include "sweep/circumstances.h"
#include "sweep/workers.h"
#include "world/constellation.h"
#include "world/envelope.h"
#include "world/truth.h"

namespace canopy::sweep {
namespace {

using ::testing::HasSubstr;

TEST(RandomScenario, ItsPrintedFormIsTheSameScenario) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    const world::Scenario scenario = random_scenario(seed);
    ASSERT_EQ(to_json(world::parse_scenario(to_toml(scenario))), to_json(scenario)) << seed;
  }
}

TEST(RandomScenario, EveryPairOfFaultsOverlapsSomewhere) {
  std::set<std::pair<world::EventKind, world::EventKind>> pairs;
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    const std::vector<world::Event> events = random_scenario(seed).events;
    for (std::size_t later = 0; later < events.size(); ++later) {
      for (std::size_t earlier = 0; earlier < later; ++earlier) {
        if (events[earlier].active(events[later].at_s))
          pairs.emplace(events[earlier].kind, events[later].kind);
      }
    }
  }
  // A scenario has one transfer at most.
  EXPECT_EQ(pairs.size(), world::kEventKinds * world::kEventKinds - 1);
}

TEST(RandomScenario, HasItsSizeAndStaysMostlyInsideTheEnvelope) {
  constexpr int kScenarios = 100;
  double device_seconds = 0;
  check::Rate inside;
  for (std::uint64_t seed = 0; seed < kScenarios; ++seed) {
    const world::World world(random_scenario(seed));
    for (const world::Member& member : world.population().members) {
      const DeviceId id = member.id;
      const world::SecondSpan span = world::truth_seconds(world, id);
      device_seconds += static_cast<double>(span.end - span.first);
      for (auto second = span.first; second < span.end; second += 17) inside.add(covered(world, id, second));
    }
  }
  EXPECT_NEAR(device_seconds / kScenarios, kDefaultSize, 0.15 * kDefaultSize);
  EXPECT_GT(inside.value(), 0.9);
  EXPECT_LT(inside.value(), 1);
}

TEST(RandomScenario, SomeHaveEachKeyOfARidersDay) {
  std::map<std::string, int> seen;
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    const world::Scenario scenario = random_scenario(seed);
    seen["used"] += scenario.device.used > 0 ? 1 : 0;
    seen["partners"] += scenario.ranging.partners ? 1 : 0;
    const world::World world(scenario);
    for (const world::Event& event : scenario.events) {
      seen["heading"] += event.heading_deg ? 1 : 0;
      seen["group"] += event.group.empty() ? 0 : 1;
    }
    seen["another venue"] += std::ranges::any_of(world.population().members,
                                                 [&](const world::Member& member) {
                                                   return member.site_at(scenario.duration_s) != member.site;
                                                 })
                                 ? 1
                                 : 0;
  }
  for (const auto& [key, count] : seen) EXPECT_GE(count, 15) << key;
}

TEST(RandomScenario, SomeHaveLiftsOrLackBarometers) {
  std::map<std::string, int> seen;
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    const world::Scenario scenario = random_scenario(seed);
    for (const world::Event& event : scenario.events) {
      seen["lift"] += event.vertical ? 1 : 0;
      seen["stuck"] += event.stuck ? 1 : 0;
      seen["silent"] += event.kind == world::EventKind::kBadBarometer && event.silent ? 1 : 0;
    }
    for (const world::Venue& venue : scenario.venues) seen["no barometers"] += venue.barometers == 0 ? 1 : 0;
  }
  for (const auto& [key, count] : seen) EXPECT_GE(count, 4) << key;
}

TEST(RandomScenario, HalfHaveWhatAUsersDaemonGets) {
  constexpr int kScenarios = 400;
  std::map<std::string, int> seen;
  for (std::uint64_t seed = 0; seed < kScenarios; ++seed) {
    const world::Scenario scenario = random_scenario(seed);
    const bool has_limits = scenario.assist.frequency_ppm == 2;
    seen["limits, following"] += has_limits && scenario.assist.follows ? 1 : 0;
    if (scenario.assist.follows) continue;
    seen["limits, faint"] += has_limits && scenario.venues.front().cn0_dbhz.low < 15 ? 1 : 0;
    EXPECT_TRUE(scenario.sparse_ids);
    EXPECT_GT(std::hypot(scenario.ionosphere.east_m_deg, scenario.ionosphere.north_m_deg), 0);
    ++seen["all"];
    seen["limits"] += has_limits ? 1 : 0;
    seen["fixed list"] += scenario.link.fixed_list ? 1 : 0;
    double devices = 0;
    for (const world::Venue& venue : scenario.venues) devices += venue.devices.high;
    seen["few, with a list that may lag"] +=
        devices <= 16 && scenario.link.listed && !scenario.link.fixed_list ? 1 : 0;
    seen["discovery"] += scenario.link.listed ? 0 : 1;
    for (const world::Event& event : scenario.events) {
      if (event.kind == world::EventKind::kKill) seen["long kill"] += event.for_s >= 60 ? 1 : 0;
      if (event.kind == world::EventKind::kPause) seen["long pause"] += event.for_s >= 60 ? 1 : 0;
    }
  }
  EXPECT_NEAR(seen["all"], kScenarios / 2.0, kScenarios / 10.0);
  for (const auto& [what, count] : seen) EXPECT_GT(count, 5) << what;
}

TEST(RandomScenario, TakesTheOrbitsOfAFile) {
  const canopy::testing::Scratch folder;
  const gnss::GpsTime noon = gnss::gps_from_unix(1709294400);
  const std::string text = capture::to_rinex(world::built_in_constellation(noon, noon + 7200));
  const sweep::Setup setup{.systems = "one", .navigation = folder.write("day.rnx", text)};
  int with_file = 0;
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    const world::World world(scenario_of(setup, seed));
    EXPECT_EQ(world.scenario().navigation.empty(), world.scenario().assist.follows);
    with_file += world.scenario().navigation.empty() ? 0 : 1;
  }
  EXPECT_GT(with_file, 0);
  EXPECT_THAT(repeat_command(setup, 3), HasSubstr("--navigation"));
}

TEST(Sweep, DevicesWithSparseIdsAndNoListFindEachOtherAndPool) {
  const world::World world(world::parse_scenario(R"(
    duration_s = 40
    systems = ["G"]
    sparse_ids = true
    link = { multicast = true, listed = false }
    venue = [{ devices = 4, cn0_dbhz = 30, radius_m = 30, churn_per_min = 0 }])"));
  EXPECT_GT(world.population().members.front().id, 65536);
  EXPECT_FALSE(world.has_device(1));
  const check::Tally tally = judge(world, {}, false);
  EXPECT_EQ(tally.breaches(), 0);
  EXPECT_GT(tally.pooled.value(), 0.9);
}

TEST(Focus, EveryStormHasTheNamedFaultsAndTheScenarioLoads) {
  const sweep::Setup setup{.focus = {"liar", "fade"}};
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    const world::Scenario scenario = world::parse_scenario(to_toml(scenario_of(setup, seed)));
    const auto storms = std::min(40L, static_cast<long>(scenario.duration_s) / 30);
    EXPECT_GE(std::ranges::count(scenario.events, world::EventKind::kLiar, &world::Event::kind), storms)
        << seed;
    EXPECT_GE(std::ranges::count(scenario.events, world::EventKind::kFade, &world::Event::kind), storms)
        << seed;
  }
  EXPECT_THAT(repeat_command(setup, 3), HasSubstr("--focus liar,fade"));
  EXPECT_THAT([] { scenario_of({.focus = {"lair"}}, 1); },
              ::testing::ThrowsMessage<InputError>(HasSubstr("\"lair\" is not a kind of fault")));
}

TEST(Near, VariationsDifferLoadAndKeepTheEnvelopesSettings) {
  std::set<std::string> seen;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const world::Scenario base = random_scenario(seed / 20);
    const std::string toml = to_toml(scenario_of({.near_file = "a.toml", .near_toml = to_toml(base)}, seed));
    const nlohmann::json varied = to_json(world::parse_scenario(toml));
    EXPECT_EQ(varied["venue"], to_json(base)["venue"]);
    EXPECT_EQ(varied["ranging"], to_json(base)["ranging"]);
    seen.insert(toml);
  }
  EXPECT_GT(seen.size(), 190);
  EXPECT_THAT(repeat_command({.near_file = "it's $x.toml"}, 3), HasSubstr(R"(--near 'it'\''s $x.toml')"));
}

TEST(Totals, OpenWithoutTheKeysOfFocusAndNear) {
  nlohmann::json stored = nlohmann::json::parse(format_totals(totals_of_crash({}, 4, "gone")));
  stored["setup"] = {{"signal", "samples"}, {"size", 500}, {"audit", true}};
  EXPECT_EQ(parse_totals(stored.dump()).setup, (sweep::Setup{.signal = "samples", .size = 500}));
}

TEST(Circumstances, NameTheFaultsOfTheDeviceAndOfItsNeighbours) {
  const world::World world(world::parse_scenario(R"(
    venue = [{ name = "hall", devices = 4, churn_per_min = 0 }]
    event = [{ kind = "pause", at_s = 5, for_s = 1 }, { kind = "isolate", at_s = 50, for_s = 8 },
             { kind = "liar", at_s = 60.5, share = 0.25, offset_m = 50 }])"));
  const DeviceId sound = world.population().drawn[2][0] == 1 ? 2 : 1;
  EXPECT_THAT(
      circumstances(world, sound, world.first_epoch() + 60),
      ::testing::EndsWith("at 60 s in hall, 3 neighbours; isolate (own, ended); liar (1 others, starts)"));
}

Totals example(std::uint64_t seed, double ratio) {
  check::Tally tally;
  tally.fixes = 10;
  const world::World world(random_scenario(seed));
  tally.error_over_bound = {ratio, 1, world.first_epoch() + 2};
  if (ratio > 1) tally.breach("bounds", "too far");
  Totals totals;
  totals.add(seed, world, tally, kinds_of(world.scenario()));
  return totals;
}

TEST(Totals, AddUpThroughTheirFilesAndNameTheFailingSeed) {
  Totals totals = parse_totals(format_totals(example(4, 0.5)));
  totals.merge(parse_totals(format_totals(example(9, 1.5))));
  EXPECT_EQ(totals.tally.fixes, 20);
  EXPECT_EQ(totals.failed, 1);
  std::uint64_t shapes = 0;
  for (const auto& [name, kind] : totals.by_kind) shapes += name.starts_with("shape") ? kind.scenarios : 0;
  EXPECT_EQ(shapes, 2);
  EXPECT_THAT(describe(totals), HasSubstr("1.50  seed 9, device 1 at 2 s"));
  EXPECT_THAT(describe(totals),
              HasSubstr("repeat: canopy sweep --first-seed 9 --count 1 --signal correlator\n"));
}

TEST(Totals, RefuseASeedTwiceAnotherSignalAndOtherFiles) {
  Totals totals = example(4, 0.5);
  EXPECT_THROW(totals.merge(example(4, 0.5)), InputError);
  Totals on_samples = example(5, 0.5);
  on_samples.setup.signal = "samples";
  EXPECT_THROW(totals.merge(on_samples), InputError);
  EXPECT_EQ(totals.tally.fixes, 10);
  EXPECT_THROW(parse_totals("{}"), InputError);
  EXPECT_THROW(parse_totals(format_totals(totals).substr(0, 100)), InputError);
}

TEST(Workers, ACrashOrAnExceptionCostsOnlyItsOwnJob) {
  Workers workers(100);
  workers.start(1, [] { return std::string(200000, 'x'); });
  workers.start(2, []() -> std::string { throw std::runtime_error("no luck"); });
  workers.start(3, [] { return std::to_string(std::raise(SIGKILL)); });
  std::map<std::uint64_t, JobResult> results;
  while (workers.running() > 0) {
    const JobResult result = workers.next();
    results[result.job] = result;
  }
  EXPECT_TRUE(results[1].finished);
  EXPECT_EQ(results[1].text.size(), 200000);
  EXPECT_FALSE(results[2].finished);
  EXPECT_EQ(results[2].text, "no luck");
  EXPECT_FALSE(results[3].finished);
  EXPECT_THAT(results[3].text, HasSubstr("Killed"));
}

TEST(Sweep, AQuickSliceBreaksNoPromise) {
  Plan plan;
  plan.setup.size = 400;
  plan.count = 8;
  plan.jobs = 8;
  const Totals totals = run_sweep(plan, [](const Totals&, const Totals&) {});
  EXPECT_EQ(totals.seeds.size(), 8);
  EXPECT_EQ(totals.failed, 0) << describe(totals);
  EXPECT_GT(totals.tally.fixes, 500);
}

}  // namespace
}  // namespace canopy::sweep
