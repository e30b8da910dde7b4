#include "realtime/network/rejoin.h"

#include <fstream>

#include "os/file.h"

namespace canopy::realtime {
namespace {

namespace fs = std::filesystem;

fs::path checkpoint_file(const run::Folder& folder) { return folder.work() / "checkpoint"; }

}  // namespace

void save_checkpoint(const run::Folder& folder, Epoch epoch) {
  folder.sync();
  run::make_folder(checkpoint_file(folder).parent_path());
  os::replace_file(checkpoint_file(folder), std::to_string(epoch) + "\n");
}

std::optional<Epoch> read_checkpoint(const run::Folder& folder) {
  std::ifstream in(checkpoint_file(folder));
  Epoch epoch = 0;
  if (in >> epoch) return epoch;
  return std::nullopt;
}

void repair_records(const run::Folder& folder) {
  for (const char* name : {"outputs", "truth", "audit"}) {
    for (const fs::path& file : folder.entries_of_devices(name)) {
      if (file.extension() != ".alignments") os::keep_whole_lines(file);
    }
  }
}

}  // namespace canopy::realtime
