// One epoch's fusion: from the grids at hand to a fix, or to the reason why there is none.
#pragma once

#include "device/anchor.h"
#include "device/fix.h"
#include "device/inbox.h"
#include "device/mooring.h"
#include "device/pickup.h"
#include "device/recent.h"
#include "device/witness.h"

namespace canopy::device {

// The grids at hand, and what is known of their senders.
struct Pool {
  const neighbourhood::Neighbourhood& neighbourhood;
  LocalNs instant = 0;  // for which the neighbourhood was solved
  std::span<const NamedGrid* const> grids;
  const NamedGrid* own = nullptr;  // a witness, whether or not it is among them
  Suspects suspects;
  Vec2 carried_m_s = Vec2::Zero();
  bool audit = false;
  const Recent& recent;
  const Mooring& mooring;
  const Pickup& pickup;
  const Anchor& anchor;
};

// A device's state relative to this one, which may be itself. Nothing if it is too vague to shift a grid by.
std::optional<neighbourhood::Relative> relative_to(const Pool& pool, DeviceId device);

struct Fusion {
  std::optional<Solution> solution;  // if there was signal: enough to say where to look next
  std::optional<hal::Fix> fix;       // if enough sound devices saw that signal
  hal::Reason reason{};              // if they did not
  Bytes alignment;                   // of the fix, for an audit
  bool own_grid_agrees = false;      // the gate kept it, and it was aimed near the reference
  bool own_grid_contradicts = false;
  bool agreement_is_blind = false;  // the own grid may have placed the peers
  double own_place_m = 0;           // how far off the device may be, by a doubt about its place that lasts
  bool proves_lock = false;
  Corroboration corroboration{};
  // Whether the layout leaves no room for a repeater's place. Where it does, the own grid has put the device
  // there, and peers who agree with that say nothing of it.
  bool is_placed = false;
  Sighting sighting{};  // only while adrift
  std::size_t gated = 0;
};

inline Fusion no_fusion(hal::Reason reason) { return {std::nullopt, std::nullopt, reason, {}}; }

// `time_limit_s` is the doubt in the whole milliseconds of the reference's time.
Fusion fuse(const Pool& pool, const Reference& reference, const Sky& sky, double time_limit_s);

}  // namespace canopy::device
