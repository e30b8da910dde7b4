// Decides whether a full link chooses its peers by distance or by lot.
//
// Where ranging reaches only some of the neighbours, a lot leaves a device too few ranging partners to be
// placed. But a neighbour can make itself seem near, so all of the wrong fifth may be among peers that were
// chosen by distance. The census needs no notice of the choice: it counts every peer that lies beyond the
// draw as wrong.
#pragma once

#include "link/peer_link.h"
#include "link/roster.h"

namespace canopy::link {

class Nearness {
 public:
  // Once an epoch. The neighbours to put before the others, nearest first, or none to choose by lot.
  std::vector<Contact*> choose(std::span<Contact* const> listed, std::size_t places,
                               const DistanceOf& distance_m, double ranging_reach_m);

 private:
  double reach_m_ = 0;    // of ranging
  int short_epochs_ = 0;  // in a row in which ranging has seemed short
};

}  // namespace canopy::link
