// Watches and disturbs one canopyd's disk from outside, through a library preloaded into it.
#pragma once

#include <filesystem>
#include <string>

#include "hal/grid_log.h"
#include "os/descriptor.h"

namespace canopy::diskshim {

struct Control;

struct SyncedGrid {
  hal::GridRecord record;
  std::int64_t monotonic_ns = 0;  // when the fdatasync that covered it returned
};

// One for each device, kept across its restarts.
class Monitor {
 public:
  Monitor();

  // NAME=VALUE entries for canopyd's environment. Finds libcanopy_diskshim.so from this program's own path.
  std::vector<std::string> environment() const;

  void set_sync_ms(double sync_ms);  // added to every sync
  void set_full(bool full);
  void set_clock_step_s(double step_s);  // added to the wall clock that canopyd sees
  void set_cpu_factor(double factor);    // its computing takes so many times as long

  // The grids synced since the last call. Call at least every 10 s.
  std::vector<SyncedGrid> take_synced();

  // Tells the device's files from others in its folder. Null takes all.
  using Filter = bool (*)(const std::filesystem::path&);
  // Copies the synced content of the device's folder into `to`, which it creates. The daemon may be running.
  void copy_synced(const std::filesystem::path& folder, const std::filesystem::path& to,
                   Filter is_devices = nullptr) const;
  // With the daemon dead: loses or garbles what it wrote and did not sync.
  void tear(const std::filesystem::path& folder, std::uint64_t seed, Filter is_devices = nullptr);

 private:
  Control& control() const;

  os::Descriptor file_;
  os::SharedMapping mapping_;
  std::uint64_t taken_ = 0;
};

}  // namespace canopy::diskshim
