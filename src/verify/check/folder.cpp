#include "check/folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "check/read_ahead.h"
#include "check/rules/device_history.h"
#include "os/descriptor.h"
#include "records/formats.h"
#include "records/text.h"
#include "store/alignments.h"
#include "truth/line.h"
#include "world/envelope.h"
#include "world/input_hashes.h"
#include "world/truth.h"

namespace canopy::check {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxLineBytes = 1U << 20U;

// A file that is absent has no lines. The last line of a run that did not end in order may be torn.
template <typename Parse>
auto read_lines(const fs::path& file, bool complete, Parse parse) {
  std::vector<decltype(parse(std::string_view()))> records;
  if (!fs::exists(file)) return records;
  std::ifstream in(file, std::ios::binary);
  std::vector<char> buffer(std::min<std::size_t>(kMaxLineBytes, fs::file_size(file) + 2));
  std::size_t number = 1;
  for (; in.getline(buffer.data(), std::ssize(buffer)); ++number) {
    std::string_view line(buffer.data(), in.gcount() - (in.eof() ? 0 : 1));
    if (line.ends_with('\r')) line.remove_suffix(1);
    try {
      if (!line.empty()) records.push_back(parse(line));
    } catch (const InputError& error) {
      if (!complete && in.eof()) break;
      throw InputError(fmt::format("{}:{}: {}", file.string(), number, error.what()));
    }
  }
  if (!in.eof())
    throw InputError(fmt::format("{}:{}: unreadable, or longer than 1 MiB", file.string(), number));
  return records;
}

RunInfo read_run(const fs::path& folder, std::string& scenario_toml, nlohmann::json& input_hashes) {
  const fs::path file = folder / "run.json";
  std::ifstream in(file);
  if (!in || !fs::is_regular_file(file)) {
    throw InputError(fmt::format("{} is not a run's folder: it has no readable run.json", folder.string()));
  }
  try {
    const nlohmann::json object = nlohmann::json::parse(in);
    RunInfo run = run_from_json(object);
    scenario_toml = object.value("scenario_toml", "");
    input_hashes = object.value("/machine/inputs"_json_pointer, nlohmann::json());
    return run;
  } catch (const std::exception& error) {
    throw InputError(fmt::format("{}: {}", file.string(), error.what()));
  }
}

// A run holds a lock on its folder for as long as it writes there.
bool is_being_written(const fs::path& folder) {
  const os::Descriptor probe(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return probe && ::flock(probe.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

world::Mishaps mishaps_of(const RunInfo& run) {
  world::Mishaps mishaps;
  for (const auto& [from_s, to_s, devices] : run.silences)
    mishaps.silences.push_back({from_s, to_s, devices});
  // It came back within the last second of that span. The earliest instant leaves the most covered.
  for (const Downtime& down : run.down) {
    mishaps.outages.push_back({static_cast<double>(down.from - run.start_epoch),
                               static_cast<double>(down.to - 1 - run.start_epoch)});
  }
  return mishaps;
}

// The truth was written by a world that knew only the scenario.
void narrow_envelope(const world::World& world, const RunInfo& run, TruthLine& truth) {
  const std::int64_t second = truth.epoch - run.start_epoch;
  if (!truth.covered || !world.has_device(truth.device) || second < 0 ||
      static_cast<double>(second) >= run.duration_s)
    return;
  truth.covered = (run.twin_rule ? world::covered_by_twin_rule : world::covered)(world, truth.device, second);
}

// A machine that dies can keep a fix and lose its truth. The world gives that again, for a second that counts
// in no rate.
void restore_truth(const world::World& world, const RunInfo& run, DeviceRecords& records) {
  if (!world.has_device(records.device)) return;
  Epoch last_fix = 0;
  for (const OutputLine& output : records.outputs) {
    if (output.status == hal::Status::kFix) last_fix = std::max(last_fix, output.epoch);
  }
  std::set<Epoch> held;
  for (const TruthLine& truth : records.truth) held.insert(truth.epoch);
  const Epoch lost_from = run.complete ? kMaxEpoch : held.empty() ? 0 : *held.rbegin();
  const world::SecondSpan span = world::truth_seconds(world, records.device);
  for (std::int64_t second = span.first; second < span.end && run.start_epoch + second <= last_fix;
       ++second) {
    const Epoch epoch = run.start_epoch + second;
    if (held.contains(epoch) || (epoch < lost_from && !excused(run, epoch))) continue;
    TruthLine truth = truth::line_at(world, run.twin_rule, records.device, second, 0);
    truth.running = false;
    records.truth.insert(
        std::ranges::find_if(records.truth, [&](const TruthLine& later) { return later.epoch > epoch; }),
        std::move(truth));
  }
}

// Its machine went down, for a while or for good.
bool may_lack_truth(const RunInfo& run) { return !run.down.empty() || (!run.complete && !run.logs_lag); }

DeviceRecords read_device(const RunFolder& folder, const world::World* world, DeviceId device) {
  DeviceRecords records{
      folder.audit(device), folder.truth(device), folder.outputs(device), {}, folder.claims(device), device};
  if (world != nullptr && !world->mishaps().empty()) {
    for (TruthLine& truth : records.truth) narrow_envelope(*world, folder.run(), truth);
  }
  if (world != nullptr && may_lack_truth(folder.run())) restore_truth(*world, folder.run(), records);
  int copy = 0;
  for (const store::LogContent& log : folder.logs(device)) {
    for (const hal::GridRecord& record : log.grids)
      records.logged.emplace_back(logged_grid(device, record), copy);
    if (!log.provisional.empty()) records.has_provisional = true;
    ++copy;
  }
  return records;
}

}  // namespace

RunFolder::RunFolder(fs::path path) : path_(std::move(path)) {
  run_ = read_run(path_, scenario_toml_, input_hashes_);
  run_.logs_lag = !run_.complete && (run_.virtual_time || is_being_written(path_));
}

std::unique_ptr<const world::World> RunFolder::build_world() const {
  world::Mishaps mishaps = mishaps_of(run_);
  if (scenario_toml_.empty() || (!run_.audit && mishaps.empty() && !may_lack_truth(run_))) return nullptr;
  world::Scenario scenario = world::parse_scenario(scenario_toml_, path_ / "run.json");
  world::require_same_inputs(scenario, input_hashes_);
  return std::make_unique<world::World>(std::move(scenario), std::move(mishaps));
}

std::vector<DeviceId> RunFolder::devices() const {
  std::set<DeviceId> devices;
  for (const char* part : {"truth", "outputs", "devices", "archive"}) {
    if (!fs::is_directory(path_ / part)) continue;
    for (const fs::directory_entry& entry : fs::directory_iterator(path_ / part)) {
      if (const auto device = parse_number<DeviceId>(entry.path().stem().string())) devices.insert(*device);
    }
  }
  return {devices.begin(), devices.end()};
}

std::vector<TruthLine> RunFolder::truth(DeviceId device) const {
  return read_lines(path_ / "truth" / fmt::format("{}.jsonl", device), run_.complete,
                    [&](std::string_view line) { return parse_truth(device, line); });
}

std::vector<OutputLine> RunFolder::outputs(DeviceId device) const {
  return read_lines(path_ / "outputs" / fmt::format("{}.jsonl", device), run_.complete,
                    [&](std::string_view line) {
                      OutputLine output = parse_output(line);
                      if (output.device != device)
                        throw InputError(fmt::format("the line is of device {}", output.device));
                      return output;
                    });
}

std::vector<AuditRecord> RunFolder::audit(DeviceId device) const {
  return read_lines(path_ / "audit" / fmt::format("{}.csv", device), run_.complete,
                    [&](std::string_view line) { return parse_audit(device, line); });
}

// The daemon writes this file itself, and may be killed within a line. It has not yet given that fix.
std::vector<claims::Record> RunFolder::claims(DeviceId device) const {
  return read_lines(claims::path_beside(store::alignment_path(path_, device)), false, claims::parse);
}

std::vector<store::LogContent> RunFolder::logs(DeviceId device) const {
  std::vector<store::LogContent> copies;
  for (const fs::path& folder : store::log_folders(path_, device)) {
    store::LogContent log = store::read_log(folder);
    if (log.device != 0 && log.device != device) {
      throw InputError(fmt::format("{} holds the log of device {}", folder.string(), log.device));
    }
    copies.push_back(std::move(log));
  }
  return copies;
}

Summary check_folder(const RunFolder& folder, const Span& span,
                     const std::function<void(const DeviceRecords&)>& observe,
                     const SecondsObserver& observe_seconds) {
  const std::unique_ptr<const world::World> world = folder.build_world();
  Checker checker(folder.run(), span, world.get());
  read_ahead(
      folder.devices(), [&](DeviceId device) { return read_device(folder, world.get(), device); },
      [&](DeviceRecords records) {
        if (observe) observe(records);
        for (const auto& [grid, copy] : records.logged) checker.add_logged(grid, copy);
        if (records.has_provisional) checker.add_provisional(records.device);
        for (const AuditRecord& record : records.audit) checker.add_audit(record);
        for (claims::Record& record : records.claims) checker.add_claims(records.device, std::move(record));
        for (TruthLine& truth : records.truth) checker.add_truth(std::move(truth));
        for (OutputLine& output : records.outputs) checker.add_output(std::move(output));
      });
  Summary summary = checker.finish(observe_seconds);
  // A folder that has lost its files must not pass for a faultless run. One machine of many may be idle.
  if (summary.tally.device_seconds == 0 && summary.run.complete && summary.run.hosts.size() <= 1) {
    throw InputError(
        fmt::format("{} holds no truth lines, so there is nothing to check", folder.path().string()));
  }
  return summary;
}

}  // namespace canopy::check
