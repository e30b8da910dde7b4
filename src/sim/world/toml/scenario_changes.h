// Changes to a scenario file from the command line, made before its keys are read.
#pragma once

#include <toml++/toml.h>

#include "world/scenario.h"

namespace canopy::world {

// Throws InputError if the key's path leads nowhere. The reader judges the key's last part and the value.
void apply_change(const Change& change, toml::table& root);

}  // namespace canopy::world
