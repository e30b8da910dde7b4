// A run in virtual time whose records go straight to the checker.
#pragma once

#include "check/checker.h"
#include "run/options.h"
#include "world/world.h"

namespace canopy::sweep {

// On the calling thread, with no files.
check::Summary simulate_and_check(const world::World& world, const run::Options& options,
                                  const check::SecondsObserver& observe = {}, const check::Span& span = {});

}  // namespace canopy::sweep
