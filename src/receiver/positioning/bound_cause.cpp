#include "positioning/bound_cause.h"

#include <array>

#include "integrity/threats.h"

namespace canopy::device {
namespace {

using enum BoundCause;
using integrity::Threat;

// That of a good fix.
constexpr double kNarrowBoundM = 75;

constexpr auto kTexts = std::to_array<BoundCauseText>({
    {"narrow", ""},
    {"repeater_shown", "devices that stand apart have one antenna's signal, so a repeater is near"},
    {"signal_moved", "this device's signal has jumped, or its peers contradict it, so it may be spoofed"},
    {"just_started", "the device has just started, and is still finding out who can check its signal"},
    {"no_crowd",
     "no crowd of ten checks this device's signal, and the device cannot rule out that it was swapped, as in "
     "a "
     "tunnel or a restart"},
    {"repeater_possible",
     "too few neighbours' signals are seen to follow their ranges, so one repeater over all of them cannot "
     "be "
     "ruled out"},
    {"crowd_too_weak", "the peers give too little signal without those of them that could be wrong"},
    {"pool_unchecked",
     "all the neighbours that beacons list may be spoofed, and this device's own signal has not confirmed "
     "their position"},
    {"vehicle", "a vehicle may have started or stopped unseen"},
    {"ranging", "the ranges place this device only loosely among its peers"},
    {"anchors", "the bound rests on anchors, and those that answer are few, late, or all to one side"},
    {"ionosphere", "the ionosphere has a storm, or no all-clear rules one out"},
    {"weak_signal", "the signal is weak or full of echoes, or there are few satellites"},
});
static_assert(kTexts.size() == static_cast<std::size_t>(kWeakSignal) + 1);

BoundCause cause_of_doubt(const Suspicions& suspicions) {
  if (suspicions.is_repeater_shown) return kRepeaterShown;
  if (suspicions.is_displaced) return kSignalMoved;
  if (suspicions.is_repeater_possible && (suspicions.hears_crowd || !suspicions.is_open_without_repeater))
    return kRepeaterPossible;
  if (suspicions.hears_crowd) return kCrowdTooWeak;
  return suspicions.is_finding_out ? kJustStarted : kNoCrowd;
}

}  // namespace

std::span<const BoundCauseText> bound_cause_texts() { return kTexts; }

const BoundCauseText& text_of(BoundCause cause) { return kTexts.at(static_cast<std::size_t>(cause)); }

BoundCause cause_of_bound(const hal::Fix& fix, const Suspicions& suspicions) {
  if (fix.bound_h_m <= kNarrowBoundM) return kNarrow;
  const auto is_set_by = [&](Threat threat) {
    return fix.bound_h_hypothesis == integrity::row_of(threat).name;
  };
  if (is_set_by(Threat::kAnchors)) return kAnchors;
  if (is_set_by(Threat::kPeers) && suspicions.is_pool_unchecked) return kPoolUnchecked;
  if (is_set_by(Threat::kRide)) return kVehicle;
  if (is_set_by(Threat::kGeometry)) return kRanging;
  // A storm that nothing shows at most doubles a bound.
  if (is_set_by(Threat::kIonosphere) && (suspicions.is_storm_shown || fix.bound_h_m <= 2 * kNarrowBoundM))
    return kIonosphere;
  // In a crowd the own signal's hypothesis sets nearly every bound, even where it adds little to a wide one.
  if (fix.sound_bound_h_m > std::max(kNarrowBoundM, fix.bound_h_m / 2)) return kWeakSignal;
  if (is_set_by(Threat::kOwnSignal)) return cause_of_doubt(suspicions);
  return is_set_by(Threat::kPeers) || is_set_by(Threat::kUnluckySample) ? kCrowdTooWeak : kWeakSignal;
}

}  // namespace canopy::device
