#include "hal/reason.h"

#include <algorithm>
#include <array>

namespace canopy::hal {
namespace {

using enum Reason;

constexpr auto kReasons = std::to_array<ReasonText>({
    {kUnknown, "unknown", "no reason was given"},
    {kNoAssistance, "no_assistance", "no assistance has come"},
    {kNoEphemeris, "no_ephemeris", "too few satellites have a valid ephemeris"},
    {kSearching, "searching", "searching for the signal"},
    {kFindingTime, "finding_time", "finding the time"},
    {kClockJump, "clock_jump", "the clock may have leapt"},
    {kNoGrid, "no_grid", "no usable grid"},
    {kWeakSignal, "weak_signal", "too little signal"},
    {kSatellitesDisagree, "satellites_disagree", "too few satellites agree"},
    {kUnconfirmed, "unconfirmed", "too few peers confirm the signal"},
    {kPeersDisagree, "peers_disagree", "the peers' signal contradicts the device's own"},
    {kOwnSignalSuspect, "own_signal_suspect", "the device's own signal may come from another place"},
    {kNoGeometry, "no_geometry", "the peers' places are unknown"},
    {kBoundTooWide, "bound_too_wide", "the error bound is too wide"},
    {kLogFailing, "log_failing", "the log is slow or failing, and no peer's grid came"},
    {kSamplesLost, "samples_lost", "the front end lost samples"},
    {kStarting, "starting", "the device has just started"},
    {kLate, "late", "the output was not ready by its deadline: the device was paused or short of CPU"},
    {kSamplesLate, "samples_late",
     "the samples come too late for the deadline: they lag the antenna by more than was stated"},
    {kSkipped, "skipped", "the device skipped this epoch"},
    {kSilent, "silent", "no output by the deadline: the device is paused, overloaded or unsure of the time"},
    {kDown, "down", "the device is down"},
    {kResting, "resting", "the machine had no core for this answer in time, so the device left it out"},
    {kNoSamples, "no_samples", "the front end is silent: no samples are arriving"},
});

ReasonText text_of(Reason reason) {
  const auto* found = std::ranges::find(kReasons, reason, &ReasonText::reason);
  return found == kReasons.end() ? ReasonText{} : *found;
}

}  // namespace

std::span<const ReasonText> reasons() { return kReasons; }

std::string_view reason_code(Reason reason) { return text_of(reason).code; }

std::string_view reason_sentence(Reason reason) { return text_of(reason).sentence; }

Reason parse_reason(std::string_view code) {
  const auto* found = std::ranges::find(kReasons, code, &ReasonText::code);
  return found == kReasons.end() ? kUnknown : found->reason;
}

}  // namespace canopy::hal
