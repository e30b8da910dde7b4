// The regions that one epoch's grids, and the places that the device remembers, give about a fix.
#pragma once

#include "integrity/own_doubt.h"
#include "integrity/peers.h"
#include "integrity/region_table.h"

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
  bool own_ends_early = false;         // the own grid lacks much of the window's end
};

struct Bound {
  RegionTable regions;
  // False if the pool's signal is there only while devices that could all be wrong are in it.
  bool is_supported = false;
  // Where peers alone put the device, if the own signal is in doubt, and how far from there it can be.
  Vec3 by_peers_m = Vec3::Zero();
  double by_peers_level_m = kUnbounded;
  double by_peers_vertical_m = kUnbounded;
};

Bound bound(const Evidence& evidence);

}  // namespace canopy::integrity
