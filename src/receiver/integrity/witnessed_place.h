// Where witnesses have put this device, carried on from there without them.
#pragma once

#include "integrity/assisted_track.h"

namespace canopy::integrity {

class WitnessedPlace {
 public:
  // `place` holds the device at `at_s` whichever peers are wrong. `signal` is where the own signal put it
  // then.
  void add(const Place& place, const std::optional<Place>& signal, const AssistedTrack& track, double at_s);
  void clear() { mean_.reset(); }
  // The signal has stepped, so its last offset says nothing of the present one.
  void forget_signal() { last_.reset(); }

  // Holds the device whatever has become of its signal, since the assistance carries it.
  std::optional<Place> by_assistance(const AssistedTrack& track, double at_s) const;
  // Holds the device if its signal is off by as much as when witnesses last saw it. There is none until the
  // signal has gone on from that place, which a repeater's cannot do.
  std::optional<Place> by_signal(const Place& signal) const;

 private:
  // A weighted mean of the witnesses' places.
  struct Mean {
    Vec3 from_assistance_m = Vec3::Zero();
    Vec3 unexplained_m = Vec3::Zero();  // the track's sum of such steps at the time
    double noise_m = 0;                 // the part of the horizontal level that averaging reduces
    double lasting_m = 0;
    double vertical_m = 0;
  };
  struct Comparison {
    Place signal;
    Place device;
  };

  std::optional<Mean> mean_;
  std::optional<Comparison> last_;
};

}  // namespace canopy::integrity
