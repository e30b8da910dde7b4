// The recordings that `canopyd --record` makes, each of which has a config file.
#pragma once

#include <toml++/toml.h>

#include <filesystem>

#include "recording/description.h"

namespace canopy::pool {

// A trial's table, with the longest recording of each receiver in the folder or below it. Throws InputError.
toml::table trial_of_takes(const std::filesystem::path& folder, const recording::Warn& warn);

// Gives each receiver that names a `recording` the keys of that config file, unless it has them itself. Those
// that belong at the top of the trial go there. Paths count from `folder`. Throws InputError.
void fill_from_takes(toml::table& trial, const std::filesystem::path& folder);

}  // namespace canopy::pool
