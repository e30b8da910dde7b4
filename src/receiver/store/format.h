// The bytes of a log, as docs/formats.md describes them.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "store/reader.h"

namespace canopy::store {

inline constexpr std::uint32_t kFormatVersion = 3;
// A segment has its frames, and while it is written the mirrors of mirror.h.
inline constexpr std::size_t kFramesBytes = 32768;
inline constexpr std::size_t kMirrors = 2;
inline constexpr std::size_t kSegmentBytes = kFramesBytes + kMirrors * kPageBytes;
inline constexpr std::size_t kMaxPayloadBytes = 1200;
inline constexpr std::size_t kFrameOverhead = 12;
inline constexpr std::size_t kHeaderBytes = kFrameOverhead + 8;
inline constexpr std::size_t kMaxBodyBytes = 1 << 20;

// A frame is a tag, a length, a body and a checksum.
enum class Tag : std::uint32_t {
  kHeader = 0x59504E43,
  kGpsGrid = 0x44495247,    // of format 1
  kWholeGrid = 0x32445247,  // of format 2, which has no sums
  kGrid = 0x33445247,
  kState = 0x54415453,
  kAlignment = 0x4E474C41,
  kAnswer = 0x52534E41
};

Bytes encode_frame(Tag tag, ByteView body);
// Of the frame that the bytes start with, or 0.
std::size_t intact_frame_bytes(ByteView bytes);
// Visits each intact frame, searching on past any damage. Returns the count of other bytes that are not zero.
std::size_t scan_frames(ByteView bytes, const std::function<void(Tag, ByteView body)>& visit);

Bytes encode_header(DeviceId device);
Bytes encode_record(const hal::GridRecord& record);
// Takes a segment or any piece of one. Throws InputError if its header is of a later format.
LogContent decode_segment(ByteView bytes);

std::string segment_name(std::uint64_t number);
// The numbers of the segments on the disk, oldest first.
std::vector<std::uint64_t> segment_numbers(const Disk& disk);

}  // namespace canopy::store
