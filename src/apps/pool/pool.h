// Pools a trial's recordings offline, as fast as the cores allow. The outputs are the same whatever their
// number.
#pragma once

#include "pool/trial.h"
#include "run/folder.h"

namespace canopy::pool {

struct Options {
  bool solo = false;
  bool quiet = false;
  int threads = 1;
  std::string commit;  // of this build, for run.json
};

// Writes a run's folder. False if the user stopped it. Throws InputError.
bool pool_recordings(const Trial& trial, const Options& options, run::Folder& folder);

}  // namespace canopy::pool
