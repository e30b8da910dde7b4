// The last seconds' ranges to anchors, each with the times between which its exchange must lie.
#pragma once

#include <map>

#include "device/anchor_clock.h"
#include "positioning/anchored_fix.h"

namespace canopy::device {

// Each anchor of the lists in force, as a disc without a range.
using ListedAnchors = std::map<DeviceId, integrity::AnchorDisc>;

class AnchorRanges {
 public:
  // Opens an epoch whose fix is for the oscillator's reading `fix_at`.
  void begin(Epoch epoch, LocalNs fix_at);
  struct Measured {
    double range_m = 0;
    double lengthening_m = 0;  // as AnchorClock gives it
  };
  // Returns the range, unless the result is impossible or does not show its age.
  std::optional<Measured> add(const hal::RangingResult& result, LocalNs now,
                              const hal::Assistance& assistance);

  struct Fix {
    LocalNs at = 0;
    double doubt_s = 0;    // of that instant
    double speed_m_s = 0;  // the most that the device has had in its window
  };
  // The latest round that has more anchors of some list than may be wrong. Rounds are not mixed, since other
  // anchors may have been wrong in each.
  AnchorEvidence evidence(const ListedAnchors& listed, const Fix& fix) const;

 private:
  struct Range {
    DeviceId anchor = 0;
    double range_m = 0;
    LocalNs earliest = 0;
    LocalNs latest = 0;
    // The open epoch's fix, by whole seconds from that of the epoch in which the range came. No later step of
    // the oscillator moves it.
    LocalNs counted_fix_at = 0;
  };

  static AnchorEvidence evidence_of(std::span<const Range> round, const ListedAnchors& listed,
                                    const Fix& fix);

  Epoch epoch_ = 0;
  LocalNs fix_at_ = 0;
  std::vector<Range> ranges_;  // the latest first
  std::map<DeviceId, AnchorClock> clocks_;
};

}  // namespace canopy::device
