// A TOML file whose keys are a program's long options.
#pragma once

#include <CLI/App.hpp>

namespace canopy::daemon {

// The type name of an option whose value, in the file, is relative to the file.
inline constexpr const char* kPathType = "PATH";
// The same for an option whose value is a path only if it names a Unix socket.
inline constexpr const char* kEndpointType = "ENDPOINT";
// The type name of an option whose list, in the file, may be empty.
inline constexpr const char* kListType = "LIST";

// Adds --config. The command line overrides the file. Parsing then throws InputError for a fault in the file.
void add_config_option(CLI::App& app);

}  // namespace canopy::daemon
