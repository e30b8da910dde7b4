#include <fmt/core.h>

#include "cli/commands.h"
#include "client/json.h"
#include "client/output_file.h"
#include "device/replay.h"
#include "store/alignments.h"
#include "store/reader.h"

namespace canopy::cli {
namespace {

namespace fs = std::filesystem;

struct Request {
  fs::path run;
  DeviceId device = 0;
  Epoch epoch = 0;
  std::vector<fs::path> other_machines;
};

hal::Output recorded_fix(const Request& request) {
  const fs::path file = request.run / "outputs" / fmt::format("{}.jsonl", request.device);
  std::optional<hal::Output> found;
  client::read_outputs(file, [&](const hal::Output& output) {
    if (output.epoch == request.epoch && !found) found = output;
  });
  if (!found) throw InputError(fmt::format("{} has no line for epoch {}", file.string(), request.epoch));
  if (found->status != hal::Status::kFix) {
    throw InputError(fmt::format("epoch {} is {}, not a fix: {}", request.epoch,
                                 client::status_name(found->status), found->reason));
  }
  return *found;
}

Bytes recorded_alignment(const Request& request) {
  const fs::path file = store::alignment_path(request.run, request.device);
  if (!fs::exists(file)) throw InputError(file.string() + " is missing. Only a run with --audit keeps it");
  const std::optional<Bytes> alignment = store::find_alignment(file, request.epoch);
  if (!alignment) throw InputError(fmt::format("{} has nothing for epoch {}", file.string(), request.epoch));
  return *alignment;
}

std::string json_of(const hal::Output& output) {
  std::string line;
  client::append_json(line, output);
  return line;
}

// Two fixes are the same if every digit that a client gets is.
void replay(const Request& request) {
  const hal::Output recorded = recorded_fix(request);
  std::vector<fs::path> runs = request.other_machines;
  runs.push_back(request.run);
  const std::optional<hal::Fix> fix =
      device::recompute_fix(recorded_alignment(request), recorded.fix.grids,
                            [&](const hal::GridId& id) { return store::find_payload(runs, id); });
  if (!fix) throw InputError("the grids give no fix");
  const std::string recomputed = json_of({request.device, request.epoch, hal::Status::kFix, "", *fix});
  fmt::print("{}", recomputed);
  if (json_of(client::parse_json(recomputed).output) != json_of(recorded)) {
    throw InputError("that differs from the recorded fix:\n" + json_of(recorded));
  }
  fmt::print(stderr, "The same fix, from {} logged grids.\n", recorded.fix.grids.size());
}

}  // namespace

void add_replay_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("replay", "Recompute a fix from the logged grids that it names");
  const auto request = std::make_shared<Request>();
  command->add_option("DIR", request->run, "The folder of a run with --audit")->required();
  command->add_option("DEVICE", request->device, "The device's id")->required();
  command->add_option("EPOCH", request->epoch, "The fix's epoch")->required();
  command->add_option("--with", request->other_machines, "The folders of the run's other machines");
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
