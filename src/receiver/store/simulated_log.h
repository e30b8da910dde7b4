// The real log's code, with syncs that take simulated time. Destroying it is a SIGKILL.
#pragma once

#include <optional>

#include "store/log_writer.h"
#include "store/record_queue.h"

namespace canopy::store {

class SimulatedLog final : public hal::GridLog {
 public:
  // `disk` outlives the log.
  SimulatedLog(Disk& disk, DeviceId device);

  Ticket append(const hal::GridRecord& record) override;
  hal::Durability durability(Ticket ticket) override { return queue_.durability(ticket); }
  bool held_at_open(Epoch epoch) const override { return writer_.held_at_open(epoch); }
  void keep_state(ByteView state) override { queue_.push_state(state); }
  Bytes state_at_open() const override { return writer_.state_at_open(); }

  // How long syncs that start from now on take.
  void set_sync_ns(std::int64_t duration_ns) { sync_ns_ = duration_ns; }

  // Call before and after each step of the device, on any one clock. It finishes a sync that is due and
  // starts the next. Returns the records that became durable.
  std::vector<hal::GridRecord> advance(std::int64_t now_ns);
  // When advance() will next settle a ticket. The device should be stepped just after.
  std::optional<std::int64_t> next_event_ns() const { return done_at_ns_; }

 private:
  LogWriter writer_;
  RecordQueue queue_;
  RecordQueue::Batch batch_;
  bool written_ = false;
  std::optional<std::int64_t> done_at_ns_;
  std::int64_t sync_ns_ = 2 * kNsPerMs;
};

}  // namespace canopy::store
