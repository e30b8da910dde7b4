// The metadata of a SigMF recording.
#pragma once

#include "recording/description.h"

namespace canopy::recording {

inline constexpr std::size_t kMaxSigmfBytes = 16 << 20;

// The other file of a pair, whose `kind` is "meta" or "data". Its extension is in the case of this one's.
std::filesystem::path sigmf_sibling(const std::filesystem::path& path, std::string_view kind);

// `text` is the content of the file `path`. The type and the rate of `options` replace the file's, and the
// rate is zero if neither gives one. An impossible time or place counts as absent, with a warning. Throws
// InputError.
Description parse_sigmf(std::string_view text, const std::filesystem::path& path,
                        const FormatOptions& options, const Warn& warn);

}  // namespace canopy::recording
