// Another layout of the same devices that fits nearly as well.
#pragma once

#include "relative_nav/layout/layout.h"

namespace canopy::relative_nav {

struct Alternative {
  BySlot<Vec2> moves_m;        // from each device's place
  double ranges_loss = 0;      // over the layout's
  BySlot<double> sky_leads{};  // what each device's sky position holds against it

  // Of `other`, which has been laid over `layout`. Their guides do not count.
  static Alternative of(Layout other, Layout layout, std::span<const Range> ranges, const SkyPlaces& sky);

  double loss() const;
  // Once it has become the layout, the old layout is the alternative.
  void reverse();
};

// Zero for each device that stays in its minimum.
BySlot<Vec2> moves_between(const Layout& from, const Layout& to);

// The sky without these devices' positions.
SkyPlaces without(const SlotSet& slots, SkyPlaces sky);

}  // namespace canopy::relative_nav
