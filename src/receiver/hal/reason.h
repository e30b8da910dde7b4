// Why an epoch has no fix: the fixed list behind an output's `reason_code`, documented in docs/outputs.md.
#pragma once

#include <span>
#include <string_view>

namespace canopy::hal {

// To add one, give it a row in reason.cpp and in docs/outputs.md. A released code keeps its name and meaning.
enum class Reason {
  kNone,     // a fix
  kUnknown,  // read from a line that has no code, or one that this build does not know

  // With `no_fix`.
  kNoAssistance,
  kNoEphemeris,
  kSearching,
  kFindingTime,
  kNoGrid,
  kWeakSignal,
  kSatellitesDisagree,
  kUnconfirmed,
  kPeersDisagree,
  kOwnSignalSuspect,
  kNoGeometry,
  kBoundTooWide,
  kLogFailing,

  // With either status.
  kStarting,
  kClockJump,
  kSamplesLost,

  // With `missed`.
  kLate,
  kSamplesLate,
  kSkipped,
  kSilent,
  kDown,
  kResting,

  // In a status alone.
  kNoSamples,
};

struct ReasonText {
  Reason reason;
  std::string_view code;      // one word, for programs
  std::string_view sentence;  // for people; it holds no number that changes
};

// Every reason but kNone.
std::span<const ReasonText> reasons();
// Both are empty for kNone.
std::string_view reason_code(Reason reason);
std::string_view reason_sentence(Reason reason);
// kUnknown unless `code` is in the list.
Reason parse_reason(std::string_view code);

}  // namespace canopy::hal
