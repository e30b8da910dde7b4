#include "diskshim/monitor.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <functional>

#include "diskshim/control.h"
#include "os/file.h"
#include "store/folder_disk.h"
#include "store/format.h"
#include "store/simulated_disk.h"

namespace canopy::diskshim {
namespace {

namespace fs = std::filesystem;
using store::FolderDisk;

// LD_PRELOAD cannot hold a path with a space or a colon, so the library is named by an open descriptor.
std::string preload_path() {
  static const os::Descriptor library = [] {
    const fs::path path =
        fs::read_symlink("/proc/self/exe").parent_path().parent_path() / "lib/canopy/libcanopy_diskshim.so";
    os::Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) os::fail("cannot open " + path.string());
    return file;
  }();
  return os::shared_path(library);
}

// Visits the bytes of `content` that the latest daemon had not synced by `time_ns`.
void for_unsynced(const Control& control, std::int64_t time_ns, const std::string& name, Bytes& content,
                  const std::function<void(std::span<std::uint8_t>)>& visit) {
  const std::uint64_t end = control.written;
  for (std::uint64_t k = Control::oldest_held(end); k < end; ++k) {
    const Write& write = control.writes[k % Control::kWrites];
    const std::int64_t synced_ns = write.synced_ns;
    if ((synced_ns != 0 && synced_ns <= time_ns) || write.life != control.life) continue;
    if (name != write.name.data() || write.offset >= content.size()) continue;
    visit(std::span(content).subspan(write.offset, std::min(write.size, content.size() - write.offset)));
  }
}

}  // namespace

Monitor::Monitor()
    : file_(os::memory_file("canopy-disk", sizeof(Control))), mapping_(file_, sizeof(Control)) {}

Control& Monitor::control() const { return *static_cast<Control*>(mapping_.data()); }

std::vector<std::string> Monitor::environment() const {
  const char* sanitizer_options = std::getenv("ASAN_OPTIONS");
  return {
      "LD_PRELOAD=" + preload_path(), fmt::format("{}={}", kControlVariable, os::shared_path(file_)),
      fmt::format("ASAN_OPTIONS={}:verify_asan_link_order=0", sanitizer_options ? sanitizer_options : "")};
}

void Monitor::set_sync_ms(double sync_ms) {
  control().sync_delay_ns = static_cast<std::int64_t>(sync_ms * 1e6);
}

void Monitor::set_clock_step_s(double step_s) {
  control().clock_step_ns = static_cast<std::int64_t>(step_s * 1e9);
}

void Monitor::set_cpu_factor(double factor) { control().stall_per_cpu_s = factor - 1; }

void Monitor::set_full(bool full) { control().full = full; }

std::vector<SyncedGrid> Monitor::take_synced() {
  const std::uint64_t end = control().written;
  // Syncs come one at a time, so a write before the last synced one that has no time will never get one.
  std::uint64_t settled = end;
  const std::uint64_t first = std::max(taken_, Control::oldest_held(end));
  while (settled > first && control().writes[(settled - 1) % Control::kWrites].synced_ns == 0) --settled;

  std::vector<SyncedGrid> grids;
  for (taken_ = first; taken_ < settled; ++taken_) {
    const Write& write = control().writes[taken_ % Control::kWrites];
    if (write.synced_ns == 0 || write.size > write.bytes.size()) continue;
    for (hal::GridRecord& record : store::decode_segment(std::span(write.bytes).first(write.size)).grids) {
      grids.push_back({std::move(record), write.synced_ns});
    }
  }
  return grids;
}

void Monitor::copy_synced(const fs::path& folder, const fs::path& to, Filter is_devices) const {
  fs::create_directories(to);
  if (!fs::exists(folder)) return;
  const std::int64_t start_ns = os::monotonic_ns();
  const FolderDisk disk(folder, FolderDisk::Access::kRead);
  for (const std::string& name : disk.list()) {
    if (is_devices != nullptr && !is_devices(name)) continue;
    Bytes content = disk.read(name);
    for_unsynced(control(), start_ns, name, content,
                 [](auto bytes) { std::fill(bytes.begin(), bytes.end(), 0); });
    os::write_file(to / name, content);
  }
}

void Monitor::tear(const fs::path& folder, std::uint64_t seed, Filter is_devices) {
  if (!fs::exists(folder)) return;
  std::mt19937_64 random(seed);
  const FolderDisk disk(folder, FolderDisk::Access::kRead);
  for (const std::string& name : disk.list()) {
    if (is_devices != nullptr && !is_devices(name)) continue;
    Bytes content = disk.read(name);
    bool torn = false;
    for_unsynced(control(), os::monotonic_ns(), name, content, [&](auto bytes) {
      store::tear_write(content, bytes, random);
      torn = true;
    });
    if (torn) os::write_file(folder / name, content);
  }
}

}  // namespace canopy::diskshim
