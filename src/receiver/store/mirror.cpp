#include "store/mirror.h"

#include <algorithm>

namespace canopy::store {
namespace {

// A frame is shorter than a page, so it lies in two at most.
std::size_t restore_frame(Bytes& frames, std::size_t at, ByteView segment) {
  const std::size_t end = std::min(at + kPageBytes, frames.size());
  for (std::size_t mirror = 0; mirror < kMirrors; ++mirror) {
    for (const std::size_t page : {at / kPageBytes, at / kPageBytes + 1}) {
      Bytes trial(frames.data() + at, frames.data() + end);
      for (std::size_t k = std::max(at, page * kPageBytes); k < std::min(end, (page + 1) * kPageBytes); ++k)
        trial[k - at] = mirrored(segment[mirror_offset(mirror) + k % kPageBytes], k);
      if (const std::size_t size = intact_frame_bytes(trial)) {
        std::copy_n(trial.data(), size, frames.data() + at);
        return size;
      }
    }
  }
  return 0;
}

}  // namespace

Bytes mended_frames(ByteView segment) {
  Bytes frames(segment.data(), segment.data() + kFramesBytes);
  bool follows_frame = true;
  for (std::size_t at = 0; at < frames.size();) {
    std::size_t size = frames[at] == 0 ? 0 : intact_frame_bytes(ByteView(frames).subspan(at));
    if (size == 0 && follows_frame) size = restore_frame(frames, at, segment);
    follows_frame = size > 0;
    at += std::max<std::size_t>(size, 1);
  }
  return frames;
}

}  // namespace canopy::store
