// One machine's share of a run in real time: a canopyd process for each device, and the world around them.
#pragma once

#include "realtime/clock.h"
#include "realtime/network/mesh.h"
#include "realtime/sources/signal_source.h"
#include "realtime/supervisor.h"

namespace canopy::realtime {

struct MachineSettings {
  std::vector<std::string> hosts;  // empty on one machine
  int host_index = 0;
  double start_unix_s = 0;
  double from_s = 0;      // later than 0 for a machine that comes late, or comes back
  std::uint64_t run = 0;  // a hash of all that the machines must agree on
  int threads = 1;
  Clock clock{start_unix_s};
};

struct Outcome {
  bool complete = false;  // false if the user stopped it
  DaemonUse daemons;
  double world_cpu_s = 0;
  SignalCounts signal;
  MeshCounts network;
};

// Is given all the silences and the number of crashes so far whenever they change, before the records of
// their time are written. One that has not ended lasts to the run's end.
using KeepSilences = std::function<void(const std::vector<records::Silence>&, int)>;

class Machine {
 public:
  // The time that a machine needs before it can serve.
  static constexpr double kLeadS = kPrepareS + 0.2;

  // Throws InputError if this machine cannot do a whole run alone.
  static void require_room_alone(const world::World& world, const run::Options& options);

  // Touches no file. Throws InputError if this machine cannot do its part.
  Machine(const world::World& world, const run::Options& options, const MachineSettings& settings,
          const run::Folder& folder, run::Progress& progress);
  ~Machine();

  // Writes all of the folder but run.json. No process is left when it returns or throws.
  Outcome run(const KeepSilences& keep_silences);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace canopy::realtime
