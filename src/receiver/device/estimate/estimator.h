// Gives a line without a fix its `estimate`: by ranges to anchors, or else by dead reckoning since the last
// fix or anchors. Nothing else in the device reads it, so no fix or bound rests on it.
#pragma once

#include <deque>
#include <map>

#include "bulletin/venues.h"
#include "device/estimate/trilateration.h"
#include "hal/hardware.h"
#include "hal/output.h"

namespace canopy::device {

class Estimator {
 public:
  // `venues` may be null. Call it before the anchors' results are taken out of the readings.
  void add_readings(const hal::Readings& readings, const std::shared_ptr<const bulletin::Venues>& venues);
  // Learns from a fix, or adds an estimate to a `no_fix`. The epoch ends when the oscillator reads `at`.
  void complete(hal::Output& output, LocalNs at);

 private:
  // All that the motion sensor has reported so far.
  struct Walk {
    Vec2 moved_m = Vec2::Zero();
    double path_m = 0;
    double felt_s = 0;
  };
  // A place by outside evidence.
  struct Sighting {
    Epoch epoch = 0;
    Vec3 ecef = Vec3::Zero();
    double radius95_m = 0;
    Walk walk{};
    // The velocity that the motion sensor does not feel, and how far off that may be.
    Vec2 ride_m_s = Vec2::Zero();
    double ride_doubt_m_s = 0;
  };
  struct Range {
    DeviceId anchor;
    double range_m;
    LocalNs at;
    Vec2 walked_m;  // by then
  };

  void note_fix(Epoch epoch, const hal::Fix& fix);
  void note_moved_anchors(const Sighting& fix);
  // With its ride by the way from earlier sightings.
  Sighting sighting(Epoch epoch, const Vec3& ecef, double radius95_m) const;
  void keep(const Sighting& sighting);
  // East and north of the last sighting, which there must be.
  LikelyPlace reckon(Epoch epoch) const;
  std::optional<hal::Estimate> by_anchors(Epoch epoch, LocalNs at);

  std::shared_ptr<const bulletin::Venues> venues_;
  std::map<DeviceId, Vec3> anchors_;
  std::map<DeviceId, int> too_short_;  // how many of an anchor's ranges fixes have shown to be impossible
  std::vector<Range> ranges_;          // since the last output
  Walk walk_;
  Vec2 walking_m_s_ = Vec2::Zero();  // over about the last second
  std::deque<Sighting> sightings_;   // the last few
};

}  // namespace canopy::device
