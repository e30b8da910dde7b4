// The sessions of a ranging radio that holds only a few, as `ranging.partners` has it.
#pragma once

#include <map>

#include "world/world.h"

namespace canopy::run {

// A session takes a place at both ends, whichever of them asked. Each end keeps its own table, and both see
// the same requests, so they agree without a message of their own. An anchor has a place for every device.
class RangingSessions {
 public:
  static constexpr double kSetUpS = 2;
  // A device gives up a partner by not asking it. A session also ends with either end's process.
  static constexpr double kIdleS = 10;

  RangingSessions(const world::World& world, DeviceId id) : world_(world), id_(id) {}

  // Whether it has a session with the peer, or a place for one.
  bool admits(DeviceId peer, double time_s);
  // For a request that admits() let pass, from either end. It opens or renews the session if the two are in
  // reach, and returns whether that is ready for an exchange.
  bool use(DeviceId peer, double time_s);
  // The peer turned down the request of that instant. If that opened the session, its place is free again.
  void refused(DeviceId peer, double asked_s);

 private:
  struct Session {
    double opened_s = 0;
    double used_s = 0;
  };

  const world::World& world_;
  DeviceId id_;
  std::map<DeviceId, Session> sessions_;
};

}  // namespace canopy::run
