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

  bool excludes_now() const { return excludes_since(now_s_); }
  // Whether that holds from the start of this epoch's window on. A repeater needs its five only while it is
  // on, and any moment of it can move the fix.
  bool excludes_for_window() const;

 private:
  struct Spell {
    double from_s = 0;
    double to_s = 0;
  };
  bool excludes_since(double from_s) const;

  std::vector<Spell> spells_;  // sorted by their starts
  double now_s_ = 0;
};

}  // namespace canopy::integrity
