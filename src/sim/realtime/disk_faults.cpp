#include "realtime/disk_faults.h"

#include <fmt/core.h>

namespace canopy::realtime {
namespace {

namespace fs = std::filesystem;
using Kind = run::Action::Kind;

fs::path snapshot(const Stage& stage, DeviceId id, int event) {
  return stage.folder.work() / fmt::format("old-{}-{}", id, event);
}

void damage(const Stage& stage, DeviceId id, diskshim::Monitor& disk, int event) {
  const fs::path folder = stage.folder.device(id);
  const world::DiskDamage damage = stage.world.scenario().events[event].disk;
  disk.copy_synced(folder, stage.folder.next_archive(id), run::is_device_file);
  // Other machines hold this one to its logs, so a power cut must not take both the folder and its archive.
  if (stage.may_lose_power) stage.folder.sync();
  if (damage == world::DiskDamage::kTorn) {
    disk.tear(folder, stage.world.key("tear").with(id).with(event).bits(), run::is_device_file);
    return;
  }
  run::erase_device_files(folder);
  if (damage != world::DiskDamage::kOld) return;
  run::make_folder(folder);
  for (const fs::path& file : std::vector<fs::path>(fs::directory_iterator(snapshot(stage, id, event)), {}))
    fs::rename(file, folder / file.filename());
  fs::remove(snapshot(stage, id, event));
}

}  // namespace

void disturb(const Stage& stage, DeviceId id, diskshim::Monitor& disk, const run::Action& action) {
  const auto conditions = [&] { return stage.world.device(id).process_conditions(action.at_s); };
  if (action.kind == Kind::kSnapshot) {
    fs::remove_all(snapshot(stage, id, action.event));
    disk.copy_synced(stage.folder.device(id), snapshot(stage, id, action.event), run::is_device_file);
  } else if (action.kind == Kind::kDamage) {
    damage(stage, id, disk, action.event);
  } else if (action.kind == Kind::kSetDisk) {
    disk.set_sync_ms(conditions().sync_ms);
    disk.set_full(conditions().disk_full);
  } else if (action.kind == Kind::kSetCpu) {
    disk.set_cpu_factor(conditions().cpu_factor.value_or(1));
  }
}

}  // namespace canopy::realtime
