#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "check/folder.h"
#include "check/verdict.h"
#include "cli/commands.h"
#include "os/file.h"

namespace canopy::cli {
namespace {

struct CheckOptions {
  std::vector<std::filesystem::path> paths;
  bool json = false;
  std::filesystem::path summary;
  // Lets the merge trace every grid, where a crowd's summaries would keep a small sample. It is off because a
  // summary then has no limit on its size, in place of 50 kB. Turn it on when machines fail in a crowd. See
  // journal/testing/checker.md.
  bool all_evidence = false;
  check::Span span;
  std::vector<std::pair<double, double>> faults;
  check::FailedMachines failed;
};

check::Summary read_machine(const std::filesystem::path& path, const CheckOptions& options) {
  if (std::filesystem::is_directory(path)) return check::check_folder(path, options.span);
  check::Summary summary = check::read_summary(path);
  if (options.span != check::Span{} && options.span != summary.span) {
    throw InputError(fmt::format("--from needs folders, as does --to, and {} is not one", path.string()));
  }
  return summary;
}

// Returns whether every promise held.
bool run_check(const CheckOptions& options) {
  check::require_seconds(options.span);
  if (!options.summary.empty() && options.paths.size() != 1) {
    throw InputError("--summary is for one machine's folder at a time");
  }
  std::vector<check::Summary> machines;
  for (const std::filesystem::path& path : options.paths) machines.push_back(read_machine(path, options));
  std::vector<check::EventInfo> faults;
  for (const auto& [at_s, for_s] : options.faults) faults.push_back({"fault", at_s, for_s, "", {}, 0});

  check::Verdict verdict = check::conclude(machines, faults, options.failed);
  if (!options.summary.empty()) {
    try {
      if (os::has_content(options.summary)) check::read_summary(options.summary);
    } catch (const InputError&) {
      throw InputError(options.summary.string() +
                       " is not an earlier summary, and would be lost. Choose another name");
    }
    check::write_summary(machines.front(), options.summary,
                         options.all_evidence ? SIZE_MAX : check::kMaxSummaryBytes);
    verdict.missing_machines.clear();  // they are called when the summaries are merged
  } else if (verdict.passed() && verdict.tally.device_seconds == 0) {
    throw InputError("the run has not recorded a second of any device, so there is nothing to check");
  }
  if (options.json) {
    fmt::print("{}\n", check::figures(verdict).dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
  } else {
    fmt::print("{}", check::describe(verdict));
  }
  return verdict.passed();
}

}  // namespace

void add_span_options(CLI::App& command, check::Span& span) {
  command
      .add_option("--from", span.from_s,
                  "Count the figures from this second of the run; default: 30, and 0 for any age")
      ->check(CLI::NonNegativeNumber);
  command.add_option("--to", span.to_s, "Count the figures up to this second")->check(CLI::NonNegativeNumber);
}

void add_check_command(CLI::App& app) {
  const auto options = std::make_shared<CheckOptions>();
  CLI::App* command = app.add_subcommand("check", "Hold a run against the promises and print its figures");
  command->add_option("DIR", options->paths, "A run's folder, or the folders or summaries of its machines")
      ->required();
  command->add_flag("--json", options->json, "Print the figures as JSON");
  CLI::Option* summary = command->add_option("--summary", options->summary,
                                             "Judge this machine's share alone, and write its summary");
  command
      ->add_flag("--all-evidence", options->all_evidence,
                 "Let that summary pass 50 KB, so that every grid can be traced")
      ->needs(summary);
  add_span_options(*command, options->span);
  command->add_option("--fault", options->faults, "A fault from outside the scenario, to give figures for")
      ->delimiter(':')
      ->allow_extra_args(false)
      ->type_name("AT_S:FOR_S");
  const auto add_machines = [&](const char* name, std::vector<int>& indices, const char* help) {
    command->add_option(name, indices, help)->delimiter(',')->allow_extra_args(false)->type_name("INDEX,...");
  };
  add_machines("--hindered", options->failed.hindered,
               "Machines that were frozen or slowed, to give the others' deadlines apart");
  add_machines("--emptied", options->failed.emptied,
               "Machines that lost their folder, so their earlier grids cannot be traced");
  command->callback([options] {
    if (!run_check(*options)) throw CLI::RuntimeError(1);
  });
}

}  // namespace canopy::cli
