// Takes a whole layout to a minimum of its loss.
#pragma once

#include "relative_nav/layout/adjustment.h"
#include "relative_nav/layout/sky_places.h"

namespace canopy::relative_nav {

// The circle about the median that holds this share of the devices, and so none that a fault has put outside
// the rest.
struct CentralCircle {
  Vec2 middle_m;
  double radius_m;
};
inline constexpr double kCoreShare = 0.7;
CentralCircle core_of(const Layout& layout, double share = kCoreShare);

// Turns, mirrors and shifts `layout` onto as much of `model` as it can.
void superpose(const Layout& model, Layout& layout);

// The devices that fix the frame: the sound and well connected ones, if there are enough. A few
// far ones would carry the frame with them, and the rest, whose steps give its rotation, would swing in it
// unseen.
SlotSet anchors_of(const RangeGraph& graph, const Layout& layout);

// For a rough start: the loss is widened and then narrowed, so that no device is left behind as an outlier.
void anneal(const RangeGraph& graph, Layout& layout);

inline constexpr int kColdSteps = 12;
inline constexpr int kWarmSteps = 3;

// Returns nothing if the equations are singular.
std::optional<Adjustment> linearise(const RangeGraph& graph, const Layout& layout);

// Returns the last step's linearisation, or nothing if that was singular.
std::optional<Adjustment> settle(const RangeGraph& graph, Layout& layout, int most_steps);

// Moves the spread towards the value at which the weighted residuals are as large as Gaussian ones would be.
void learn_spread(const RangeGraph& graph, const SlotSet& excused, Layout& layout);

// Frees the share of the heights in a layout that is much longer than it is high, and that they bend.
void doubt_heights(const RangeGraph& graph, Layout& layout);

// Frees the stretch of a layout that is clearly larger than its sky positions, which are in the frame, and
// fixes it again once the fit has taken it to about zero.
void doubt_scale(const SkyPlaces& sky, Layout& layout);

// A layout of the same devices from a fresh start, laid over `model`. It starts from the sky if most
// devices have good ones.
Layout rebuild(const RangeGraph& graph, const Layout& model, const SkyPlaces& sky);

// As rebuild(), but each device with a useful place in `sky` starts there and is guided by it at first. The
// rest are found from their ranges, the best tied first. Nothing if too few have one.
std::optional<Layout> rebuild_on(const SkyPlaces& sky, const RangeGraph& graph, const Layout& model);

}  // namespace canopy::relative_nav
