// The header of a WAV file of IQ samples, as SDR#, SDRuno and HDSDR write them.
#pragma once

#include "recording/description.h"

namespace canopy::recording {

// Enough of a file's start for any header.
inline constexpr std::size_t kMaxWavHeaderBytes = 1 << 16;

// `start` is the start of the file `path`. Two channels are I and Q, and one is real. An `auxi` chunk
// gives the IF. Where the header's
// length and the file's disagree, the file's counts, with a warning. Throws InputError.
Description parse_wav(ByteView start, std::uint64_t file_bytes, const std::filesystem::path& path,
                      const Warn& warn);

}  // namespace canopy::recording
