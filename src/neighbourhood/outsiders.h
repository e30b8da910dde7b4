// Ranges that are all too long put a device outside the rest, where they fit nearly as well. Several such
// devices confirm each other's places, and bend the rest to suit, so no test of one device alone can tell.
#pragma once

#include "neighbourhood/hints.h"

namespace canopy::neighbourhood {

// The layout fitted again with a free bias for this device and for the peers that lie farthest outside. That
// fit is right whichever of them range badly.
struct FreedFit {
  Layout layout;
  double own_m2 = 0;  // the variance of this device's position, over both axes
};

// Nothing if too few devices are left to place the outsiders by.
std::optional<FreedFit> free_outsiders(const RangeGraph& graph, const Layout& layout);

// Takes the freed layout if it gains more than its biases cost, and leaves no doubt of them.
bool adopt_if_better(const FreedFit& freed, const RangeGraph& graph, const Hints& hints, Layout& layout);

// How far a bias in its own ranges could have moved this device.
class OwnBias {
 public:
  // Whether the next call of assess() needs a freed fit, unless the device is unsteady by then.
  bool is_open() const { return !ruled_out_; }
  // `steady` if no bias can have begun since the last epoch.
  void assess(const std::optional<FreedFit>& freed, const RangeGraph& graph, const Layout& layout,
              double own_m2, bool steady);
  // Of a Gaussian that covers that move.
  double shift_m2() const { return shift_m2_; }

 private:
  double shift_m2_ = 0;
  // Running means: of the way to the freed place, and of the variance that freedom adds to it.
  double apart_m_ = 0;
  double error_m2_ = 0;
  int steady_epochs_ = 0;
  bool ruled_out_ = false;
};

}  // namespace canopy::neighbourhood
