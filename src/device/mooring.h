// Ranges alone can put a device in the wrong place among its peers when it has just come, or has been carried
// away from them. It then gives no fix until its own grid bears that place out.
#pragma once

#include "device/gate.h"

namespace canopy::device {

inline constexpr double kFasterThanWalkingMS = 5;

// Who sees the signal at the joint peaks.
struct Sighting {
  bool by_self = false;
  bool by_most_peers = false;  // and so clearly that this device should too
  bool parting = false;        // those who see it move from this device faster than anyone walks
};

Sighting sight(const Gated& gated, DeviceId self);

class Mooring {
 public:
  // Once an epoch, before the others. `speed_m_s` is the device's among its peers.
  void begin(double speed_m_s);
  // Whether a fix must have the device's own grid in it.
  bool is_new() const { return age_epochs_ <= kNewEpochs; }
  // Whether that grid must also show the signal.
  bool is_adrift() const { return adrift_epochs_ > 0; }
  void end(const Sighting& sighting);

 private:
  static constexpr int kNewEpochs = 4;
  int age_epochs_ = 0;
  int adrift_epochs_ = 0;
};

}  // namespace canopy::device
