// Everything that a device's hardware tells it, besides the satellite signal.
#pragma once

#include <deque>

#include "hal/hardware.h"
#include "world/hardware/link_end.h"

namespace canopy::world {

// Outlives the device's process. For one thread at a time. Times must not go back.
class SensorFeed {
 public:
  // `link` is this device's end. With `solo` it has no neighbours, and ranges only anchors.
  SensorFeed(const World& world, DeviceId id, LinkEnd& link, bool solo = false);

  // A new process starts: what waited for the old one is gone, and the next poll has navigation, assistance
  // and neighbours. Construction counts as a start at the device's entry.
  void restart(double time_s);

  // Everything new up to this instant. After a long silence only the last few seconds are left.
  hal::Readings poll(double time_s);

  // True if the request went on the air. The runner then calls charge_ranging(time_s) on the peer's end.
  // The result carries `token`. Without one, the radio has ranged unasked.
  bool request_ranging(DeviceId peer, double time_s, std::optional<hal::RangingToken> token = {});
  // The earliest time at which the radio has a turn for another request.
  double next_ranging_s() const;
  // The peer's end had no budget for the request of that instant, so it gets no result.
  void cancel_ranging(DeviceId peer, double asked_s);

 private:
  struct PendingRanging {
    double ready_s = 0;
    double asked_s = 0;
    hal::RangingResult result;
  };

  void read_neighbours(double time_s, hal::Readings& readings) const;
  void read_sensors(double time_s, hal::Readings& readings);

  const World& world_;
  const Device& device_;
  LinkEnd& link_;
  bool solo_;
  Random random_;
  double tick_phase_s_;         // sensors tick ten times a second, at this offset
  std::int64_t next_tick_ = 0;  // the barometer is read at every tenth
  std::int64_t first_tick_ = 0;
  double next_renewal_s_ = 0;  // of assistance and neighbours
  bool navigation_sent_ = false;
  bool was_renewed_ = false;             // that file is its venue's own
  std::deque<double> requests_s_;        // the last eight
  std::vector<PendingRanging> pending_;  // in the order of arrival
};

}  // namespace canopy::world
