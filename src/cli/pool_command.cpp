#include <fmt/format.h>

#include "check/folder.h"
#include "check/verdict.h"
#include "cli/commands.h"
#include "pool/pool.h"
#include "run/progress.h"
#include "sweep/workers.h"

namespace canopy::cli {
namespace {

struct Request {
  std::filesystem::path trial;
  std::filesystem::path out;
  pool::Options options{.threads = sweep::usable_cores(), .commit = built_commit()};
};

void warn(const std::string& text) { fmt::print(stderr, "canopy: {}\n", text); }

void pool_trial(Request request, bool has_effort) {
  const pool::Trial trial = pool::read_trial(request.trial, warn);
  if (trial.is_replay() && !has_effort) request.options.search_effort = 1;
  run::Folder folder(request.out);
  const pool::Outcome outcome = [&] {
    const run::StopSignals signals;
    return pool::pool_recordings(trial, request.options, folder);
  }();
  if (!outcome.complete) throw CLI::RuntimeError(kInterrupted);
  const check::Verdict verdict = check::conclude(check::check_folder(folder.path()));
  fmt::print("{}\n", check::describe(verdict));
  if (request.options.search_effort > 1) {
    fmt::print(
        "The search for the signal had {} times the work of a live daemon's, which --search-effort 1 "
        "gives.\n",
        request.options.search_effort);
  }
  fmt::print("To see it as a page: canopy report {}\n", request.out.string());
  std::fflush(stdout);
  if (!outcome.unchecked.empty()) {
    warn(fmt::format(
        "the place, height or start could not be checked for receivers {}, whose own signal is "
        "too weak, or is gone for a while. Their bounds allow for any slip within `position_limit_m`",
        fmt::join(outcome.unchecked, ", ")));
  }
  for (const std::string& fault : outcome.faults) warn(fault);
  if (!verdict.passed() || !outcome.faults.empty()) throw CLI::RuntimeError(1);
}

}  // namespace

void add_pool_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("pool", "Pool several receivers' recordings offline");
  const auto request = std::make_shared<Request>();
  command
      ->add_option("TRIAL", request->trial,
                   "The trial's TOML file, or a folder of recordings from canopyd --record")
      ->required();
  command->add_option("--out", request->out, "The run's folder: new, empty, or an earlier run's")->required();
  command->add_flag("--solo", request->options.solo, "Use each recording alone: the baseline");
  const CLI::Option* effort =
      command
          ->add_option(
              "--search-effort", request->options.search_effort,
              "Times the work of a live daemon's deep search. Default: 3, or 1 for live devices' recordings")
          ->check(CLI::Range(1, 100));
  command->add_flag("-q,--quiet", request->options.quiet, "Show no progress");
  command->add_option("-j,--jobs", request->options.threads, "Threads; default: one for each core")
      ->check(CLI::Range(1, 1024));
  command->callback([request, effort] { pool_trial(*request, effort->count() > 0); });
}

}  // namespace canopy::cli
