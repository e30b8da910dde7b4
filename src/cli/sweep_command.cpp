#include <fmt/format.h>

#include <thread>

#include "cli/commands.h"
#include "sweep/sweep.h"

namespace canopy::cli {
namespace {

// A scenario file holds its seed as a signed 64-bit number.
constexpr std::uint64_t kMaxSeed = 1'000'000'000'000'000'000;
constexpr std::uint64_t kMaxCount = 1'000'000;

struct Arguments {
  sweep::Plan plan;
  bool no_audit = false;
  bool quiet = false;
  std::optional<std::uint64_t> print_seed;
  std::vector<std::filesystem::path> merge;
  std::filesystem::path out;
};

void show_scenario(const sweep::Totals& scenario, bool quiet) {
  const check::Tally& tally = scenario.tally;
  if (!quiet) {
    fmt::print(
        "seed {}: {} fixes in {} device-seconds, {:.0f}% good, error over bound {:.2f}, {:.1f} CPU-s\n",
        *scenario.seeds.begin(), tally.fixes, tally.device_seconds, 100 * tally.good.value(),
        tally.error_over_bound.value, scenario.cpu_s);
  }
  for (const sweep::Failure& failure : scenario.failures) fmt::print("{}", describe(scenario.setup, failure));
  std::fflush(stdout);
}

sweep::Totals merged(const std::vector<std::filesystem::path>& files) {
  sweep::Totals totals = sweep::read_totals(files.front());
  for (std::size_t k = 1; k < files.size(); ++k) {
    const sweep::Totals more = sweep::read_totals(files[k]);
    try {
      totals.merge(more);
    } catch (const InputError& error) {
      throw InputError(fmt::format("cannot add {}: {}", files[k].string(), error.what()));
    }
  }
  return totals;
}

void run_sweep(Arguments& arguments) {
  sweep::Setup& setup = arguments.plan.setup;
  setup.audit = !arguments.no_audit;
  if (!setup.near_file.empty()) setup.near_toml = to_toml(world::load_scenario(setup.near_file));
  if (arguments.print_seed) {
    fmt::print("{}", to_toml(scenario_of(setup, *arguments.print_seed)));
    return;
  }
  const auto save = [&](const sweep::Totals& totals) {
    if (!arguments.out.empty()) write_totals(totals, arguments.out);
  };
  const auto observe = [&](const sweep::Totals& scenario, const sweep::Totals& so_far) {
    show_scenario(scenario, arguments.quiet);
    save(so_far);
  };
  const sweep::Totals totals =
      arguments.merge.empty() ? sweep::run_sweep(arguments.plan, observe) : merged(arguments.merge);
  save(totals);
  fmt::print("{}", describe(totals));
  if (totals.failed > 0) throw CLI::RuntimeError(1);
}

}  // namespace

void add_sweep_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  sweep::Plan& plan = arguments->plan;
  plan.jobs = static_cast<int>(std::max(1U, std::thread::hardware_concurrency()));
  CLI::App* command =
      app.add_subcommand("sweep", "Run random scenarios with overlapping faults, and check each");
  const CLI::Range seeds(std::uint64_t{0}, kMaxSeed);
  command->add_option("--first-seed", plan.first_seed, "The first scenario")
      ->check(seeds)
      ->capture_default_str();
  command->add_option("--count", plan.count, "How many scenarios")
      ->check(CLI::Range(std::uint64_t{1}, kMaxCount))
      ->capture_default_str();
  command->add_option("--signal", plan.setup.signal, "Correlator outputs drawn directly, or IQ samples")
      ->check(CLI::IsMember({"samples", "correlator"}))
      ->capture_default_str();
  CLI::Option* size =
      command->add_option("--size", plan.setup.size, "About the mean device-seconds of a scenario")
          ->check(CLI::Range(100, 1'000'000))
          ->capture_default_str();
  CLI::Option* focus =
      command
          ->add_option("--focus", plan.setup.focus, "Kinds of fault to put in every storm, such as liar,fade")
          ->delimiter(',')
          ->expected(1, world::kEventKinds);
  command->add_option("--near", plan.setup.near_file, "Run variations of this scenario file")
      ->excludes(size)
      ->excludes(focus);
  command->add_flag("--no-audit", arguments->no_audit, "Do not follow each grid from its sync to its use");
  command->add_option("-j,--jobs", plan.jobs, "Scenarios at once; default: one for each core")
      ->check(CLI::Range(1, 512));
  command->add_option("--time-limit", plan.time_limit_s, "Start no scenario after this many seconds")
      ->check(CLI::Range(1.0, 1e9));
  command->add_option("--out", arguments->out,
                      "Keep the totals in this JSON file, renewed after each scenario");
  command->add_flag("-q,--quiet", arguments->quiet, "Print only failures and the totals");
  CLI::Option* print =
      command->add_option("--print", arguments->print_seed, "Print this seed's scenario as TOML; run nothing")
          ->check(seeds);
  command->add_option("--merge", arguments->merge, "Add up these files of totals; run nothing")
      ->excludes(print);
  command->callback([arguments] { run_sweep(*arguments); });
}

}  // namespace canopy::cli
