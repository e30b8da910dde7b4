// The devices' own relative geometry, from their ranging, motion sensors and barometers.
#pragma once

#include <deque>

#include "correlation/reference.h"
#include "relative_nav/neighbourhood.h"
#include "world/hardware/sensor_feed.h"

namespace canopy::limit {

// Every device measures and reports. Only devices 1 to `observers` listen and solve.
class Survey {
 public:
  Survey(const world::World& world, DeviceId observers);

  void run_second(int second);
  // At most once a second for each observer.
  const relative_nav::Neighbourhood& solve(DeviceId observer, const device::Reference& reference,
                                           std::span<const relative_nav::SkyPosition> sky);

 private:
  struct Member {
    Member(const world::World& world, DeviceId id)
        : link(world, id), sensors(world, id, link), neighbourhood(id) {}

    world::LinkEnd link;
    world::SensorFeed sensors;
    relative_nav::Neighbourhood neighbourhood;
    std::vector<DeviceId> peers;
  };

  LocalNs local(DeviceId id, double time_s) const { return world_.device(id).oscillator().local_ns(time_s); }
  void measure(DeviceId id, double time_s);
  void report(DeviceId id, double time_s);

  const world::World& world_;
  DeviceId observers_;
  std::deque<Member> members_;
};

}  // namespace canopy::limit
