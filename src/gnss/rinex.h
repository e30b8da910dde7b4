// GPS records from RINEX navigation files.
#pragma once

#include <cstddef>
#include <filesystem>
#include <string_view>

#include "gnss/navigation.h"

namespace canopy::gnss {

inline constexpr std::size_t kMaxRinexBytes = 256 << 20;  // after decompression
inline constexpr std::size_t kMaxRinexRecords = 20'000;   // of GPS

// Reads RINEX 2, 3 or 4, gzipped or not. Other systems' records are skipped. The records are not vetted.
// Throws InputError.
NavigationData read_navigation(const std::filesystem::path& path);

// `name` stands for the text in messages.
NavigationData parse_navigation(std::string_view text, std::string_view name);

// Throws InputError, naming `source` and the span that it covers, unless four satellites are valid at `time`.
void require_coverage(const NavigationData& data, GpsTime time, const std::filesystem::path& source);

}  // namespace canopy::gnss
