// Whether datagrams that came late show a late link. Anyone can repeat, too late, a datagram that a quick
// link has lost, and that copy is as new and authentic as the first. But no one can keep the rest from coming
// in time. So lateness is evidence only while no datagram at all is timely.
#pragma once

#include <map>

#include "link/sample.h"

namespace canopy::integrity {

// The envelope's loss takes this many datagrams in a row with a rare threat's risk.
inline constexpr int kMostLostInARow = 38;

// Times are those of sending, as ages of this process.
class LateLink {
 public:
  void hear(const link::Sample& sample);
  // Whether this time lies within a run of late datagrams that is longer than witnesses can lose.
  bool is_shown(double from_s, double to_s) const;

 private:
  struct Slot {
    bool has_timely = false;
    int late = 0;
  };
  std::map<std::int64_t, Slot> slots_;
};

}  // namespace canopy::integrity
