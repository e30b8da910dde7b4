// What one epoch's grids and ranges show of each device, as the test for a wide repeater reads it.
#pragma once

#include <algorithm>

#include "integrity/apart.h"

namespace canopy::integrity {

// Where a device's own grid puts it, east and north of an origin that is the same for all.
struct SignalPlace {
  Vec2 position_m = Vec2::Zero();
  double sigma_m = 0;  // as expected, on each axis
  // Anywhere in the envelope the signal's true place is within this distance, but for an error that all
  // share.
  double level_m = std::numeric_limits<double>::infinity();
  double freedom = 0;  // as in relative_nav::SkyPosition
};

// How far noise and echoes usually move a place whose fit gives it this deviation, at most.
double tolerance_m(double sigma_m);
// Whether they can make these two places of one antenna's signal.
bool agree(const SignalPlace& a, const SignalPlace& b);

// Whether a grid's pilots may have read their side peaks, so that only its place by GPS alone holds.
bool may_be_on_side_peaks(const SignalPlace& by_all, const SignalPlace& by_gps);

// Whether a signal is strong enough for the envelope to let it expose a repeater.
bool is_strong(double cn0_hz);

struct Observed {
  RangedPlace ranged;
  bool may_expose = false;  // it is a neighbour whose link may be a witness's, whether or not it is heard
  std::optional<SignalPlace> signal{};
  // The place by GPS alone, if that gives one. A signal that has just moved is still sought at its old place,
  // and the pilots' side peaks can seem to confirm that place. GPS has no side peaks. Without GPS, it is the
  // pilots' place if that window has told their main peaks from the others.
  std::optional<SignalPlace> by_gps{};
  bool is_late =
      false;  // those places are of an earlier window, so they can show a repeater but clear nobody
  bool is_strong = false;
  // Noise, or side peaks in a sky without GPS, may have kept the place where the grid was aimed.
  bool may_echo_aim = false;
  bool is_fresh_find = false;  // its sender has yet to confirm the lock
  bool is_short = false;       // its grid holds under half of a window, as behind a slow disk

  bool can_clear() const { return signal && !is_late && !may_echo_aim; }
};

using Group = std::vector<const Observed*>;

Group those_of(const Group& devices, const auto& is_wanted) {
  Group group;
  group.reserve(devices.size());
  std::ranges::copy_if(devices, std::back_inserter(group),
                       [&](const Observed* device) { return is_wanted(*device); });
  return group;
}
Group without(const Group& devices, const Group& others);
Group joined(Group devices, const Group& others);
// All of `placed` must have a signal.
Group agreeing_with(const Group& placed, const SignalPlace& place);

// Whether there are `count` devices of which each two are so related. True if the search takes too long.
using Relation = bool (*)(const Observed&, const Observed&);
bool has_clique(const Group& devices, std::size_t count, Relation relation);
// The same, but they may form two parts, between which the weaker relation `across` is enough.
bool has_divided_clique(const Group& devices, std::size_t count, Relation within, Relation across);

template <auto Test>
bool by_ranges(const Observed& a, const Observed& b) {
  return Test(a.ranged, b.ranged);
}

}  // namespace canopy::integrity
