// A run in virtual time holds all its devices in one process.
#pragma once

#include "run/options.h"
#include "world/world.h"

namespace canopy::simulation {

// The least of the machine's memory, this process's limit and its control group's.
double usable_memory_bytes();

// Throws InputError, with what to do instead, if the devices that are there at once cannot fit.
void require_memory(const world::World& world, const run::Options& options,
                    double usable_bytes = usable_memory_bytes());

// For a run that passed that test and ran out all the same.
[[noreturn]] void refuse_for_memory(const world::World& world);

}  // namespace canopy::simulation
