// The test for a wide repeater, which gives any number of devices the signal of one antenna. The envelope
// covers one only if five of its devices are strong and stand apart. The test reads one epoch and keeps no
// state, because a repeater may begin in any window and need show no change.
//
// 1. If no five neighbours can stand apart and have one signal, there is none. A neighbour's power never
//    takes it out of this count: a strong signal reads as faint at the wrong place or velocity.
// 2. Otherwise the places that the grids give must follow the layout that the ranges give, at odds that one
//    antenna's echoes reach only with a rare threat's risk. If they do not, every peer may be wrong. Where
//    the five would need neighbours that have all gone unheard, the odds against that silence count too.
// 3. If they do, only the peers that lie on the layout are pooled.
// 4. A device near the antenna lies on the layout too. So the largest group of them whose signals may be one
//    antenna's counts as wrong.
//
// docs/derivations.md has the formula and the limits.
#pragma once

#include <span>
#include <string_view>

#include "integrity/observed.h"

namespace canopy::integrity {

struct RepeaterVerdict {
  // The first two exclude a wide repeater, and the last two trust no peer.
  enum class Reason : std::uint8_t {
    kNoFiveApart,   // no five neighbours can stand apart and have one signal
    kSignalsApart,  // the signals follow the layout, which leaves no antenna five that stand apart
    kOnLayout,      // the signals follow the layout, but for some that may be under a repeater
    kFewPlaces,     // too few devices have both a sharp place and a firm place in the layout
    kOffLayout,     // their signals do not follow the layout well enough
  };
  Reason reason = Reason::kNoFiveApart;
  bool is_shown = false;      // strong devices that stand apart have one antenna's signal
  bool is_own_shown = false;  // and the own signal is that antenna's, or has no place

  // For kOnLayout:
  std::vector<DeviceId> cleared{};  // sorted
  std::size_t near_antenna = 0;     // how many of those peers count as wrong on top of the fifth
  std::size_t strays = 0;  // how many other peers have suspect places, which can turn the layout wrongly

  bool is_possible() const { return reason > Reason::kSignalsApart; }
  bool follows_layout() const { return reason == Reason::kSignalsApart || reason == Reason::kOnLayout; }
  bool trusts_no_peer() const { return reason > Reason::kOnLayout; }
  // Whether a peer's grid must stay out of a pool that the bound rests on.
  bool leaves_out(DeviceId peer) const {
    return reason == Reason::kOnLayout && !std::ranges::binary_search(cleared, peer);
  }
};

// For the status: "shown", or else the reason.
std::string_view name_of(const RepeaterVerdict& verdict);

// `devices` are this one and then its neighbours. `unlisted` more may be there, of whom nothing is known but
// that each has gone unheard against the log odds `silence`.
RepeaterVerdict test_for_repeater(std::span<const Observed> devices, std::size_t unlisted = 0,
                                  double silence = 0);

}  // namespace canopy::integrity
