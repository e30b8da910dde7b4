// One device's radio and sensors, outside its process: what it puts on the air, and what is on its way to it.
#pragma once

#include "run/forger.h"
#include "run/ranging_sessions.h"
#include "world/hardware/sensor_feed.h"

namespace canopy::run {

// All that the far end needs to know of one transmission, on this machine or another.
struct Transmission {
  DeviceId from = 0;
  DeviceId to = 0;  // or the group
  bool ranging = false;
  bool refused =
      false;  // with `ranging`: the responder had no budget or no session for the request of `sent_s`
  // Each member draws its own fate. `transit` has one copy, which arrives when it leaves the sender, or none.
  bool multicast = false;
  double sent_s = 0;
  world::Transit transit;
  std::size_t size = 0;  // of the datagram, or 0 if a forger withholds it
  Bytes datagram;        // empty if no copy arrives
};

struct Arrival {
  double at_s = 0;
  DeviceId from = 0;
  Bytes datagram;
};

// For one thread at a time.
class Radio {
 public:
  Radio(const world::World& world, DeviceId id, bool solo);

  // `honest` is the datagram as the device made it.
  Transmission send(DeviceId to, ByteView honest, double time_s);
  Transmission send_to_group(hal::GroupId group, ByteView honest, double time_s);
  void set_groups(std::span<const hal::GroupId> groups);
  hal::LinkOffer offer(double time_s) const;
  // Nothing if the request did not go on the air, or is for an anchor, whose end keeps no state.
  std::optional<Transmission> request_ranging(DeviceId peer, double time_s, hal::RangingToken token);

  // Takes what another radio's send() or request_ranging() returned. A refusal that it gives back must reach
  // the asker before the exchange's result is due.
  [[nodiscard]] std::optional<Transmission> accept(Transmission transmission);
  // Takes what any radio's send_to_group() returned. It may be for a group that this one has not joined.
  void overhear(const Transmission& transmission);
  // The next datagram that has arrived by `time_s` and fits the budget.
  std::optional<Arrival> take_arrival(double time_s);
  // Whether anything but beacons and pips is on its way.
  bool expects_message() const { return messages_in_flight_ > 0; }

  world::SensorFeed& sensors() { return sensors_; }
  std::int64_t link_bytes(std::int64_t second) const { return link_.link_bytes(second); }

 private:
  void expect(Arrival arrival);
  void expect_copies(DeviceId from, const world::Transit& transit, Bytes datagram);

  DeviceId id_;
  const world::Anchors& anchors_;
  Forger forger_;
  world::LinkEnd link_;
  world::SensorFeed sensors_;
  RangingSessions sessions_;
  std::vector<hal::GroupId> groups_;  // sorted
  std::vector<Arrival> in_flight_;    // a heap, earliest first
  std::size_t messages_in_flight_ = 0;
};

}  // namespace canopy::run
