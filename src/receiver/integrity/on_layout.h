// Whether a group's signals come from the places that its ranges give, or from one place. Every device of
// such a group has both a signal's place and a place in the layout.
#pragma once

#include "integrity/layout_fit.h"
#include "integrity/observed.h"

namespace canopy::integrity {

// Any two places fit any two ranges at the right distance.
inline constexpr std::size_t kLeastCompared = 3;
// Log odds that chance gives in at most one epoch of 200.
inline constexpr double kLikelyOdds = 6;

// The log odds for the layout, against one place. It takes two devices.
double log_odds_of_sound(const Group& devices);
// The same with less weight for far vaguer places, one of which would otherwise drown what the rest show.
// None weighs more than the median one, so a few that claim a strong signal cannot speak for the group.
double weighted_log_odds(const Group& devices);
// One antenna's signals fit one hand of the layout so well with a chance of at most exp(-rarity), if the
// grids' residuals show the noise that scatters their places. It takes three devices.
double log_rarity_by_residuals(const Group& devices);

// Those whose signals are within their tolerance of where the fit puts them.
Group those_on(const LayoutFit& fit, const Group& devices);

// A fit that most of these signals lie on, better than one antenna's echoes do with a rare threat's risk.
// `other_odds` are log odds against that antenna from evidence that is independent of the signals.
std::optional<LayoutFit> prove_layout(const Group& sharp, double other_odds = 0);

// Whether places that are each too vague to tell are together likely to lie on a fit of other devices.
bool follow_together(const LayoutFit& fit, const Group& vague);

}  // namespace canopy::integrity
