// The last round of ranges that showed a device's signal to be moved. Losing the later rounds is no sign that
// the signal is sound again, so this one goes on limiting the bound, with the fastest ride since.
#pragma once

#include "positioning/anchored_fix.h"

namespace canopy::device {

class AnchorExposure {
 public:
  // Opens an epoch whose fix is for the oscillator's reading `fix_at`.
  void begin(Epoch epoch, LocalNs fix_at);
  void keep(const AnchorEvidence& round) { round_ = round; }
  // That round does not show the open epoch's signal to be moved.
  void note_agreement(const AnchorEvidence& round);
  // As of the open epoch.
  const std::optional<AnchorEvidence>& round() const { return round_; }

 private:
  Epoch epoch_ = 0;
  LocalNs fix_at_ = 0;
  std::optional<AnchorEvidence> round_;
};

}  // namespace canopy::device
