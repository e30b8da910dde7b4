// How the peers that a device hears stand among all its neighbours. The census of integrity rests on it.
#pragma once

#include <vector>

#include "base/types.h"

namespace canopy::link {

struct Sample {
  // How many peers the link has room for.
  std::size_t places = 0;
  // The neighbours that come first on the ring, sorted by id. Their number follows from `places`, so nothing
  // that a neighbour does can change who is among them. Whether one of them is heard is not by lot.
  std::vector<DeviceId> drawn;
  // Of the neighbours that the link has no room for: how many have signal, judging by those that have
  // answered, and how many it has not asked lately.
  double unheard_with_signal = 0;
  double unasked = 0;
  // Several devices that are not in the list of neighbours have just been heard, here or by a peer. A crowd
  // of any size may be in reach.
  bool list_is_late = false;
  // One such device has been heard, as when a newcomer enters.
  bool has_stranger = false;
};

}  // namespace canopy::link
