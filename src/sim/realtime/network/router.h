// Takes each transmission to the relay that serves its addressee, on this machine or another.
#pragma once

#include <set>
#include <unordered_map>

#include "realtime/network/mesh.h"
#include "realtime/placement.h"

namespace canopy::realtime {

// Any thread may call any method, once the mesh is set.
class Router {
 public:
  // The devices of `machine` are shared out over `lanes` relays.
  Router(const world::World& world, const Placement& placement, int machine, int lanes);
  void set_mesh(Mesh& mesh) { mesh_ = &mesh; }

  // In the order in which they enter.
  const std::vector<DeviceId>& devices_of(int lane) const { return lanes_[lane].devices; }
  Mailbox<run::Transmission>& inbox(int lane) { return lanes_[lane].inbox; }

  void route(run::Transmission transmission);
  // Drops what is not for a device of this machine. A multicast goes to every lane near its sender.
  void deliver(run::Transmission transmission);
  // False if the device's machine has gone silent.
  bool hears(DeviceId id, double now_s) const;

 private:
  struct Lane {
    std::vector<DeviceId> devices;
    Mailbox<run::Transmission> inbox;
  };

  // Those that serve a device which can ever be in range of a site's.
  struct Audience {
    std::set<int> machines;
    std::set<Lane*> lanes;
  };

  const Audience* audience_of(DeviceId sender) const;

  const world::World& world_;
  const Placement& placement_;
  const int machine_;
  Mesh* mesh_ = nullptr;
  std::vector<Lane> lanes_;
  std::unordered_map<DeviceId, Lane*> lane_of_;
  std::unordered_map<int, Audience> audiences_;  // by site
};

}  // namespace canopy::realtime
