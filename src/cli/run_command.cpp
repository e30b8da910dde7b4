#include <fmt/core.h>

#include <thread>

#include "check/folder.h"
#include "check/formats.h"
#include "check/verdict.h"
#include "cli/commands.h"
#include "run/records.h"
#include "simulation/simulate.h"

namespace canopy::cli {
namespace {

constexpr int kInterrupted = 130;

struct Arguments {
  std::filesystem::path scenario;
  std::filesystem::path out;
  std::optional<std::uint64_t> seed;
  std::string signal = "samples";
  run::Options options;
  bool noncoherent = false;
  bool virtual_time = false;
  bool quiet = false;
  int jobs = static_cast<int>(std::max(1U, std::thread::hardware_concurrency()));
};

nlohmann::json describe_run(const check::RunInfo& info, const world::World& world, const Arguments& arguments) {
  nlohmann::json json = check::run_to_json(info);
  json["scenario"] = world::to_json(world.scenario());
  json["commit"] = built_commit();
  json["options"]["coherent"] = arguments.options.coherent;
  return json;
}

void run_scenario(Arguments& arguments) {
  arguments.options.signal = arguments.signal == "samples" ? run::Signal::kSamples : run::Signal::kCorrelator;
  arguments.options.coherent = !arguments.noncoherent;
  world::Scenario scenario = world::load_scenario(arguments.scenario);
  scenario.seed = arguments.seed.value_or(scenario.seed);
  const world::World world(std::move(scenario));

  check::RunInfo info = run::run_info(world, arguments.options);
  info.name = arguments.scenario.stem().string();
  info.virtual_time = arguments.virtual_time;
  info.complete = false;
  run::Folder folder(arguments.out);
  folder.clear();
  folder.write_run(describe_run(info, world, arguments));

  run::catch_stop_signals();
  run::Progress progress(info.duration_s, arguments.quiet);
  info.complete = simulation::simulate(world, arguments.options, arguments.jobs, folder, progress);
  progress.finish();
  folder.write_run(describe_run(info, world, arguments));
  if (!info.complete) throw CLI::RuntimeError(kInterrupted);

  const check::Verdict verdict = check::conclude(check::check_folder(folder.path()));
  fmt::print("{}", check::describe(verdict));
  if (!verdict.passed()) throw CLI::RuntimeError(1);
}

}  // namespace

void add_run_command(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand("run", "Run a scenario, record every output, and check the result");
  command->add_option("scenario", arguments->scenario, "The scenario's TOML file")->required();
  command->add_option("--out", arguments->out, "The run's folder: new, empty, or an earlier run's")->required();
  command->add_option("--seed", arguments->seed, "Replaces the scenario's seed");
  command->add_flag("--solo", arguments->options.solo, "No peer links: the baseline");
  command->add_flag("--audit", arguments->options.audit, "Record each grid's way, and what replay needs");
  command->add_flag("--noncoherent", arguments->noncoherent, "Devices never choose coherent fusion");
  command->add_option("--signal", arguments->signal, "IQ samples, or correlator outputs drawn directly")
      ->check(CLI::IsMember({"samples", "correlator"}))
      ->capture_default_str();
  command->add_flag("--virtual", arguments->virtual_time, "One process on simulated time, as fast as it can");
  command->add_option("-j,--jobs", arguments->jobs, "Threads to use; default: one for each core")
      ->check(CLI::Range(1, 1024));
  command->add_flag("-q,--quiet", arguments->quiet, "Show no progress");
  command->callback([arguments] { run_scenario(*arguments); });
}

}  // namespace canopy::cli
