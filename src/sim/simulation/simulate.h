// A whole run in one process, on a simulated clock, network and disk. The same world gives the same outputs,
// whatever the number of threads.
#pragma once

#include "run/folder.h"
#include "run/options.h"
#include "run/progress.h"
#include "simulation/keeper.h"
#include "world/world.h"

namespace canopy::simulation {

// Writes all of the folder but run.json. False if the user stopped it.
bool simulate(const world::World& world, const run::Options& options, int threads, const run::Folder& folder,
              run::Progress& progress);

using KeeperFactory = std::function<std::unique_ptr<Keeper>(DeviceId)>;

// On the calling thread, with no files: all that is seen of a device goes to its keeper.
void simulate(const world::World& world, const run::Options& options, const KeeperFactory& make_keeper);

}  // namespace canopy::simulation
