// Decides how many of a full link's peers are chosen by distance, and how many at random.
//
// A random choice leaves a small group beside a crowd too few of its own members to place it, and any device
// too few ranging partners where ranging is short. But a neighbour can make itself seem near, so all of the
// wrong fifth may be among peers that were chosen by distance. The census need not know of the choice: it
// counts every peer that lies beyond the random draw as wrong.
#pragma once

#include "link/peer_link.h"
#include "link/roster.h"

namespace canopy::link {

class Nearness {
 public:
  // Once an epoch. The neighbours to put before the others, nearest first, or none to choose at random.
  std::vector<Contact*> choose(std::span<Contact* const> listed, std::size_t places,
                               const DistanceOf& distance_m, double ranging_reach_m);

 private:
  double reach_m_ = 0;        // of ranging
  int short_epochs_ = 0;      // in a row in which ranging has seemed short
  bool is_choosing_ = false;  // by distance, in the last epoch
};

}  // namespace canopy::link
