// The lines of truth/<device>.jsonl.
#pragma once

#include "world/world.h"

namespace canopy::world {

struct TrueSatellite {
  gnss::SatelliteId id;
  double code_phase_chips = 0;
  double doppler_hz = 0;
  double cn0_dbhz = 0;  // minus infinity in a blocked sector
};

struct Truth {
  Epoch epoch = 0;
  std::string venue;
  double age_s = 0;  // at the start of the window
  bool running = false;
  bool covered = false;
  bool signal = false;
  gnss::Geodetic position;  // at the end of the window
  std::vector<TrueSatellite> satellites;
  std::int64_t link_bytes = 0;
  int cluster = 1;        // devices in link range, itself included
  double peer_power = 0;  // of the running devices that can reach it, over its own
};

// Whole seconds of true time, [first, end). Second s is epoch World::first_epoch() + s.
struct SecondSpan {
  std::int64_t first = 0;
  std::int64_t end = 0;
};

// The windows that the device spends wholly in the scenario: each has a truth line.
SecondSpan truth_seconds(const World& world, DeviceId id);

Truth truth_at(const World& world, DeviceId id, std::int64_t second, std::int64_t link_bytes);

}  // namespace canopy::world
