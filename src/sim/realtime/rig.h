// All that stands around one canopyd, across its restarts.
#pragma once

#include <atomic>
#include <memory>

#include "diskshim/monitor.h"
#include "frontend/feeder.h"
#include "frontend/remote_correlator.h"
#include "realtime/clock.h"
#include "run/file_records.h"

namespace canopy::realtime {

// What every part of a real-time run works from.
struct Stage {
  const world::World& world;
  const run::Options& options;
  const run::Folder& folder;
  const Clock& clock;
  run::Progress& progress;
  double from_s = 0;            // this machine serves its devices from then on
  bool may_lose_power = false;  // and come back into the run
};

// Shared by the supervisor, the relay, the recorder and the signal's threads. Each lets go of it when the
// device has left.
struct Rig {
  Rig(const Stage& stage, DeviceId device);

  // Tells the daemon what its oscillator reads. For one thread at a time.
  void set_clock(const Stage& stage, double time_s);

  const DeviceId id;
  const world::Device& truth;
  const double enter_s;
  const double leave_s;
  const std::string endpoint;  // where the daemon serves its clients
  const std::shared_ptr<run::FileRecords> records;
  frontend::Feeder feeder;
  diskshim::Monitor disk;
  std::unique_ptr<frontend::CorrelatorServer> correlator;  // null on samples
  // Each start of the daemon has its own loopback address, so that nothing goes to a dead daemon's port.
  // Zero while none runs.
  std::atomic<std::uint32_t> daemon_ip = 0;
};

}  // namespace canopy::realtime
