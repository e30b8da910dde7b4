// `canopy sweep` and `canopy hunt`, which share their seeds, totals and most options.

#include <fmt/format.h>

#include <chrono>

#include "cli/commands.h"
#include "gnss/rinex.h"
#include "hunt/hunt.h"
#include "hunt/threats.h"
#include "os/file.h"
#include "run/folder.h"
#include "sweep/workers.h"

namespace canopy::cli {
namespace {

namespace fs = std::filesystem;

// A scenario file holds its seed as a signed 64-bit number.
constexpr std::uint64_t kMaxSeed = 1'000'000'000'000'000'000;
constexpr std::uint64_t kMaxCount = 1'000'000;

struct Arguments {
  sweep::Plan plan;
  bool no_audit = false;
  bool no_solo = false;
  bool quiet = false;
  std::optional<std::uint64_t> print_seed;
  std::vector<fs::path> merge;
  fs::path out;
};

void show_seed(const sweep::Totals& seed, bool quiet) {
  const check::Tally& tally = seed.tally;
  const std::uint64_t number = *seed.seeds.begin();
  if (!quiet) {
    const std::string climb =
        seed.setup.steps == 0
            ? ""
            : fmt::format("{}, {} scenarios, ", hunt::threat_of(seed.setup, number), seed.scenarios);
    fmt::print(
        "seed {}: {}{} fixes in {} device-seconds, {:.0f}% good, error over bound {:.2f}, {:.1f} CPU-s\n",
        number, climb, tally.fixes, tally.device_seconds, tally.good.of == 0 ? 0 : 100 * tally.good.value(),
        tally.error_over_bound.value, seed.cpu_s);
  }
  for (const sweep::Failure& failure : seed.failures) fmt::print("{}", describe(seed.setup, failure));
  std::fflush(stdout);
}

sweep::Totals merged(const std::vector<fs::path>& files) {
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

void conclude(const sweep::Totals& totals) {
  fmt::print("{}", describe(totals));
  if (!totals.passed()) throw CLI::RuntimeError(1);
}

void run_sweep(Arguments& arguments) {
  sweep::Setup& setup = arguments.plan.setup;
  setup.audit = !arguments.no_audit;
  setup.solo = !arguments.no_solo;
  if (!setup.near_file.empty()) setup.near_toml = to_toml(world::load_scenario(setup.near_file));
  if (arguments.print_seed) {
    fmt::print("{}", to_toml(scenario_of(setup, *arguments.print_seed)));
    return;
  }
  const auto save = [&](const sweep::Totals& totals) {
    if (!arguments.out.empty()) write_totals(totals, arguments.out);
  };
  const auto observe = [&](const sweep::Totals& seed, const sweep::Totals& so_far) {
    show_seed(seed, arguments.quiet);
    save(so_far);
  };
  const sweep::Totals totals =
      arguments.merge.empty() ? sweep::run_sweep(arguments.plan, observe) : merged(arguments.merge);
  save(totals);
  conclude(totals);
}

// Its first lines say what it showed.
void write_scenario(const fs::path& file, std::string note, const std::string& toml) {
  for (std::size_t end = 0; (end = note.find('\n', end)) != std::string::npos;) note.insert(++end, "#");
  os::replace_file(file, fmt::format("# {}\n{}", note, toml));
}

void run_hunt(Arguments& arguments) {
  sweep::Setup& setup = arguments.plan.setup;
  setup.audit = !arguments.no_audit;
  hunt::threat_of(setup, 0);  // An unknown threat is refused here, not by each worker.
  if (!setup.navigation.empty()) gnss::read_navigation(setup.navigation);  // and so is a bad file
  run::make_folder(arguments.out);
  const auto file = [&](std::string_view state, const sweep::Totals& totals, std::uint64_t seed) {
    return arguments.out / fmt::format("{}-{}-{}.toml", state, hunt::threat_of(totals.setup, seed), seed);
  };
  const auto write_failures = [&](const sweep::Totals& totals) {
    for (const sweep::Failure& failure : totals.failures) {
      if (!failure.toml.empty())
        write_scenario(file("failed-" + fs::path(failure.kind).filename().string(), totals, failure.seed),
                       failure.what, failure.toml);
    }
  };
  const auto start = std::chrono::steady_clock::now();
  const auto time_is_up = [&] {
    return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count() >
           arguments.plan.time_limit_s;
  };
  // A scenario that crashes or hangs leaves its file behind.
  const auto work = [&](std::uint64_t seed) {
    const fs::path running = arguments.out / fmt::format("unfinished-{}.toml", seed);
    sweep::Totals totals = hunt::climb(
        setup, seed,
        [&](const world::World& world, bool solo) {
          os::replace_file(running, to_toml(world.scenario()));
          return sweep::judge(world, setup, solo);
        },
        time_is_up);
    fs::remove(running);
    return totals;
  };
  const auto observe = [&](const sweep::Totals& seed, const sweep::Totals& so_far) {
    show_seed(seed, arguments.quiet);
    write_failures(seed);
    write_totals(so_far, arguments.out / "totals.json");
  };
  const sweep::Totals totals =
      arguments.merge.empty() ? sweep::run_seeds(arguments.plan, work, observe) : merged(arguments.merge);
  if (totals.setup.steps == 0)
    throw InputError("these are the totals of a sweep: add them up with canopy sweep --merge");
  write_failures(totals);
  for (const sweep::CloseCall& call : totals.close_calls) {
    if (call.error_over_bound > 1) continue;
    write_scenario(file("close", totals, call.seed),
                   fmt::format("{:.2f} of its bound: {}", call.error_over_bound, call.circumstances),
                   call.toml);
  }
  write_totals(totals, arguments.out / "totals.json");
  conclude(totals);
}

void add_shared_options(CLI::App& command, Arguments& arguments) {
  sweep::Plan& plan = arguments.plan;
  plan.jobs = sweep::usable_cores();
  command.add_option("--first-seed", plan.first_seed, "The first seed")
      ->check(CLI::Range(std::uint64_t{0}, kMaxSeed))
      ->capture_default_str();
  command.add_option("--count", plan.count, "How many seeds")
      ->check(CLI::Range(std::uint64_t{1}, kMaxCount))
      ->capture_default_str();
  command.add_option("--signal", plan.setup.signal, "Correlator outputs drawn directly, or IQ samples")
      ->check(CLI::IsMember({"samples", "correlator"}))
      ->capture_default_str();
  command
      .add_option("--systems", plan.setup.systems,
                  "GPS alone, all three systems, either by the seed, or strong pilots without GPS")
      ->check(CLI::IsMember({"one", "three", "both", "pilots"}))
      ->capture_default_str();
  command.add_option("--size", plan.setup.size, "About the mean device-seconds of a scenario")
      ->check(CLI::Range(100, 1'000'000))
      ->capture_default_str();
  command
      .add_option("--navigation", plan.setup.navigation,
                  "A RINEX file, whose orbits up to half of the scenarios take")
      ->check(CLI::ExistingFile);
  command.add_flag("--no-audit", arguments.no_audit,
                   "Check no claims, and do not follow each grid from its sync to its use");
  command.add_option("-j,--jobs", plan.jobs, "Seeds at once; default: one for each core")
      ->check(CLI::Range(1, 512));
  command.add_option("--time-limit", plan.time_limit_s, "Start no scenario after this many seconds")
      ->check(CLI::Range(1.0, 1e9));
  command.add_flag("-q,--quiet", arguments.quiet, "Print only failures and the totals");
  command.add_option("--merge", arguments.merge, "Add up these files of totals; run nothing");
}

}  // namespace

void add_sweep_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  sweep::Setup& setup = arguments->plan.setup;
  CLI::App* command =
      app.add_subcommand("sweep", "Run random scenarios with overlapping faults, and check each");
  add_shared_options(*command, *arguments);
  command->add_option("--focus", setup.focus, "Kinds of fault to put in every burst, such as liar,fade")
      ->delimiter(',')
      ->expected(1, world::kEventKinds);
  command->add_option("--near", setup.near_file, "Run variations of this scenario file")
      ->excludes("--size", "--focus", "--systems", "--navigation");
  command->add_flag("--no-solo", arguments->no_solo,
                    "Do not compare each scenario with its run without links");
  command->add_option("--out", arguments->out,
                      "Keep the totals in this JSON file, renewed after each scenario");
  command->add_option("--print", arguments->print_seed, "Print this seed's scenario as TOML; run nothing")
      ->check(CLI::Range(std::uint64_t{0}, kMaxSeed))
      ->excludes("--merge");
  command->callback([arguments] { run_sweep(*arguments); });
}

void add_hunt_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  sweep::Setup& setup = arguments->plan.setup;
  setup.size = hunt::kDefaultSize;
  setup.steps = hunt::kDefaultSteps;
  CLI::App* command =
      app.add_subcommand("hunt", "Mutate scenarios to push a fix outside its bound, or make a claim false");
  add_shared_options(*command, *arguments);
  command
      ->add_option("--threats", setup.focus,
                   fmt::format("Aim only at these, of {}", fmt::join(hunt::threat_names(), ", ")))
      ->delimiter(',');
  command->add_option("--steps", setup.steps, "The most scenarios for one seed")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  command
      ->add_option("--out", arguments->out, "A folder for totals.json, and for each failed or close scenario")
      ->required();
  command->callback([arguments] { run_hunt(*arguments); });
}

}  // namespace canopy::cli
