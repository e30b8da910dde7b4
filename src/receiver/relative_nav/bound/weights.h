// The shares of one fix, and what is left of them if some devices are wrong.
#pragma once

#include "relative_nav/bound/term.h"

namespace canopy::relative_nav {

struct Weights {
  BySlot<double> peers{};
  double strangers = 0;                            // devices that hold no slot
  double travel_s = 0;                             // from the solved instant to the fix's
  double walked_m = 0;                             // by this device in that time
  BySlot<std::optional<double>> ride_reaches_m{};  // as in Share

  double own() const;
  // Of one value for each peer, and another for every stranger. This device's own is zero.
  double mean(const BySlot<double>& values, double stranger_value) const;
};

// Of the peers that have a place.
Lever lever_of(const Weights& weights, const Layout& layout);

// If some grids are wrong, the fix rests on the others. These are the weights of those others, for the wrong
// devices whose absence makes the lever longest.
Weights with_longest_lever(const Weights& weights, const Faults& faults, const Layout& layout);

// The same for those whose absence takes the lever furthest along `side`, a vector of the frame.
Weights with_lever_along(const Weights& weights, const Faults& faults, const Layout& layout,
                         const Vec2& side);

// The same for those whose absence raises the mean of `values` most.
Weights with_largest_mean(const Weights& weights, const Faults& faults, const BySlot<double>& values,
                          double stranger_value);

// The longest that the mean of the peers' vectors can be, whichever of them are wrong, if each may also lie
// anywhere within its radius. It is sought in so many directions, and grows by what they can miss.
double longest_mean_m(const Weights& weights, const Faults& faults, const BySlot<Vec2>& vectors_m,
                      const BySlot<double>& radii_m, int directions);

}  // namespace canopy::relative_nav
