// A whole run in one process, on a simulated clock, network and disk. The same world gives the same outputs,
// whatever the number of threads.
#pragma once

#include "check/checker.h"
#include "run/folder.h"
#include "run/options.h"
#include "run/progress.h"
#include "world/world.h"

namespace canopy::simulation {

// Writes all of the folder but run.json. False if the user stopped it.
bool simulate(const world::World& world, const run::Options& options, int threads, const run::Folder& folder,
              run::Progress& progress);

// On the calling thread, with no files.
check::Summary simulate_and_check(const world::World& world, const run::Options& options,
                                  const check::SecondsObserver& observe = {});

}  // namespace canopy::simulation
