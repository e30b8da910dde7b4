// A run in real time from its command line to its finished folder, on one machine or as one of many.
#pragma once

#include "run/manifest.h"
#include "run/progress.h"

namespace canopy::realtime {

struct Share {
  std::vector<std::string> hosts;  // empty on one machine
  int host_index = 0;
  std::optional<double> start_unix_s;  // required with hosts
};

// Throws InputError unless the hosts, the index and the start make sense together.
void validate(const Share& share);

// A folder that holds an unfinished share is carried on by the same command, and refused to any other. Any
// other run is replaced. Returns the number of daemons that ended by themselves, and leaves
// manifest.info.complete false if the user stopped it.
int run_share(const world::World& world, const run::Options& options, const Share& share, int threads,
              run::Manifest& manifest, run::Folder& folder, run::Progress& progress);

}  // namespace canopy::realtime
