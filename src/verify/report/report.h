// A run as one HTML page that needs no other file and no network.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/types.h"

namespace canopy::report {

// `folders` are the machines of one run. The page opens on `device`, and has the most correlation images for
// it. By default that is the one with the worst wrong fix, or else the most fixes. Throws InputError.
std::string make_page(std::span<const std::filesystem::path> folders, std::optional<DeviceId> device);

}  // namespace canopy::report
