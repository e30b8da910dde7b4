// A power cut may tear the whole page that is being written, with the durable frames in it. So each write
// also copies the last page of frames to one of two mirrors, in turn. The other mirror has all that was
// durable there.
#pragma once

#include "store/format.h"

namespace canopy::store {

constexpr std::size_t mirror_offset(std::size_t mirror) { return kFramesBytes + mirror * kPageBytes; }

// A byte at this offset as a mirror has it, or the reverse. Each page has its own mask, so a mirror's frames
// are found neither in the mirror nor in any other page.
constexpr std::uint8_t mirrored(std::uint8_t byte, std::size_t offset) {
  return byte ^ static_cast<std::uint8_t>(0x80 + offset / kPageBytes);
}

// The frames' part of a whole segment, with each frame put back that only a mirror still has.
Bytes mended_frames(ByteView segment);

}  // namespace canopy::store
