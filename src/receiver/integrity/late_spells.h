// The times at which one neighbour cannot have been a witness, since a datagram of its last 4 s came late.
#pragma once

#include <vector>

#include "link/sample.h"

namespace canopy::integrity {

// Times are ages of this process.
class LateSpells {
 public:
  void hear(const link::Voice& voice);
  // Once an epoch, after its datagrams.
  void advance_to(double now_s);
  void forget() { spells_.clear(); }

  bool excludes_now() const { return !spells_.empty(); }

 private:
  struct Spell {
    double from_s = 0;
    double to_s = 0;
  };
  std::vector<Spell> spells_;
};

}  // namespace canopy::integrity
