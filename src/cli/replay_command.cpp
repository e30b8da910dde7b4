#include <fmt/core.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "client/json.h"
#include "client/output_file.h"
#include "positioning/replay.h"
#include "store/alignments.h"
#include "store/reader.h"

namespace canopy::cli {
namespace {

namespace fs = std::filesystem;

struct Request {
  fs::path run;  // or the --audit file of a daemon that was started by hand
  DeviceId device = 0;
  Epoch epoch = 0;
  std::vector<fs::path> other_machines;
  std::vector<fs::path> logs;

  bool by_hand() const { return fs::is_regular_file(run); }
  fs::path audit_file() const { return by_hand() ? run : store::alignment_path(run, device); }
};

std::string no_audited_fix(const Request& request) {
  return fmt::format("{} is not an --audit file with a fix for epoch {}", request.run.string(),
                     request.epoch);
}

std::string json_of(const hal::Output& output) {
  std::string line;
  client::append_json(line, output);
  return line;
}

// These two follow from the line's other fields, so an Output does not hold them. A machine without the geoid
// gives no such height, and a rounded position moves its last digit.
void require_true_derived_fields(const hal::Output& output, std::string_view text) {
  constexpr double kRoundingM = 0.005;
  const auto stated = nlohmann::json::parse(text, nullptr, false);
  const auto derived = nlohmann::json::parse(json_of(output), nullptr, false);
  for (const char* name : {"utc", "height_msl_m"}) {
    if (!stated.contains(name) || !derived.contains(name) || stated[name] == derived[name]) continue;
    if (stated[name].is_number() && derived[name].is_number() &&
        std::abs(stated[name].get<double>() - derived[name].get<double>()) < kRoundingM)
      continue;
    throw InputError(
        fmt::format("the recorded `{}` is not the fix's, which is {}", name, derived[name].dump()));
  }
}

hal::Output audited_fix(const Request& request, const store::AuditedFix& audited) {
  if (!audited.answer) throw InputError(no_audited_fix(request));
  hal::Output output = client::parse_json(audited.answer->json_line).output;
  if (output.device != request.device)
    throw InputError(fmt::format("{} is of device {}", request.run.string(), output.device));
  if (request.logs.empty()) throw InputError("give --logs: the data folders of the device and its peers");
  require_true_derived_fields(output, audited.answer->json_line);
  return output;
}

hal::Output received_fix(const Request& request) {
  const fs::path file = request.run / "outputs" / fmt::format("{}.jsonl", request.device);
  std::optional<hal::Output> found;
  client::read_output_lines(file, [&](const hal::Output& output, std::string_view text) {
    if (output.epoch != request.epoch || found) return;
    require_true_derived_fields(output, text);
    found = output;
  });
  if (!found) throw InputError(fmt::format("{} has no line for epoch {}", file.string(), request.epoch));
  if (found->status != hal::Status::kFix) {
    throw InputError(fmt::format("epoch {} is {}, not a fix: {}", request.epoch,
                                 client::status_name(found->status), found->reason));
  }
  return *found;
}

std::vector<store::AuditedFix> audited_fixes(const Request& request) {
  const fs::path file = request.audit_file();
  if (!fs::exists(file)) throw InputError(file.string() + " is missing. Only a run with --audit keeps it");
  std::vector<store::AuditedFix> fixes = store::find_fixes(file, request.epoch);
  if (!fixes.empty()) return fixes;
  throw InputError(request.by_hand()
                       ? no_audited_fix(request)
                       : fmt::format("{} has nothing for epoch {}", file.string(), request.epoch));
}

// The build that made the fix, if it is known and is not this one.
std::optional<std::string> other_build(const Request& request, const store::AuditedFix& audited) {
  std::string build = audited.answer ? audited.answer->version : "";
  if (build.empty() && !request.by_hand()) {
    const auto run = nlohmann::json::parse(std::ifstream(request.run / "run.json"), nullptr, false);
    if (run.contains("commit") && run["commit"].is_string()) build = run["commit"];
  }
  if (build.empty() || build == daemon::built_version() || build == built_commit()) return {};
  return nlohmann::json(build).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

// Two fixes are the same if every digit that a client gets is.
void replay_one(const Request& request, const hal::Output& recorded, const store::AuditedFix& audited) {
  if (const auto build = other_build(request, audited)) {
    fmt::print(stderr,
               "canopy: the fix was made by build {}, and this is {}. Two builds may differ: replay with "
               "that one\n",
               *build, daemon::built_version());
  }
  std::vector<fs::path> runs = request.other_machines;
  runs.push_back(request.run);
  const std::optional<hal::Fix> fix =
      device::recompute_fix(audited.alignment, recorded.fix.grids, [&](const hal::GridId& id) {
        return request.logs.empty() ? store::find_payload(runs, id)
                                    : store::find_payload_in_logs(request.logs, id);
      });
  if (!fix) throw InputError("the grids give no fix");
  hal::Output output = recorded;
  output.fix = *fix;
  output.fix.floor = recorded.fix.floor;  // a name from a bulletin, which the grids cannot give
  const std::string recomputed = json_of(output);
  if (json_of(client::parse_json(recomputed).output) != json_of(recorded)) {
    throw InputError(fmt::format("the grids give\n{}and that differs from the recorded fix:\n{}", recomputed,
                                 json_of(recorded)));
  }
  fmt::print("{}", recomputed);
  fmt::print(stderr, "The same fix, from {} logged grids.\n{}\n", recorded.fix.grids.size(),
             device::kTakenOnTrust);
}

// A recording that is played again adds its own records to the file. The logs decide which play is meant.
void replay(const Request& request) {
  const std::optional<hal::Output> received =
      request.by_hand() ? std::nullopt : std::optional(received_fix(request));
  const std::vector<store::AuditedFix> fixes = audited_fixes(request);
  std::string latest_failure;
  for (std::size_t play = fixes.size(); play > 0; --play) {
    const store::AuditedFix& audited = fixes[play - 1];
    try {
      replay_one(request, received ? *received : audited_fix(request, audited), audited);
      if (fixes.size() > 1)
        fmt::print(stderr, "The file has {} fixes for that epoch, and this is number {}.\n", fixes.size(),
                   play);
      return;
    } catch (const InputError& error) {
      if (latest_failure.empty()) latest_failure = error.what();
    }
  }
  throw InputError(latest_failure);
}

}  // namespace

void add_replay_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("replay", "Recompute a fix from the logged grids that it names");
  const auto request = std::make_shared<Request>();
  command->add_option("DIR", request->run, "The folder of a run with --audit, or one daemon's --audit file")
      ->required();
  command->add_option("DEVICE", request->device, "The device's id")->required();
  command->add_option("EPOCH", request->epoch, "The fix's epoch")->required();
  command->add_option("--with", request->other_machines, "The folders of the run's other machines");
  command->add_option("--logs", request->logs, "The data folders of daemons that were started by hand");
  command->callback([request] {
    try {
      replay(*request);
    } catch (const InputError& error) {
      fmt::print(stderr, "canopy: not reproduced: {}\n", error.what());
      throw CLI::RuntimeError(1);
    }
  });
}

}  // namespace canopy::cli
