// Seeks a ride that a repeater's antenna would hide from radios with few sessions.
//
// Such a radio keeps the partners that still answer. After a ride these lie half way, and are as far from the
// riders as before. The antenna confirms the old place, so the ranges to the lost partners stay in use and
// seem to rule the new place out. Only the newer ranges can do that.
#pragma once

#include "relative_nav/layout/alternative.h"

namespace canopy::relative_nav {

struct HiddenRide {
  SlotSet riders;  // this device, and others that may share its antenna
  Vec2 way_m;
};

class HiddenRides {
 public:
  struct Inputs {
    const RangeGraph& graph;
    const Layout& layout;
    const SkyPlaces& sky;     // in the frame
    const SkyPlaces& guides;  // the same, with the weights of guides
    double age_s;             // a ride counts if it ended longer ago than this
  };

  // Fits the likeliest ride, and again the one that mattered most in the last epoch. A search can miss one
  // rider in any epoch, and the ride then seems not to fit.
  void update(const Inputs& inputs);
  void forget() { *this = {}; }

  // The layouts after those rides.
  std::span<const Alternative> alternatives() const { return alternatives_; }

 private:
  std::optional<HiddenRide> remembered_;
  std::vector<Alternative> alternatives_;
  // The last that fitted clearly better than no ride, and the epochs for which it still counts.
  std::optional<Alternative> better_;
  int better_epochs_ = 0;
};

}  // namespace canopy::relative_nav
