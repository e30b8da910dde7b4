// Why a fix's horizontal bound is as wide as it is, for the status. docs/daemon.md lists the causes.
#pragma once

#include <span>
#include <string_view>

#include "hal/output.h"

namespace canopy::device {

enum class BoundCause : std::uint8_t {
  kNarrow,
  kRepeaterShown,
  kSignalMoved,
  kJustStarted,
  kNoCrowd,
  kRepeaterPossible,
  kCrowdTooWeak,
  kPoolUnchecked,
  kVehicle,
  kRanging,
  kAnchors,
  kIonosphere,
  kWeakSignal,
};

struct BoundCauseText {
  std::string_view code;
  std::string_view sentence;
};
// In the order of BoundCause.
std::span<const BoundCauseText> bound_cause_texts();
const BoundCauseText& text_of(BoundCause cause);

// What the device holds against its own signal.
struct Suspicions {
  bool is_repeater_shown = false;
  bool is_displaced = false;
  bool is_finding_out = false;
  bool is_repeater_possible = false;
  bool hears_crowd = false;
  bool is_open_without_repeater = false;  // the hypothesis of the own signal is
  bool is_storm_shown = false;            // by its own ranges, or by a surveyed receiver
  bool is_pool_unchecked = false;         // beacons list it, and the own signal has not borne it out
};

BoundCause cause_of_bound(const hal::Fix& fix, const Suspicions& suspicions);

}  // namespace canopy::device
