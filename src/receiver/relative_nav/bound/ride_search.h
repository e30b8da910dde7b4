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

// Adds the ranges since which a ride can have gone from `from_m` to `to_m`. Returns whether any are older.
bool add_ranges(const Problem& problem, Ties& ties, double from_m, double to_m);

// For rides of up to `longest_m`. The ties hold the ranges since which a ride can have gone `to_m`. Takes in
// ever older ones, until the error is small, the older ranges are too loose to lower it, or the allowance is
// spent. `partings_of` reads the partings from the ties.
template <typename PartingsOf>
double search_older_m(const Problem& problem, Ties& ties, double to_m, double longest_m,
                      const PartingsOf& partings_of, const Allowance& allowance, bool has_older = true) {
  constexpr double kGrowth = 1.4;
  // Older ranges that could lower the error by less than this are not worth their time.
  constexpr double kLeastGainM = 2;
  for (;; to_m *= kGrowth) {
    ties.follow(allowance);
    const Ties::Partings& partings_m = partings_of(ties);
    const double error_m = worst_error_m(problem, partings_m, longest_m);
    if (!has_older || to_m >= longest_m || error_m < kSmallRideM || allowance.is_spent() ||
        (error_m < to_m + kLeastGainM && error_m < worst_error_m(problem, partings_m, to_m) + kLeastGainM))
      return error_m;
    has_older = add_ranges(problem, ties, to_m, to_m * kGrowth);
  }
}

// The same from no range, beginning with those since which a ride can have gone `first_m`.
template <typename PartingsOf>
double search_m(const Problem& problem, Ties& ties, double first_m, double longest_m,
                const PartingsOf& partings_of, const Allowance& allowance) {
  const double to_m = std::min({kFirstSinceM, first_m, longest_m});
  const bool has_older = add_ranges(problem, ties, 0, to_m);
  return search_older_m(problem, ties, to_m, longest_m, partings_of, allowance, has_older);
}

}  // namespace canopy::relative_nav
