// Follows the receiver's clock and place through a recording, by all GPS satellites at once. It is a Kalman
// filter with a backward pass, so that the first seconds are placed as well as the later ones.
#pragma once

#include "survey/meter.h"
#include "survey/search.h"

namespace canopy::survey {

struct Followed {
  Course course;
  // By second, all satellites together, where they were looked for.
  std::vector<Meter> seconds;
};

// Looks in each second where the earlier ones predict the signal. A second's power therefore owes nothing to
// its own noise, and those after the search test the find.
Followed follow(const Site& site, const Find& find, int seconds);

// Looks along an earlier course, which lies nearer to the peaks.
Followed follow_again(const Site& site, const Find& find, const Course& earlier);

}  // namespace canopy::survey
