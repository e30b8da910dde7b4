#include "store/log_writer.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <system_error>
#include <utility>

#include "store/mirror.h"

namespace canopy::store {

LogWriter::LogWriter(Disk& disk, DeviceId device) : disk_(disk), device_(device) {
  for (const std::uint64_t number : segment_numbers(disk)) {
    const LogContent content = decode_segment(disk.read(segment_name(number)));
    if (content.device != 0 && content.device != device) {
      throw InputError(
          fmt::format("the data folder holds the log of device {}, not {}", content.device, device));
    }
    Segment segment{number, content.provisional.size()};
    for (std::optional<Epoch> last; const hal::GridRecord& grid : content.grids) {
      if (std::exchange(last, grid.epoch) == grid.epoch) continue;
      held_at_open_.push_back(grid.epoch);
      segment.latest = std::max(segment.latest, std::optional(grid.epoch));
      ++segment.epochs;
    }
    // What cannot be read now may be read later, so such a segment waits its turn to be removed.
    if (content.damaged_bytes > 0) segment.epochs = std::max<std::size_t>(segment.epochs, 1);
    damaged_bytes_at_open_ += content.damaged_bytes;
    if (content.state) {
      state_at_open_ = *content.state;
      state_segment_ = number;
    }
    segments_.push_back(segment);
    next_number_ = number + 1;
  }
  std::sort(held_at_open_.begin(), held_at_open_.end());
}

bool LogWriter::held_at_open(Epoch epoch) const {
  return std::binary_search(held_at_open_.begin(), held_at_open_.end(), epoch);
}

bool LogWriter::write(std::span<const hal::GridRecord> records, const std::optional<Bytes>& state) {
  std::vector<Bytes> frames;
  std::size_t size = 0;
  for (const hal::GridRecord& record : records) {
    if (record.payload.size() + record.sum.size() > kMaxPayloadBytes) return false;
    size += frames.emplace_back(encode_record(record)).size();
  }
  if (state) {
    if (state->size() > kMaxPayloadBytes) return false;
    size += frames.emplace_back(encode_frame(Tag::kState, *state)).size();
  }
  if ((!writable_ || offset_ + size > kFramesBytes - kHeaderBytes) && !start_segment()) return false;
  for (const Bytes& frame : frames) {
    if (!disk_.write(offset_, frame)) return give_up_segment();
    advance(frame);
  }
  if (!disk_.write(mirror_offset(mirror_), last_page_)) return give_up_segment();
  is_mirror_written_ = true;
  for (const hal::GridRecord& record : records) {
    if (record.part != hal::kProvisionalPart)
      segments_.back().latest = std::max(segments_.back().latest, std::optional(record.epoch));
    if (std::exchange(last_epoch_, record.epoch) != record.epoch) ++unsynced_epochs_;
  }
  has_unsynced_state_ = has_unsynced_state_ || state;
  return true;
}

void LogWriter::advance(ByteView written) {
  for (const std::uint8_t byte : written) {
    if (offset_ % kPageBytes == 0) last_page_.clear();
    last_page_.push_back(mirrored(byte, offset_++));
  }
}

bool LogWriter::sync() {
  if (!writable_) return false;
  if (!disk_.sync()) return give_up_segment();
  if (std::exchange(is_mirror_written_, false)) mirror_ = (mirror_ + 1) % kMirrors;
  segments_.back().epochs += std::exchange(unsynced_epochs_, 0);
  if (std::exchange(has_unsynced_state_, false)) state_segment_ = segments_.back().number;
  return true;
}

// Segments that someone has copied into the folder are passed over, and left alone until the next start.
bool LogWriter::create_segment() {
  if (disk_.create(segment_name(next_number_))) return true;
  try {
    const std::vector<std::uint64_t> numbers = segment_numbers(disk_);
    if (numbers.empty() || numbers.back() < next_number_) return false;
    next_number_ = numbers.back() + 1;
  } catch (const std::system_error&) {
    return false;
  }
  return disk_.create(segment_name(next_number_));
}

// A segment is filled with zeros first, so that later syncs change no file size and need no journal commit.
bool LogWriter::start_segment() {
  if (writable_ && !is_mirror_written_) disk_.shorten(kFramesBytes);
  remove_old_segments();
  writable_ = create_segment();
  if (!writable_) return false;
  Bytes content = encode_header(device_);
  offset_ = 0;
  advance(content);
  content.resize(kSegmentBytes);
  // Only the header names the device, so the frames' last page has a copy.
  std::copy_n(content.begin(), kHeaderBytes, content.begin() + kFramesBytes - kHeaderBytes);
  segments_.push_back({next_number_++, 0});
  last_epoch_.reset();
  // Linux caches one large write as one large page, all of which every later grid would make dirty.
  for (std::size_t at = 0; writable_ && at < kSegmentBytes; at += kPageBytes) {
    writable_ = disk_.write(at, std::span(content).subspan(at, kPageBytes));
  }
  return writable_ || give_up_segment();
}

// After a failure the kernel may have dropped dirty pages and will not say so again, so a later sync of the
// same file proves nothing.
bool LogWriter::give_up_segment() {
  writable_ = false;
  unsynced_epochs_ = 0;
  has_unsynced_state_ = false;
  if (segments_.back().epochs == 0 && segments_.back().number != state_segment_) {
    disk_.remove(segment_name(segments_.back().number));
    segments_.pop_back();
  }
  return false;
}

// Either order may mislead: a restored backup has high numbers, and a wrong clock gives late epochs. So a
// segment stays if it is recent by one of them.
void LogWriter::remove_old_segments() {
  std::set<std::uint64_t> kept{state_segment_};
  std::vector<Segment> newest_first(segments_.rbegin(), segments_.rend());
  const auto keep_recent = [&] {
    std::size_t epochs = 0;
    for (const Segment& segment : newest_first) {
      if (epochs < kKeptEpochs && segment.epochs > 0) kept.insert(segment.number);
      epochs += segment.epochs;
    }
  };
  keep_recent();
  std::erase_if(newest_first, [](const Segment& segment) { return !segment.latest; });
  std::ranges::stable_sort(newest_first, std::greater(), &Segment::latest);
  keep_recent();
  const auto is_old = [&](const Segment& segment) { return !kept.contains(segment.number); };
  for (const Segment& segment : segments_) {
    if (is_old(segment)) disk_.remove(segment_name(segment.number));
  }
  std::erase_if(segments_, is_old);
}

}  // namespace canopy::store
