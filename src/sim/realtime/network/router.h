// Takes each transmission to the relay that serves its addressee, on this machine or another.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "realtime/network/mesh.h"
#include "realtime/placement.h"

namespace canopy::realtime {

// Any thread may call any method, once the mesh is set.
class Router {
 public:
  // `lanes` has the devices of each of the relays of `machine`, in the order in which they enter.
  Router(const world::World& world, const Placement& placement, int machine,
         const std::vector<std::vector<DeviceId>>& lanes);
  void set_mesh(Mesh& mesh) { mesh_ = &mesh; }

  int lanes() const { return static_cast<int>(lanes_.size()); }
  const std::vector<DeviceId>& devices_of(int lane) const { return lanes_[lane].devices; }
  Mailbox<run::Transmission>& inbox(int lane) { return lanes_[lane].inbox; }

  // The other machines that get a multicast from one of this machine's devices.
  std::vector<int> machines_near(DeviceId sender, double time_s) const;
  void route(run::Transmission transmission);
  // Drops what is not for a device of this machine. A multicast goes to every lane near its sender.
  void deliver(run::Transmission transmission);
  // False if the device's machine has gone silent.
  bool hears(DeviceId id) const;

 private:
  struct Lane {
    std::vector<DeviceId> devices;
    Mailbox<run::Transmission> inbox;
  };

  // Those that serve a device which can ever be in range of a site's.
  struct Audience {
    std::map<int, std::vector<world::Interval>> machines;  // with the times at which they can, in order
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
