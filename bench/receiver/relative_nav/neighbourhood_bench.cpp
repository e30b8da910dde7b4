// Monte Carlo of the geometry: its errors beside the uncertainty that it states, case by case.
#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>

#include "hostile.h"
#include "receiver/relative_nav/cases.h"
#include "sweep/random_scenario.h"

namespace canopy::relative_nav {
namespace {

struct Options {
  std::vector<std::string> names;
  int seeds = 4;
  std::uint64_t first_seed = 1;
  int duration_s = 40;
  int threads = 4;
  double least_age_s = 5;
  bool by_second = false;
  bool print = false;
  double list_above = 1e9;
  std::optional<int> partners;
  int from_s = 0;
};

using Outcomes = std::vector<Outcome>;

// One of the scenarios of `canopy sweep`. Noise takes over a sky position as the signal falls.
Trial random_trial(std::uint64_t seed) {
  world::Scenario scenario = sweep::random_scenario(seed);
  scenario.sparse_ids = false;
  scenario.link.listed = true;
  const world::Interval cn0_dbhz = scenario.venues.front().cn0_dbhz;
  const double below_db = 17.5 - (cn0_dbhz.low + cn0_dbhz.high) / 2;
  return {world::to_toml(scenario), seed, std::hypot(6, 9 * std::pow(10, below_db / 10))};
}

Trial make_trial(const Case& example, std::uint64_t seed, int duration_s) {
  if (!example.scenario.empty()) return trial_of(example, seed, duration_s);
  if (example.name == "reshaped") return reshaped_trial(seed);
  if (example.name == "hidden_hop") return hidden_hop_trial(seed);
  if (example.name.ends_with("hop")) return hop_trial(seed, example.name == "late_hop");
  return example.name == "random" ? random_trial(seed)
                                  : hostile_trial(seed, example.name == "hostile_biased");
}

std::vector<Outcomes> run_seeds(const Case& example, const Options& options) {
  std::vector<Outcomes> runs(options.seeds);
  std::atomic<int> next = 0;
  std::vector<std::jthread> threads(options.threads);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int i = next++; i < options.seeds; i = next++) {
        Trial trial = make_trial(example, options.first_seed + i, options.duration_s);
        trial.partners = options.partners;
        // A device chooses its partners by its layout, so all must solve.
        if (options.partners) trial.observers = std::numeric_limits<int>::max();
        runs[i] = run_trial(trial);
        std::erase_if(runs[i], [&](const Outcome& outcome) { return outcome.second < options.from_s; });
      }
    });
  }
  threads.clear();
  return runs;
}

void print_header() {
  fmt::print(
      "{:16} {:>6} | {:>5} {:>5} {:>6} | {:>5} {:>5} {:>5} {:>4} | {:>5} {:>5} {:>5} | {:>5} {:>5} | {:>5} "
      "{:>5} | {:>5} | {:>5} {:>5} {:>5} | {:>5} causes\n",
      "case", "pooled", "e50", "e95", "stated", "b50", "b95", "e/b", "over", "clk95", "/sig", "wrong",
      "ppb95", "/sig", "off95", "vel95", "ms", "amb", "ride", "bv", "good");
}

// Errors and bounds leave out the first seconds of a process. Their worst ratio and the wrong clocks do not.
void print_row(const std::string& name, const Outcomes& outcomes, double least_age_s) {
  std::vector<double> errors, expected, bounds, clocks, clock_ratios, rates, rate_ratios, offsets, velocities;
  double worst = 0, good = 0, cpu_s = 0, heard = 1e-9;
  std::vector<double> ambiguities, rides, verticals;
  std::array<int, 6> causes{};
  int over = 0, wrong_clocks = 0;
  for (const Outcome& outcome : outcomes) {
    cpu_s += outcome.cpu_s / static_cast<double>(outcomes.size());
    if (outcome.covered && !outcome.pooled.empty()) {
      const double ratio = std::max(outcome.horizontal_m() / outcome.allowed_m(),
                                    std::abs(outcome.error_m.z()) / outcome.vertical_bound_m);
      worst = std::max(worst, ratio);
      over += ratio <= 1 ? 0 : 1;
    }
    for (const PeerError& peer : outcome.pooled)
      wrong_clocks += std::abs(peer.clock_m) > 6 * peer.clock_sigma_m + 3 ? 1 : 0;
    if (outcome.age_s < least_age_s) continue;
    heard += outcome.heard;
    good += outcome.allows_good_fix() ? 1 : 0;
    errors.push_back(outcome.horizontal_m());
    expected.push_back(outcome.expected_m);
    bounds.push_back(outcome.bound_m);
    ambiguities.push_back(outcome.ambiguity_m);
    rides.push_back(outcome.ride_m);
    verticals.push_back(outcome.vertical_bound_m);
    ++causes[static_cast<int>(outcome.cause)];
    for (const PeerError& peer : outcome.pooled) {
      clocks.push_back(std::abs(peer.clock_m));
      clock_ratios.push_back(clocks.back() / peer.clock_sigma_m);
      rates.push_back(std::abs(peer.rate_ppb));
      rate_ratios.push_back(rates.back() / peer.rate_sigma_ppb);
      offsets.push_back(peer.offset_m);
      velocities.push_back(peer.velocity_m_s);
    }
  }
  fmt::print(
      "{:16} {:6.3f} | {:5.2f} {:5.1f} {:6.2f} | {:5.1f} {:5.1f} {:5.2f} {:4} | {:5.2f} {:5.2f} {:5} | "
      "{:5.1f} {:5.2f} | {:5.1f} {:5.2f} | {:5.2f} | {:5.1f} {:5.1f} {:5.1f} | {:5.3f} {}\n",
      name, static_cast<double>(clocks.size()) / heard, quantile(errors, 0.5), quantile(errors, 0.95),
      quantile(expected, 0.5), quantile(bounds, 0.5), quantile(bounds, 0.95), worst, over,
      quantile(clocks, 0.95), quantile(clock_ratios, 0.95), wrong_clocks, quantile(rates, 0.95),
      quantile(rate_ratios, 0.95), quantile(offsets, 0.95), quantile(velocities, 0.95), 1e3 * cpu_s,
      quantile(ambiguities, 0.5), quantile(rides, 0.5), quantile(verticals, 0.5),
      good / (static_cast<double>(errors.size()) + 1e-9), fmt::join(causes, "/"));
  std::fflush(stdout);
}

