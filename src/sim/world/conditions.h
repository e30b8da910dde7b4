// What the events that drew a device do to it at one instant.
#pragma once

#include <array>

#include "gnss/signal.h"
#include "world/scenario.h"

namespace canopy::world {

struct Jammer {
  int event = 0;  // in Scenario::events
  double jn_db = 0;
  double offset_hz = 0;  // from L1, in true frequency
};

struct SignalConditions {
  // By SatelliteId::index(), for those in the sky: the mean total power, after strong_satellite, fade, liar
  // and repeater, before shadowing and dropouts.
  std::array<double, gnss::kSatelliteIndices> cn0_dbhz{};
  // Likewise: every path of the satellite is this much longer.
  std::array<double, gnss::kSatelliteIndices> reflection_m{};
  gnss::SatelliteSet strong;  // these come through a window
  gnss::SatelliteSet reflected;
  double fade_db = 0;
  double gain_db = 0;        // of a liar or repeater
  bool sample_gaps = false;  // if so, ask Device::sample_dropped
  std::vector<Jammer> jammers;
  // All of this holds in [from_s, until_s).
  double from_s = 0;
  double until_s = 0;

  bool is_tunnel() const { return fade_db >= 60; }
};

struct ProcessConditions {
  bool dead = false;
  bool paused = false;
  double sync_ms = 0;  // 0 unless an event slows the disk
  bool disk_full = false;
  std::optional<double> cpu_factor{};  // by which events slow its computing
};

}  // namespace canopy::world
