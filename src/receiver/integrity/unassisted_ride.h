// A signal that comes back elsewhere after a loss has ridden or jumped, and a whole group's may have jumped
// together. Assistance that follows the device goes along on a ride. This keeps the place that it leads to,
// for as long as the signal stays away from there.
#pragma once

#include "integrity/stride.h"

namespace canopy::integrity {

class UnassistedRide {
 public:
  // Starts an epoch.
  void advance(const Stride& stride);
  // A place of the own signal or of the peers'.
  void follow(const Place& place);
  // Where the device is if the ride was a jump. Nothing if there has been no such ride.
  std::optional<Place> left() const;

 private:
  std::optional<Place> last_;
  Vec3 assisted_m_ = Vec3::Zero();  // the assistance's way since then
  double wander_m_ = 0;
  double unseen_s_ = 0;
  bool is_away_ = false;
};

}  // namespace canopy::integrity
