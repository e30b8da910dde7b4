// The network key as a file: 64 hexadecimal digits on one line.
#pragma once

#include <filesystem>

#include "link/message.h"

namespace canopy::daemon {

link::NetworkKey random_key();
// Readable by its owner alone. Never replaces a file. Both throw InputError.
void write_key_file(const std::filesystem::path& file, const link::NetworkKey& key);
link::NetworkKey read_key_file(const std::filesystem::path& file);

}  // namespace canopy::daemon
