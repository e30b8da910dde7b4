#include "simulation/used_disks.h"

#include <algorithm>

#include "simulation/simulate.h"
#include "simulation/workers.h"
#include "world/earlier_day.h"

namespace canopy::simulation {
namespace {

// Keeps nothing but the disk, and that only if it is given a place for it.
class DiskKeeper final : public Keeper, private run::Records {
 public:
  explicit DiskKeeper(store::SimulatedDisk* kept) : kept_(kept) {}

  run::Records& records() override { return *this; }
  void close(const store::SimulatedDisk& disk) override {
    if (kept_ != nullptr) kept_->restore(disk);
  }

 private:
  void add_output(const hal::Output& /*output*/, double /*latency_ms*/) override {}
  void add_truth(const records::TruthLine& /*truth*/) override {}
  void add_audit(const records::AuditRecord& /*record*/) override {}

  store::SimulatedDisk* kept_;
};

}  // namespace

Disks used_disks(const world::World& world, std::span<const DeviceId> devices, int threads) {
  std::vector<DeviceId> used;
  std::ranges::copy_if(devices, std::back_inserter(used), [&](DeviceId id) { return world.member(id).used; });
  Disks disks;
  if (used.empty()) return disks;
  for (const DeviceId id : used) disks.try_emplace(id);
  const std::size_t days = (used.size() + world::kEarlierCrowd - 1) / world::kEarlierCrowd;
  Workers(threads).for_each(days, [&](std::size_t day) {
    if (run::stop_requested()) return;
    const std::span<const DeviceId> rest = std::span(used).subspan(day * world::kEarlierCrowd);
    const world::World earlier(earlier_day(world, rest.first(std::min(rest.size(), world::kEarlierCrowd))));
    simulate(earlier, {.signal = run::Signal::kCorrelator}, [&](DeviceId id) {
      const auto disk = disks.find(id);
      return std::make_unique<DiskKeeper>(disk == disks.end() ? nullptr : &disk->second);
    });
  });
  return disks;
}

}  // namespace canopy::simulation
