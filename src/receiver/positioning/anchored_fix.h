// What ranges to anchors do to a fix. They change its bounds and its confidence, and never its position.
// Pure, so that a replay gives the same answer.
#pragma once

#include "hal/output.h"
#include "integrity/anchor_region.h"

namespace canopy::device {

// One round of ranges.
struct AnchorEvidence {
  std::vector<integrity::AnchorDisc> discs{};
  double age_s = 0;   // from the instant at which the discs hold, to the fix's
  double ride_m = 0;  // the farthest that the device can have gone in that time
  // The device may be wrong about its signal or its peers in a way that nothing else could show, so the fix's
  // own bounds count for nothing.
  bool stands_alone = false;
};

// docs/daemon.md has their meanings.
enum class AnchorState : std::uint8_t { kNone, kTooFew, kInconsistent, kAgree, kDisagree, kSignalMoved };
std::string_view name_of(AnchorState state);

struct AnchorFinding {
  AnchorState state = AnchorState::kTooFew;
  double level_m = integrity::kUnbounded;        // horizontal, about the fix
  double plain_bound_m = integrity::kUnbounded;  // that the fix had without anchors
  AnchorEvidence round{};                        // from which it has a level
};

AnchorFinding hold_to_anchors(const AnchorEvidence& evidence, hal::Fix& fix, bool audit = false);

// Adds the evidence to the fix's record for an audit.
void record_anchors(AnchorEvidence evidence, Bytes& alignment);

}  // namespace canopy::device
