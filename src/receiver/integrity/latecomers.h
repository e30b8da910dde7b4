// Beacons list no neighbour whose datagrams are all lost. One that is heard after a silence may be the first
// of the five who expose a wide repeater, so this counts the unlisted others who may have come with it.
#pragma once

#include <limits>

#include "base/flat_map.h"
#include "integrity/late_spells.h"
#include "link/sample.h"

namespace canopy::integrity {

class Latecomers {
 public:
  // Ends an epoch. Returns how many neighbours may be there besides those on the list. A late datagram
  // excludes its sender only if LateLink has shown that the link is late.
  std::size_t count(const link::Sample& sample, bool is_link_late = false);

 private:
  struct Heard {
    int quiet_epochs = 0;
    LateSpells late;
    bool was_away = true;  // it has been silent or late, and has not been counted as arriving since
  };
  FlatMap<DeviceId, Heard> heard_;
  int since_arrival_ = std::numeric_limits<int>::max() / 2;  // in epochs
  bool is_steady_ = true;  // none who has been heard since then has lost datagrams
};

}  // namespace canopy::integrity
