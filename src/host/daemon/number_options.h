// One way to read every number on a command line.
#pragma once

#include <CLI/App.hpp>

namespace canopy::daemon {

// Left alone, CLI11 reads 010 as octal, wraps -1 round to a huge unsigned value, and takes "nan" for a
// number. Call this once every option and subcommand has been added.
void read_numbers_as_typed(CLI::App& app);

}  // namespace canopy::daemon