void report(const Case& example, const Options& options) {
  const std::vector<Outcomes> runs = run_seeds(example, options);
  Outcomes all;
  for (std::size_t i = 0; i < runs.size(); ++i) {
    all.insert(all.end(), runs[i].begin(), runs[i].end());
    for (const Outcome& outcome : runs[i]) {
      if (!outcome.covered || outcome.pooled.empty() ||
          (outcome.horizontal_m() < options.list_above * outcome.allowed_m() &&
           std::abs(outcome.error_m.z()) < options.list_above * outcome.vertical_bound_m))
        continue;
      fmt::print(
          "  seed {} device {} second {}: {} of {} peers, error {:.1f} m, stated {:.1f}, bound {:.1f}, "
          "ambiguity {:.1f}, ride {:.1f}, {}, height {:.1f} of {:.1f}, age {:.0f} s{}\n",
          options.first_seed + i, outcome.device, outcome.second, outcome.pooled.size(), outcome.heard,
          outcome.horizontal_m(), outcome.expected_m, outcome.bound_m, outcome.ambiguity_m, outcome.ride_m,
          name_of(outcome.cause), outcome.error_m.z(), outcome.vertical_bound_m, outcome.age_s,
          outcome.ranges_badly ? ", ranges badly" : "");
    }
  }
  print_row(example.name, all, options.least_age_s);
  for (int second = 0; options.by_second && second + 2 < options.duration_s; ++second) {
    Outcomes some;
    std::ranges::copy_if(all, std::back_inserter(some),
                         [&](const Outcome& outcome) { return outcome.second == second; });
    print_row(fmt::format("  {} s", second), some, 0);
  }
}

}  // namespace
}  // namespace canopy::relative_nav

int main(int argc, char** argv) try {
  using namespace canopy::relative_nav;
  Options options;
  CLI::App app("Monte Carlo of the relative geometry");
  app.add_option("cases", options.names, "Cases to run; all by default");
  app.add_option("--seeds", options.seeds, "Runs of each case")->check(CLI::Range(1, 100000));
  app.add_option("--first-seed", options.first_seed);
  app.add_option("--duration", options.duration_s, "Seconds in each run")->check(CLI::Range(3, 3600));
  app.add_option("--threads", options.threads)->check(CLI::Range(1, 256));
  app.add_option("--partners", options.partners, "The sessions that a radio holds")
      ->check(CLI::Range(1, 127));
  app.add_option("--from", options.from_s, "Counts from this second of each run");
  app.add_flag("--by-second", options.by_second, "Adds a row for each second");
  app.add_option("--list-above", options.list_above, "Lists the errors above this share of their bounds");
  app.add_flag("--print", options.print, "Prints the first seed's scenario, and runs nothing");
  CLI11_PARSE(app, argc, argv);
  if (!options.print) print_header();
  std::vector<Case> all = cases();
  for (const char* name :
       {"random", "hostile", "hostile_biased", "hop", "late_hop", "hidden_hop", "reshaped"})
    all.push_back({name, ""});
  for (const Case& example : all) {
    if (!options.names.empty() && std::ranges::count(options.names, example.name) == 0) continue;
    if (options.print) {
      fmt::print("{}", make_trial(example, options.first_seed, options.duration_s).scenario);
    } else {
      report(example, options);
    }
  }
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
