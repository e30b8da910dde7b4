// The folder that a run writes.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/types.h"
#include "os/descriptor.h"

namespace canopy::run {

// With its parents. Throws InputError.
void make_folder(const std::filesystem::path& path);

// Whether a device in a run writes a file of that name. A user may keep others in its data folder.
bool is_device_file(const std::filesystem::path& file);
// Removes those from a data folder, and the folder if that leaves it empty.
void erase_device_files(const std::filesystem::path& folder);

// Every method throws InputError if the disk refuses.
class Folder {
 public:
  // Creates and locks it. Refuses a folder that is in use, or that has content and is not an earlier run's.
  explicit Folder(const std::filesystem::path& path);

  // The run.json that was there.
  const std::optional<nlohmann::json>& earlier_run() const { return earlier_run_; }
  // Removes what an earlier run wrote, and nothing else. Refuses an unfinished share of a run on many
  // machines, whose partners' fixes name grids in its logs.
  void clear();
  // What a run has written in one of outputs, truth, audit, devices and archive. A user may keep more there.
  std::vector<std::filesystem::path> entries_of_devices(const std::string& part) const;
  void write_run(const nlohmann::json& run) const;
  // Makes everything written so far durable.
  void sync() const;

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path outputs(DeviceId id) const;
  std::filesystem::path truth(DeviceId id) const;
  std::filesystem::path audit(DeviceId id) const;
  std::filesystem::path device(DeviceId id) const;
  // archive/<id>/<k> for the first k that is free.
  std::filesystem::path next_archive(DeviceId id) const;
  std::filesystem::path summary() const { return path_ / "summary.json.gz"; }
  // What only the runner needs, such as the network key and copies of old disks.
  std::filesystem::path work() const { return path_ / "runner"; }

 private:
  std::filesystem::path path_;
  os::Descriptor lock_;
  std::optional<nlohmann::json> earlier_run_;
};

// Creates the file's folder if need be.
void append_to_file(const std::filesystem::path& file, std::string_view text);

}  // namespace canopy::run
