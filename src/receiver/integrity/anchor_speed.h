// The most speed that a device can have between its ranges to anchors and its fix.
//
// Two of the anchors' regions limit the mean velocity between them, and an accelerometer limits how far the
// present velocity is from that mean. Without one, the device may be riding at the envelope's limit.
#pragma once

#include <deque>
#include <optional>

#include "integrity/felt_ride.h"
#include "integrity/place.h"

namespace canopy::integrity {

class AnchorSpeed {
 public:
  // The envelope's fastest ride, and a walk on top of it.
  static constexpr double kFastestMS = kEnvelope.ride_m_s + 2;

  // In each epoch, before its fix.
  void feel(Epoch epoch, const FeltRide& felt);
  // The anchors hold the device there at that fix's instant.
  void place(const Place& place) { places_.push_back({place}); }

  // At any instant of the last window that was felt.
  double most_m_s() const { return most_m_s_; }

 private:
  struct Earlier {
    Place place;
    double age_s = 0;
    double bend_m = 0;  // of the way since then, from the way at the present velocity
  };

  std::deque<Earlier> places_;
  Epoch epoch_ = 0;
  double most_m_s_ = kFastestMS;
};

}  // namespace canopy::integrity
