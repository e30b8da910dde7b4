// Writes small files that must not fall behind, even on a full disk. Only their owner may read them.
#pragma once

#include <filesystem>
#include <string_view>

#include "base/types.h"

namespace canopy::daemon {

// Several devices may write one file at once. Throws InputError.
void replace_private_file(const std::filesystem::path& file, std::string_view content, DeviceId writer);
// As far as it can, for a file that may grow somewhat past `bytes`.
void set_room_aside(const std::filesystem::path& file, std::size_t bytes);
// The same as replace_private_file(), but it falls back on that room.
void write_despite_full_disk(const std::filesystem::path& file, std::string_view text, DeviceId writer);

}  // namespace canopy::daemon
