// One epoch's fusion: from the grids at hand to a fix, or to the reason why there is none.
#pragma once

#include "positioning/monitor.h"

namespace canopy::device {

// The grids at hand, and what is known of their senders.
struct FusionInput {
  const relative_nav::Neighbourhood& neighbourhood;
  LocalNs instant = 0;  // for which the neighbourhood was solved
  std::span<const NamedGrid* const> grids;
  DeviceId self = 0;
  Vec2 carried_m_s = Vec2::Zero();
  bool audit = false;
  const Monitor& monitor;
  integrity::OwnRide own_ride{};
  double last_parted_m = integrity::kUnbounded;  // Fusion::parted_m of the epoch before
  relative_nav::Effort effort{};
  bool trusts_no_signal = false;        // so the bound rests on the assistance
  double lag_s = 0;                     // by which a guest's clock may be behind
  const NamedGrid* unlogged = nullptr;  // the own grid, if it is not durable and so not among `grids`
};

// Slower than this, a grid's unexplained velocity is the error of its sender's sensors.
inline constexpr double kLeastCarriedMS = 5;

// A device's state relative to this one, which may be itself. Nothing if it is too vague to shift a grid by.
std::optional<relative_nav::Relative> relative_to(const FusionInput& input, DeviceId device);

struct Fusion {
  std::optional<Solution> solution;  // if there was signal: enough to say where to look next
  std::optional<hal::Fix> fix;       // if its error can be bounded
  hal::Reason reason{};              // if it cannot
  Bytes alignment;                   // of the fix, for an audit
  bool supported = false;            // devices that cannot all be wrong show the signal
  bool proves_lock = false;
  bool is_disputed = false;                 // the own grid puts the device elsewhere
  double parted_m = integrity::kUnbounded;  // how far a ride can have taken the device from its pool, unseen
  double peers_weight = 0;                  // of their grids in the fix, from 0 to 1
  std::size_t gated = 0;

  Monitor::Findings findings{};
  std::optional<relative_nav::GeometryLesson> lesson{};  // if there was a pool
};

inline Fusion no_fusion(hal::Reason reason) { return {std::nullopt, std::nullopt, reason, {}}; }

// `time_limit_s` is the doubt in the whole milliseconds of the reference's time.
Fusion fuse(const FusionInput& input, const Reference& reference, const Sky& sky, double time_limit_s);

}  // namespace canopy::device
