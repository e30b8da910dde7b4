// A list that is made from beacons forgets neighbours that are cut off or dead, which the envelope's fifth
// still counts. This remembers the largest crowd in which each neighbour has been listed.
#pragma once

#include <span>

#include "base/flat_map.h"
#include "base/types.h"

namespace canopy::integrity {

class FormerCrowds {
 public:
  // Once an epoch. The neighbours may be only an arc of a crowd of `likely_crowd`.
  void note(std::span<const DeviceId> neighbours, std::size_t likely_crowd = 0);
  // How many of those can be wrong, if the crowds in which they stood are still there and go unheard.
  std::size_t most_wrong() const { return most_wrong_; }

 private:
  struct Memory {
    std::size_t crowd = 0;
    std::uint64_t listed_in = 0;  // the last epoch
  };

  void forget_oldest();

  FlatMap<DeviceId, Memory> memories_;
  std::uint64_t epochs_ = 0;
  std::size_t most_wrong_ = 0;
};

}  // namespace canopy::integrity
