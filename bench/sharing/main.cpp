// sharing_bench DEVICES LOWEST_CN0 DEATHS(0|1) [WORLDS]
#include <fmt/core.h>

#include <functional>

#include "stage.h"

namespace canopy::sharing {
namespace {

constexpr int kFirstCountedS = 10;
constexpr int kSeconds = 50;

struct Entrant {
  std::string name;
  std::function<std::unique_ptr<Scheme>()> make;
  bool capped = true;
  Tally tally = {};
  std::vector<double> just_after_m = {};  // the two seconds in which nobody knows of the deaths
  double mean_kbit_s = 0;
  double peak_kbit_s = 0;
  double dropped = 0;
};

double percentile(std::vector<double> values, double share) {
  std::ranges::sort(values);
  return values[static_cast<std::size_t>(share * static_cast<double>(values.size()))];
}

void race(const world::World& world, bool deaths, std::vector<Entrant>& entrants) {
  Stage stage(world, deaths);
  std::vector<std::pair<std::unique_ptr<Scheme>, Air>> lanes;
  for (const Entrant& entrant : entrants) lanes.emplace_back(entrant.make(), Air(stage, entrant.capped));
  for (int second = 4; second < kSeconds; ++second) {
    stage.run_second(second);
    for (std::size_t k = 0; k < lanes.size() && second >= kFirstCountedS; ++k) {
      const std::vector<double>& errors_m = entrants[k].tally.errors_m;
      const auto before = std::ssize(errors_m);
      lanes[k].first->run_second(stage, lanes[k].second, entrants[k].tally);
      if (second % 10 < 2)
        std::copy(errors_m.begin() + before, errors_m.end(), std::back_inserter(entrants[k].just_after_m));
    }
  }
  for (std::size_t k = 0; k < lanes.size(); ++k) {
    entrants[k].mean_kbit_s += lanes[k].second.mean_kbit_s();
    entrants[k].peak_kbit_s = std::max(entrants[k].peak_kbit_s, lanes[k].second.peak_kbit_s());
    entrants[k].dropped += lanes[k].second.dropped_share();
  }
}

void run(int devices, double cn0_dbhz, bool deaths, int worlds) {
  const int shards = devices > 60 ? 6 : 2;
  const int group_size = devices > 60 ? 50 : 60;
  std::vector<Entrant> entrants = {{"direct", make_direct}, {"all-to-all", make_all_to_all, false}};
  for (const int replicas : {1, 2, 3}) {
    entrants.push_back(
        {fmt::format("relayed x{}", replicas), [=] { return make_relayed(shards, group_size, replicas); }});
  }
  for (int seed = 1; seed <= worlds; ++seed) {
    world::Scenario scenario;
    scenario.seed = 7000 + seed;
    scenario.duration_s = kSeconds + 2;
    scenario.start_unix_s += seed * 5821;
    world::Venue& venue = scenario.venues.emplace_back();
    venue.devices = {1.0 * devices, 1.0 * devices};
    venue.cn0_dbhz = {cn0_dbhz, cn0_dbhz + 5};
    venue.churn_per_min = 0;
    race(world::World(scenario), deaths, entrants);
  }
  for (const Entrant& e : entrants) {
    const auto fixes = static_cast<double>(e.tally.errors_m.size());
    const double cpu_ms = 1e3 * (e.tally.observer_s / fixes +
                                 e.tally.aggregator_s / (devices * worlds * (kSeconds - kFirstCountedS)));
    const double lost = static_cast<double>(std::ranges::count(e.just_after_m, INFINITY)) /
                        static_cast<double>(e.just_after_m.size());
    fmt::print(
        "{:3} devices {:2} dB-Hz deaths {:d} {:11} error {:5.1f} / {:5.1f} m  pooled {:5.1f}  kbit/s {:6.0f} "
        "peak {:6.0f}  "
        "capped {:4.1f}%  CPU {:6.2f} ms  after deaths: p95 {:5.1f} m, no fix {:4.1f}%\n",
        devices, cn0_dbhz, deaths, e.name, percentile(e.tally.errors_m, 0.5),
        percentile(e.tally.errors_m, 0.95), e.tally.pooled / fixes, e.mean_kbit_s / worlds, e.peak_kbit_s,
        100 * e.dropped / worlds, cpu_ms, percentile(e.just_after_m, 0.95), 100 * lost);
  }
}

}  // namespace
}  // namespace canopy::sharing

int main(int argc, char** argv) {
  if (argc < 4) {
    fmt::print(stderr, "usage: sharing_bench DEVICES LOWEST_CN0 DEATHS(0|1) [WORLDS]\n");
    return 2;
  }
  canopy::sharing::run(std::atoi(argv[1]), std::atof(argv[2]), std::atoi(argv[3]) != 0,
                       argc > 4 ? std::atoi(argv[4]) : 12);
}
