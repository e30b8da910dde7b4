#include <fmt/core.h>

#include "check/folder.h"
#include "check/promises.h"
#include "check/verdict.h"
#include "cli/commands.h"
#include "realtime/session.h"
#include "simulation/memory.h"
#include "simulation/simulate.h"
#include "sweep/workers.h"

namespace canopy::cli {
namespace {

struct Arguments {
  std::filesystem::path scenario;
  std::filesystem::path out;
  std::optional<std::uint64_t> seed;
  std::vector<std::string> sets;
  double scale = 1;
  std::string signal = "samples";
  run::Options options;
  realtime::Share share;
  // Gains only a little CPU, and loses weak signal. Turn it on to see what long integration gives. See
  // journal/signal/whole-window.md.
  bool noncoherent = false;
  bool virtual_time = false;
  bool quiet = false;
  int jobs = sweep::usable_cores();
};

world::Scenario scenario_of(const Arguments& arguments) {
  std::vector<world::Change> changes;
  for (const std::string& set : arguments.sets) {
    const std::vector<world::Change> values = world::parse_changes(set);
    if (values.size() > 1)
      throw InputError(fmt::format("--set {}: a run takes one value, and canopy plan several", set));
    changes.push_back(values.front());
  }
  world::Scenario scenario = world::load_scenario(arguments.scenario, changes);
  scenario.seed = arguments.seed.value_or(scenario.seed);
  if (!(arguments.scale > 0 && arguments.scale <= 1))
    throw InputError("--scale must be over 0, and at most 1");
  for (world::Venue& venue : scenario.venues)
    venue.copies = std::max(1, static_cast<int>(std::lround(arguments.scale * venue.copies)));
  return scenario;
}

void run_virtually(const world::World& world, const Arguments& arguments, run::Manifest& manifest,
                   run::Folder& folder, run::Progress& progress) {
  manifest.info.virtual_time = true;
  folder.clear();
  folder.write_run(manifest.to_json());
  manifest.info.complete = simulation::simulate(world, arguments.options, arguments.jobs, folder, progress);
  folder.write_run(manifest.to_json());
}

// Returns whether every promise held, as far as this machine can tell.
bool show_figures(const run::Folder& folder, const Arguments& arguments) {
  const check::Summary summary = check::check_folder(folder.path());
  check::Verdict verdict = check::conclude(summary);
  verdict.missing_machines.clear();  // they are called when the summaries are merged
  if (!arguments.share.hosts.empty()) check::write_summary(summary, folder.summary());
  fmt::print("{}", check::describe(verdict));
  if (arguments.share.hosts.empty()) {
    fmt::print("\nTo see it as a page: canopy report {}\n", arguments.out.string());
  } else {
    fmt::print("\nThis machine's summary, for canopy check: {}\n", folder.summary().string());
  }
  verdict.tally.broken.erase(std::string(check::promise::kNoCrash));  // that has an exit code of its own
  return verdict.passed();
}

void run_scenario(Arguments& arguments) {
  arguments.options.signal = arguments.signal == "samples" ? run::Signal::kSamples : run::Signal::kCorrelator;
  arguments.options.coherent = !arguments.noncoherent;
  realtime::validate(arguments.share);
  const world::World world(scenario_of(arguments));
  if (arguments.virtual_time) simulation::require_memory(world, arguments.options);
  run::Manifest manifest(world, arguments.options, arguments.scenario.stem(), built_commit());
  run::Folder folder(arguments.out);

  int crashes = 0;
  {
    const run::StopSignals signals;
    run::Progress progress(manifest.info.duration_s, arguments.quiet);
    if (arguments.virtual_time) {
      run_virtually(world, arguments, manifest, folder, progress);
    } else {
      crashes = realtime::run_share(world, arguments.options, arguments.share, arguments.jobs, manifest,
                                    folder, progress);
    }
  }
  if (!manifest.info.complete) throw CLI::RuntimeError(kInterrupted);
  if (!show_figures(folder, arguments)) throw CLI::RuntimeError(1);
  if (crashes > 0) throw std::runtime_error(fmt::format("canopyd ended by itself {} times", crashes));
}

void add_share_options(CLI::App& command, realtime::Share& share, CLI::Option* virtual_time) {
  CLI::Option* hosts =
      command.add_option("--hosts", share.hosts, "All machines of the run, in the same order on each")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->type_name("NAME[:PORT],...");
  CLI::Option* index =
      command.add_option("--host-index", share.host_index, "This machine's place in --hosts, from 0");
  CLI::Option* start =
      command.add_option("--start-at", share.start_unix_s, "When the run starts on every machine")
          ->type_name("UNIX_S");
  hosts->needs(index, start)->excludes(virtual_time);
  index->needs(hosts);
  start->needs(hosts);
}

}  // namespace

void add_run_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand("run", "Run a scenario, record every output, and check the result");
  command->add_option("scenario", arguments->scenario, "The scenario's TOML file")->required();
  command->add_option("--out", arguments->out, "The run's folder: new, empty, or an earlier run's")
      ->required();
  command->add_option("--seed", arguments->seed, "Replaces the scenario's seed")
      ->check(CLI::NonNegativeNumber);
  command
      ->add_option("--set", arguments->sets,
                   "Replaces a key's value, as in venue.hall.devices=200; may be repeated")
      ->allow_extra_args(false)
      ->type_name("KEY=VALUE");
  command->add_option("--scale", arguments->scale,
                      "Keeps this share of each venue's copies, and at least one");
  command->add_flag("--solo", arguments->options.solo, "No peer links: the baseline");
  command->add_flag("--audit", arguments->options.audit,
                    "Record and check each fix's claims and each grid's way, and keep what replay needs");
  command->add_flag("--twin-rule", arguments->options.twin_rule,
                    "Also count as covered all that version 0.1 did");
  command->add_flag("--noncoherent", arguments->noncoherent, "Devices never integrate past 20 ms");
  command->add_option("--signal", arguments->signal, "IQ samples, or correlator outputs drawn directly")
      ->check(CLI::IsMember({"samples", "correlator"}))
      ->capture_default_str();
  CLI::Option* virtual_time = command->add_flag("--virtual", arguments->virtual_time,
                                                "One process on simulated time, as fast as it can");
  command
      ->add_flag(
          "--stagger", arguments->options.stagger,
          "Venues that never meet begin their seconds at different instants, so a machine carries more")
      ->excludes(virtual_time);
  command
      ->add_option("--devices-per-core", arguments->options.devices_per_core,
                   "Devices share simulated machines of two cores, and wait for them")
      ->check(CLI::Range(0.5, 1000.0))
      ->needs(virtual_time);
  add_share_options(*command, arguments->share, virtual_time);
  command->add_option("-j,--jobs", arguments->jobs, "Threads for the world; default: one for each core")
      ->check(CLI::Range(1, 1024));
  command->add_flag("-q,--quiet", arguments->quiet, "Show no progress");
  command->callback([arguments] { run_scenario(*arguments); });
}

}  // namespace canopy::cli
