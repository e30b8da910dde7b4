// Over a fifth of the neighbours may share this device's signal while another fifth have signals beyond the
// reach of their ranges. One of the two sides is then wrong, and is a fifth only of a crowd that beacons do
// not list. Nothing says which.
#pragma once

#include "base/flat_map.h"
#include "base/types.h"

namespace canopy::integrity {

class SplitCrowd {
 public:
  // This epoch's grid of the peer lies beyond its range from the own signal, or within it.
  void note(DeviceId peer, bool is_beyond, double at_s) { sides_[peer] = {is_beyond, at_s}; }
  // Ends an epoch.
  void count(double at_s, std::size_t neighbours);
  bool is_split() const { return is_split_; }

 private:
  struct Side {
    bool is_beyond = false;
    double at_s = 0;
  };

  FlatMap<DeviceId, Side> sides_;
  bool is_split_ = false;
};

}  // namespace canopy::integrity
