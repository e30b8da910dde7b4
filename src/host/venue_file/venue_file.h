// The TOML file in which an operator describes its venues. docs/deployment.md has an example.
#pragma once

#include <filesystem>

#include "bulletin/venues.h"

namespace canopy::venue_file {

inline constexpr std::size_t kMaxBytes = 4 << 20;

// Throws InputError with the file, the line and the key. `file` names the text in errors.
bulletin::Venues parse(std::string_view text, const std::filesystem::path& file);

}  // namespace canopy::venue_file
