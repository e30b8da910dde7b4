#include "realtime/network/router.h"

namespace canopy::realtime {

Router::Router(const world::World& world, const Placement& placement, int machine,
               const std::vector<std::vector<DeviceId>>& lanes)
    : world_(world), placement_(placement), machine_(machine), lanes_(lanes.size()) {
  const std::vector<world::Site>& sites = world.population().sites;
  for (std::size_t k = 0; k < lanes.size(); ++k) {
    Lane& lane = lanes_[k];
    lane.devices = lanes[k];
    for (const DeviceId id : lane.devices) {
      lane_of_[id] = &lane;
      for (const int site : sites[world.member(id).site].nearby) audiences_[site].lanes.insert(&lane);
    }
  }
  for (auto& [site, audience] : audiences_) {
    for (const int near : sites[site].nearby) {
      for (const world::Member& member : world.population().members_at(near))
        audience.machines.insert(placement.machine_of(member.id));
    }
    audience.machines.erase(machine);
  }
}

const Router::Audience* Router::audience_of(DeviceId sender) const {
  const auto found =
      world_.has_device(sender) ? audiences_.find(world_.member(sender).site) : audiences_.end();
  return found == audiences_.end() ? nullptr : &found->second;
}

void Router::route(run::Transmission transmission) {
  if (transmission.multicast) {
    // The real network need not have multicast: each machine gets one copy.
    if (const Audience* audience = audience_of(transmission.from); audience != nullptr && mesh_ != nullptr) {
      for (const int machine : audience->machines) mesh_->post(machine, transmission);
    }
    deliver(std::move(transmission));
    return;
  }
  if (!world_.has_device(transmission.to)) return;
  const int machine = placement_.machine_of(transmission.to);
  if (machine == machine_) {
    deliver(std::move(transmission));
  } else if (mesh_ != nullptr) {
    mesh_->post(machine, std::move(transmission));
  }
}

void Router::deliver(run::Transmission transmission) {
  if (transmission.multicast) {
    if (const Audience* audience = audience_of(transmission.from)) {
      for (Lane* lane : audience->lanes) lane->inbox.post(transmission);
    }
    return;
  }
  const auto lane = lane_of_.find(transmission.to);
  if (lane != lane_of_.end()) lane->second->inbox.post(std::move(transmission));
}

bool Router::hears(DeviceId id) const {
  const int machine = placement_.machine_of(id);
  return machine == machine_ || (mesh_ != nullptr && mesh_->hears(machine));
}

}  // namespace canopy::realtime
