// Stands in for canopyd: `diskshim_probe FOLDER STEP...`. A step is an epoch to write, `sync`, or `time`. It
// prints each step's result on a line.
#include <fmt/core.h>

#include <chrono>

#include "store/folder_disk.h"
#include "store/log_writer.h"

int main(int argc, char** argv) try {
  using namespace canopy;
  store::FolderDisk disk(argv[1], store::FolderDisk::Access::kWrite);
  store::LogWriter writer(disk, 17);
  for (const std::string step : std::span(argv, argc).subspan(2)) {
    if (step == "time") {
      fmt::print("{}\n", std::chrono::system_clock::now().time_since_epoch() / std::chrono::seconds(1));
    } else if (step == "sync") {
      fmt::print("{}\n", writer.sync());
    } else {
      const hal::GridRecord record{
          std::stoll(step), 'a', gnss::SatelliteSet::of_mask(gnss::System::kGps, 1), 0, 920, Bytes(200, 7)};
      fmt::print("{}\n", writer.write({&record, 1}));
    }
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
