#include <fmt/core.h>

#include <thread>

#include "check/folder.h"
#include "check/verdict.h"
#include "cli/commands.h"
#include "pool/pool.h"
#include "run/progress.h"

namespace canopy::cli {
namespace {

struct Request {
  std::filesystem::path trial;
  std::filesystem::path out;
  pool::Options options{.threads = static_cast<int>(std::max(1U, std::thread::hardware_concurrency())),
                        .commit = built_commit()};
};

void pool_trial(const Request& request) {
  const pool::Trial trial = pool::read_trial(
      request.trial, [](const std::string& text) { fmt::print(stderr, "canopy: {}\n", text); });
  run::Folder folder(request.out);
  if (const run::StopSignals signals; !pool::pool_recordings(trial, request.options, folder))
    throw CLI::RuntimeError(kInterrupted);
  const check::Verdict verdict = check::conclude(check::check_folder(folder.path()));
  fmt::print("{}\nTo see it as a page: canopy report {}\n", check::describe(verdict), request.out.string());
  if (!verdict.passed()) throw CLI::RuntimeError(1);
}

}  // namespace

void add_pool_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("pool", "Pool several receivers' recordings offline");
  const auto request = std::make_shared<Request>();
  command->add_option("TRIAL", request->trial, "The trial's TOML file")->required();
  command->add_option("--out", request->out, "The run's folder: new, empty, or an earlier run's")->required();
  command->add_flag("--solo", request->options.solo, "Use each recording alone: the baseline");
  command->add_flag("-q,--quiet", request->options.quiet, "Show no progress");
  command->add_option("-j,--jobs", request->options.threads, "Threads; default: one for each core")
      ->check(CLI::Range(1, 1024));
  command->callback([request] { pool_trial(*request); });
}

}  // namespace canopy::cli
