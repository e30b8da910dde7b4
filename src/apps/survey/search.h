// Finds the clock, the frequency and the place at which the GPS satellites together show the most power. No
// satellite need show a peak of its own.
#pragma once

#include "survey/course.h"

namespace canopy::survey {

struct Find {
  State state = State::Zero();   // in the first second
  State sigmas = State::Zero();  // of its errors, if it is the signal
  int whole_ms = 0;              // puts the bits' edges within 4 ms
  double power = 0;              // of a typical satellite in a block, over the noise
  bool is_sure = false;          // noise alone would not give as much in any cell
};

struct Finds {
  std::vector<Find> best_first;
  double least_power = 0;  // that such a search nearly always has among them
};

// Searches the recording's first `seconds`. The time is linear in that.
Finds search(const Site& site, int seconds);

}  // namespace canopy::survey
