// The bounds of one fix: the farthest that any hypothesis puts the truth, of those that the evidence has not
// excluded.
#pragma once

#include "integrity/own_doubt.h"
#include "integrity/peers.h"

namespace canopy::integrity {

// What comes on top of the ranges' errors, beside one count of wrong peers.
struct Margin {
  WrongPeers::Rung wrong{};
  Allowance allowance{};
  double ride_m = 0;           // how far a ride can have taken the device unseen
  double suspects_ride_m = 0;  // the same without the signals that may be a repeater's
  // Those two reaches on the level, by calm accelerometers. A gentle ride can attain them.
  double calm_ride_m = kUnbounded;
  double calm_suspects_ride_m = kUnbounded;
};

// The ranges of one sum of grids.
struct Source {
  std::vector<Pseudorange> ranges;
  std::vector<Margin> margins;  // one for each rung of the wrong peers; the own grid has one
  Earlier earlier{};
};

struct Evidence {
  Vec3 fix_m = Vec3::Zero();
  double time_limit_s = 0;
  int wrong_satellites = 1;
  std::optional<Source> own;   // the own grid alone, which needs no peer and no geometry
  std::optional<Source> pool;  // all grids
  Influence influence;         // on the pool
  OwnDoubt doubt;
  std::optional<Margin> sound_margin;  // of the pool, if the own signal is sound though it is in doubt
};

struct Bound {
  ProtectionLevels levels;
  // False if the pool's signal is there only while devices that could all be wrong are in it.
  bool is_supported = false;
  // Where peers alone put the device, if the own signal is in doubt, and how far from there it can be.
  Vec3 by_peers_m = Vec3::Zero();
  double by_peers_level_m = kUnbounded;
  double by_peers_vertical_m = kUnbounded;
  // The levels that it was made of, for the claims of an audit. A level that it does not rest on is
  // unbounded.
  struct Parts {
    ProtectionLevels own_grid;    // if the own signal is sound
    ProtectionLevels pool;        // likewise
    ProtectionLevels by_peers;    // if it is not
    ProtectionLevels remembered;  // likewise
    // The own grid's horizontal level beside the storm that its peers leave open: if all of them are sound,
    // and whichever are wrong.
    ProtectionLevel beside_all_peers{kUnbounded};
    ProtectionLevel beside_sound_peers{kUnbounded};
  } parts{};
  // The levels if the own signal and every pooled grid are sound.
  ProtectionLevels if_sound{};
};

Bound bound(const Evidence& evidence);

}  // namespace canopy::integrity
