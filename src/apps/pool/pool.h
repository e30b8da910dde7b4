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
  // Times the work of a live daemon's deep search. No deadline presses here, and at this a weak receiver
  // tries every frequency of a TCXO within a few seconds.
  unsigned search_effort = 3;
  std::string commit;  // of this build, for run.json
};

struct Outcome {
  bool complete = false;  // the user did not stop it
  // What the user must put right: slips in the survey, and why there was no fix at all.
  std::vector<std::string> faults;
  std::vector<DeviceId> unchecked;  // whose own signal was too weak to check their place, height or start
};

// Writes a run's folder, from a pass without the parts of the survey that the signal contradicts.
// Throws InputError.
Outcome pool_recordings(Trial trial, const Options& options, run::Folder& folder);

}  // namespace canopy::pool
