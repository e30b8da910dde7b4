// The header of a WAV file of IQ samples, as SDR#, SDRuno and HDSDR write them.
#pragma once

#include "recording/description.h"

namespace canopy::recording {

// Enough of a file's start for any header.
inline constexpr std::size_t kMaxWavHeaderBytes = 1 << 16;

// `start` is the start of the file `path`. Two channels are I and Q, and one is real. Throws InputError.
Description parse_wav(ByteView start, std::uint64_t file_bytes, const std::filesystem::path& path);

}  // namespace canopy::recording
