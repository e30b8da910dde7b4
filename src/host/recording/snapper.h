// The JSON files of the SnapperGPS receiver: a list of short snapshots, each with its time.
#pragma once

#include "recording/description.h"

namespace canopy::recording {

inline constexpr std::size_t kMaxSnapperBytes = 256 << 20;

struct SnapperSnapshot {
  gnss::GpsTime time;
  Bytes bytes;
};

Format snapper_format();

// At least one snapshot. `text` is the content of the file `path`. Throws InputError.
std::vector<SnapperSnapshot> parse_snapper(std::string_view text, const std::filesystem::path& path);

}  // namespace canopy::recording
