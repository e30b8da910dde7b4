// GPS, Galileo and BeiDou records from RINEX navigation files.
#pragma once

#include <cstddef>
#include <filesystem>
#include <string_view>

#include "gnss/navigation.h"

namespace canopy::gnss {

inline constexpr std::size_t kMaxRinexBytes = 256 << 20;  // after decompression
inline constexpr std::size_t kMaxRinexRecords = 100'000;  // of the three systems

// Reads RINEX 2, 3 or 4, gzipped or not. Several files may be joined in one. Records of other systems
// and signals are skipped, and the rest are not vetted. Throws InputError.
NavigationData read_navigation(const std::filesystem::path& path);

// `name` stands for the text in messages.
NavigationData parse_navigation(std::string_view text, std::string_view name);

// Whether four satellites of `systems` are valid at `time`.
bool covers(const NavigationData& data, GpsTime time, SystemSet systems);
// Throws InputError, naming `source` and the span that it covers, unless they are.
void require_coverage(const NavigationData& data, GpsTime time, const std::filesystem::path& source,
                      SystemSet systems = {System::kGps});

}  // namespace canopy::gnss
