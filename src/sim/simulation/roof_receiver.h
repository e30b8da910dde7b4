// The surveyed receiver of a run, whether that is virtual or in real time.
#pragma once

#include "run/bulletins.h"

namespace canopy::simulation {

// A solo device in virtual time, on a thread of its own, whose fixes go to the code that signs canopyd's
// statements. It keeps a few seconds ahead of those that are asked for. Empty if the scenario has no
// all-clear.
run::Statements roof_statements(const world::World& world);

}  // namespace canopy::simulation
