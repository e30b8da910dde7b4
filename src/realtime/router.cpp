#include "realtime/router.h"

namespace canopy::realtime {

Router::Router(const world::World& world, const Placement& placement, int machine, int lanes)
    : world_(world), placement_(placement), machine_(machine), lanes_(lanes) {
  for (const DeviceId id : placement.devices_on(machine)) {
    Lane& lane = lanes_[lane_of_.size() % lanes_.size()];
    lane.devices.push_back(id);
    lane_of_[id] = &lane;
  }
}

void Router::route(run::Transmission transmission) {
  if (!world_.has_device(transmission.to)) return;
  const int machine = placement_.machine_of(transmission.to);
  if (machine == machine_) {
    deliver(std::move(transmission));
  } else if (mesh_ != nullptr) {
    mesh_->post(machine, std::move(transmission));
  }
}

void Router::deliver(run::Transmission transmission) {
  const auto lane = lane_of_.find(transmission.to);
  if (lane != lane_of_.end()) lane->second->inbox.post(std::move(transmission));
}

bool Router::hears(DeviceId id, double now_s) const {
  const int machine = placement_.machine_of(id);
  return machine == machine_ || (mesh_ != nullptr && mesh_->hears(machine, now_s));
}

}  // namespace canopy::realtime
