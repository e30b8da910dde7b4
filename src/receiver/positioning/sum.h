// A sum of grids with its solution, and what the integrity monitor needs to know of it.
#pragma once

#include "fusion/position.h"
#include "integrity/ride.h"

namespace canopy::device {

struct Sum {
  std::vector<const Contribution*> grids;
  Joint joint;
  Solution solution;
};

// Nothing if the images hold no signal, or give no solution.
std::optional<Sum> solve_sum(Contributions grids, Joint joint, const Sky& sky, const Priors& priors);
std::optional<Sum> solve_sum(Contributions grids, const Sky& sky, const Priors& priors);

// Whether ranging gives the clocks of all.
bool are_tied(Contributions grids);

// Whether the joint peaks are more than noise could make, taken together.
bool has_signal(const Joint& joint);

// Whether a search could not have lined these peaks up at a false place.
bool proves_lock(const Sum& sum);

// The clear peaks that lie at the ends of their taps, where the solution does not put them. If they are more
// than may be wrong, the peaks that it rests on may be side peaks.
int unexplained_peaks(const Sum& sum, const Sky& sky);

// Each device's part in the sum's peaks, and then the part that each of `others` would have. The caller
// says which device is this one.
integrity::Influence influence_on(const Sum& sum, Contributions others);

std::vector<integrity::Power> powers_of(const Joint& joint);

}  // namespace canopy::device
