// Reads a run's folder. Errors are InputError, and name the file and line.
#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>

#include "check/checker.h"
#include "store/reader.h"

namespace canopy::check {

class RunFolder {
 public:
  explicit RunFolder(std::filesystem::path path);

  const std::filesystem::path& path() const { return path_; }
  const RunInfo& run() const { return run_; }
  // The world, with what befell this machine. Null unless there are claims to judge, or such mishaps may have
  // changed the envelope.
  std::unique_ptr<const world::World> build_world() const;
  // Every device that has a file or folder here, in increasing order.
  std::vector<DeviceId> devices() const;

  std::vector<TruthLine> truth(DeviceId device) const;
  std::vector<OutputLine> outputs(DeviceId device) const;
  std::vector<AuditRecord> audit(DeviceId device) const;
  std::vector<claims::Record> claims(DeviceId device) const;
  // The grids in the device's own folder and in each of its archives.
  std::vector<store::LogContent> logs(DeviceId device) const;

 private:
  std::filesystem::path path_;
  RunInfo run_;
  std::string scenario_toml_;
  nlohmann::json input_hashes_;
};

struct DeviceRecords {
  std::vector<AuditRecord> audit;
  std::vector<TruthLine> truth;
  std::vector<OutputLine> outputs;
  std::vector<std::pair<LoggedGrid, int>> logged;  // with the number of the log's copy
  std::vector<claims::Record> claims{};
  DeviceId device = 0;
  bool has_provisional = false;
};

// `observe` is shown each device's records in turn.
Summary check_folder(const RunFolder& folder, const Span& span = {},
                     const std::function<void(const DeviceRecords&)>& observe = {},
                     const SecondsObserver& observe_seconds = {});
inline Summary check_folder(const std::filesystem::path& path, const Span& span = {}) {
  return check_folder(RunFolder(path), span);
}

}  // namespace canopy::check
