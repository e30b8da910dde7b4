// From the partings that ties allow to the error of a lever, and the search through ever older ranges for it.
#pragma once

#include "relative_nav/bound/ties.h"

namespace canopy::relative_nav {

// The search takes the newest ranges first: those since which a ride can have gone this far.
inline constexpr double kFirstSinceM = 50;
// A shorter ride is within the signal's own level, and is not worth a longer search.
inline constexpr double kSmallRideM = 15;
// Over a longer ride than this, half of the angle between two directions is more than a range's tolerance and
// the width of the lens that the ranges leave.
inline constexpr double kLongRideM = 60;

struct Weighted {
  double metres;
  double weight;
};

// The least weight that the fix can rest on, without the riders or without the heaviest that can be wrong.
double least_weight_of(const Problem& problem);

// A ride of a given length can have parted this device only from the peers whose ties allow that much, and
// moves the lever by their share of it.
double lever_error_m(std::span<Weighted> partings, double least_weight);

// In any direction, and whichever group is false, for rides of up to `longest_m`.
double worst_error_m(const Problem& problem, const Ties::Partings& partings_m,
                     double longest_m = kUnknownReachM);

// For rides of up to `longest_m`. Takes in the ranges since which a ride can have gone `first_m`, and then
// ever older ones, until the error is small, the older ranges are too loose to lower it, or the allowance is
// spent. `partings_of` reads the partings from the ties.
template <typename PartingsOf>
double search_m(const Problem& problem, Ties& ties, double first_m, double longest_m,
                const PartingsOf& partings_of, const Allowance& allowance) {
  constexpr double kGrowth = 1.4;
  // Older ranges that could lower the error by less than this are not worth their time.
  constexpr double kLeastGainM = 2;
  for (double from_m = 0, to_m = std::min({kFirstSinceM, first_m, longest_m});;
       from_m = to_m, to_m *= kGrowth) {
    bool has_older = false;
    for (const Range& range : problem.graph().ranges()) {
      const double since_m = ties.since_m(range);
      if (since_m >= from_m && since_m < to_m) ties.add(range);
      has_older |= since_m >= to_m;
    }
    ties.follow(allowance);
    const Ties::Partings& partings_m = partings_of(ties);
    const double error_m = worst_error_m(problem, partings_m, longest_m);
    if (!has_older || to_m >= longest_m || error_m < kSmallRideM || allowance.is_spent() ||
        (error_m < to_m + kLeastGainM && error_m < worst_error_m(problem, partings_m, to_m) + kLeastGainM))
      return error_m;
  }
}

}  // namespace canopy::relative_nav
