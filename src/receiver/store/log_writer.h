// Appends records to a folder of segments, and removes old ones. Every call may wait for the disk.
#pragma once

#include <deque>
#include <optional>

#include "hal/grid_log.h"
#include "store/disk.h"

namespace canopy::store {

class LogWriter {
 public:
  // Counted in epochs written rather than by their numbers, so that a wrong clock erases nothing.
  static constexpr std::size_t kKeptEpochs = 1800;

  // Throws InputError if the folder is another device's, or a later release's.
  LogWriter(Disk& disk, DeviceId device);

  // Records and a state are durable only if write() and the sync() after it both succeed.
  bool write(std::span<const hal::GridRecord> records, const std::optional<Bytes>& state = {});
  bool sync();

  // These three are safe to call from any thread.
  bool held_at_open(Epoch epoch) const;
  const Bytes& state_at_open() const { return state_at_open_; }
  std::size_t damaged_bytes_at_open() const { return damaged_bytes_at_open_; }

 private:
  struct Segment {
    std::uint64_t number = 0;
    // Of which it holds any part. An epoch whose parts lie in two segments counts in both, because a segment
    // without an epoch is removed.
    std::size_t epochs = 0;
    std::optional<Epoch> latest = {};  // of its grids that have an id
  };

  void advance(ByteView written);
  bool create_segment();
  bool start_segment();
  bool give_up_segment();
  void remove_old_segments();

  Disk& disk_;
  DeviceId device_;
  std::vector<Epoch> held_at_open_;  // sorted
  Bytes state_at_open_;
  std::size_t damaged_bytes_at_open_ = 0;
  std::deque<Segment> segments_;
  std::uint64_t state_segment_ = 0;  // holds the latest durable state, and is kept even if it has no grid
  bool has_unsynced_state_ = false;
  std::uint64_t next_number_ = 1;
  bool writable_ = false;  // whether the last segment is this writer's and has never failed
  std::size_t offset_ = 0;
  Bytes last_page_;                 // up to the offset, as a mirror has it
  std::size_t mirror_ = 0;          // the one that no durable frame depends on
  bool is_mirror_written_ = false;  // since the last sync
  std::size_t unsynced_epochs_ = 0;
  std::optional<Epoch> last_epoch_;
};

}  // namespace canopy::store
