// Records on their way to the disk, and what became of the recent ones.
#pragma once

#include <array>
#include <optional>

#include "hal/grid_log.h"

namespace canopy::store {

class RecordQueue {
 public:
  using Ticket = hal::GridLog::Ticket;
  static constexpr std::size_t kMaxWaiting = 8;

  // Records that one sync will cover.
  struct Batch {
    std::vector<Ticket> tickets;
    std::vector<hal::GridRecord> records;
    std::optional<Bytes> state;
  };

  // When the queue is full the oldest waiting record fails: the newest is the one still worth publishing.
  Ticket push(const hal::GridRecord& record);
  // The state waits for a record, whose sync it can share. It stops waiting when a newer one replaces it.
  void push_state(ByteView state);
  // Whether there is nothing to sync yet.
  bool empty() const { return waiting_.tickets.empty() && !is_state_overdue_; }
  Batch take();
  void settle(const Batch& batch, bool durable);
  hal::Durability durability(Ticket ticket) const;

 private:
  static constexpr std::size_t kRemembered = 64;
  bool remembers(Ticket ticket) const;
  void set(Ticket ticket, hal::Durability state);

  Batch waiting_;
  bool is_state_overdue_ = false;
  bool is_without_records_ =
      false;  // the last batch was a state alone, so the next state waits for no record
  std::array<hal::Durability, kRemembered> states_{};
  Ticket next_ = 1;
};

}  // namespace canopy::store
