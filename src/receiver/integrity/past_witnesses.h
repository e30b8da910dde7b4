// Whether ten neighbours may have been witnesses at any instant since the process started, which is all that
// clause (a) of the envelope asks. It goes by the link alone: what a neighbour has found of the signal cannot
// exclude it. docs/derivations.md gives the reasons.
#pragma once

#include <deque>
#include <optional>

#include "base/flat_map.h"
#include "integrity/late_link.h"
#include "link/sample.h"

namespace canopy::integrity {

// The count at which ten witnesses are taken to be possible. It leaves room for lost datagrams, and lies
// above the three witnesses that allow a wider bound.
inline constexpr double kNeededWitnesses = 5.5;

// Whether a datagram is known to have taken longer than a witness's may.
bool is_late(const link::Voice& voice);

class PastWitnesses {
 public:
  enum class Verdict : std::uint8_t {
    kExcluded,
    kUndecided,  // datagrams that are still to come may exclude them
    kPossible,   // for good
  };
  // Ends an epoch, in which the device may have been in a crowd, and its own budget was that of a witness.
  // Unless beacons made it, `listed` has all who have been in reach for 3 s.
  Verdict add(const link::Sample& sample, bool is_crowd, bool is_link_wide, std::vector<DeviceId> listed,
              const LateLink& late_link);

 private:
  struct Span {
    double from_s = 0;
    double to_s = 0;
    bool is_crowd = false;
    bool is_link_wide = false;
    std::size_t left_out = 0;
    bool is_discovered = false;
    std::vector<DeviceId> listed{};
  };

  void hear(const link::Voice& voice);
  bool may_have_held_ten(double from_s, const LateLink& late_link) const;
  void forget_before(double time_s);

  FlatMap<DeviceId, std::vector<link::Voice>> voices_;
  std::deque<Span> epochs_;
  double excluded_s_ = 0;  // no ten witnesses' 4 s began before this age
  bool is_possible_ = false;
};

}  // namespace canopy::integrity
