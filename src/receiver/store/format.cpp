#include "store/format.h"

#include <fmt/core.h>
#include <zlib.h>

#include <array>
#include <charconv>
#include <cstring>

#include "base/bytes.h"
#include "store/mirror.h"

namespace canopy::store {
namespace {

constexpr std::array<std::uint8_t, 1024> kZeros{};
constexpr std::string_view kPrefix = "grids-";

std::uint32_t checksum(ByteView bytes) { return ::crc32_z(0, bytes.data(), bytes.size()); }

struct Frame {
  Tag tag;
  ByteView body;
};

bool is_grid(Tag tag) { return tag == Tag::kGpsGrid || tag == Tag::kWholeGrid || tag == Tag::kGrid; }

std::optional<Frame> frame_at(ByteView bytes) {
  ByteReader in(bytes);
  const auto tag = static_cast<Tag>(in.get<std::uint32_t>());
  if (tag != Tag::kHeader && !is_grid(tag) && tag != Tag::kState && tag != Tag::kAlignment &&
      tag != Tag::kAnswer)
    return {};
  const ByteView body = in.get_bytes(in.get<std::uint32_t>());
  const std::size_t covered = bytes.size() - in.remaining();
  const auto stored = in.get<std::uint32_t>();
  if (!in.ok() || body.size() > kMaxBodyBytes || stored != checksum(bytes.first(covered))) return {};
  return Frame{tag, body};
}

DeviceId decode_header(ByteView body) {
  ByteReader in(body);
  const auto version = in.get<std::uint32_t>();
  if (version > kFormatVersion) {
    throw InputError(fmt::format("the log has format {}, and this release reads up to format {}", version,
                                 kFormatVersion));
  }
  return in.get<DeviceId>();
}

std::optional<hal::GridRecord> decode_record(Tag tag, ByteView body) {
  ByteReader in(body);
  hal::GridRecord record;
  record.epoch = in.get<Epoch>();
  record.part = in.get<char>();
  if (tag == Tag::kGpsGrid) {
    record.satellites.insert_mask(gnss::System::kGps, in.get<std::uint32_t>());
  } else {
    for (const gnss::System system : gnss::kSystems)
      record.satellites.insert_mask(system, in.get<std::uint64_t>());
  }
  record.from_ms = in.get<std::uint16_t>();
  record.to_ms = in.get<std::uint16_t>();
  const ByteView payload = in.get_bytes(tag == Tag::kGrid ? in.get<std::uint16_t>() : in.remaining());
  record.payload.assign(payload.begin(), payload.end());
  const ByteView sum = in.get_bytes(in.remaining());
  record.sum.assign(sum.begin(), sum.end());
  if (!in.ok()) return {};
  return record;
}

}  // namespace

Bytes encode_frame(Tag tag, ByteView body) {
  Bytes frame;
  frame.reserve(body.size() + kFrameOverhead);
  ByteWriter out(frame);
  out.put(static_cast<std::uint32_t>(tag));
  out.put(static_cast<std::uint32_t>(body.size()));
  out.put_bytes(body);
  out.put(checksum(frame));
  return frame;
}

std::size_t intact_frame_bytes(ByteView bytes) {
  const std::optional<Frame> frame = frame_at(bytes);
  return frame ? frame->body.size() + kFrameOverhead : 0;
}

std::size_t scan_frames(ByteView bytes, const std::function<void(Tag, ByteView)>& visit) {
  std::size_t damaged = 0;
  while (!bytes.empty()) {
    std::size_t step = 1;
    if (bytes.front() == 0) {
      if (bytes.size() >= kZeros.size() && std::memcmp(bytes.data(), kZeros.data(), kZeros.size()) == 0)
        step = kZeros.size();
    } else if (const std::optional<Frame> frame = frame_at(bytes)) {
      visit(frame->tag, frame->body);
      step = frame->body.size() + kFrameOverhead;
    } else {
      ++damaged;
    }
    bytes = bytes.subspan(step);
  }
  return damaged;
}

Bytes encode_header(DeviceId device) {
  Bytes body;
  ByteWriter out(body);
  out.put(kFormatVersion);
  out.put(device);
  return encode_frame(Tag::kHeader, body);
}

Bytes encode_record(const hal::GridRecord& record) {
  Bytes body;
  ByteWriter out(body);
  out.put(record.epoch);
  out.put(record.part);
  for (const gnss::System system : gnss::kSystems) out.put(record.satellites.mask(system));
  out.put(record.from_ms);
  out.put(record.to_ms);
  out.put(static_cast<std::uint16_t>(record.payload.size()));
  out.put_bytes(record.payload);
  out.put_bytes(record.sum);
  return encode_frame(Tag::kGrid, body);
}

LogContent decode_segment(ByteView bytes) {
  const bool has_mirrors = bytes.size() == kSegmentBytes;
  const Bytes mended = has_mirrors ? mended_frames(bytes) : Bytes();
  LogContent content;
  content.damaged_bytes = scan_frames(has_mirrors ? ByteView(mended) : bytes, [&](Tag tag, ByteView body) {
    if (tag == Tag::kHeader) content.device = decode_header(body);
    if (tag == Tag::kState) content.state = Bytes(body.begin(), body.end());
    if (!is_grid(tag)) return;
    if (std::optional<hal::GridRecord> record = decode_record(tag, body))
      (record->part == hal::kProvisionalPart ? content.provisional : content.grids)
          .push_back(std::move(*record));
  });
  // Damage that cost nothing still tells of a failing disk.
  if (const ByteView stored = bytes.first(mended.size()); !std::ranges::equal(stored, mended))
    content.damaged_bytes = scan_frames(stored, [](Tag, ByteView) {});
  return content;
}

std::string segment_name(std::uint64_t number) { return fmt::format("{}{:010}.log", kPrefix, number); }

std::vector<std::uint64_t> segment_numbers(const Disk& disk) {
  std::vector<std::uint64_t> numbers;
  for (const std::string& name : disk.list()) {
    if (!name.starts_with(kPrefix)) continue;
    std::uint64_t number = 0;
    std::from_chars(name.data() + kPrefix.size(), name.data() + name.size(), number);
    if (name == segment_name(number)) numbers.push_back(number);
  }
  std::sort(numbers.begin(), numbers.end());
  return numbers;
}

}  // namespace canopy::store
