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
  LocalNs idle_ns() override { return tells_idle_ && !done_at_ns_ && queue_.empty() ? idle_ns_ : 0; }
  bool held_at_open(Epoch epoch) const override { return writer_.held_at_open(epoch); }
  void keep_state(ByteView state) override { queue_.push_state(state); }
  Bytes state_at_open() const override { return writer_.state_at_open(); }

  // How long syncs that start from now on take.
  void set_sync_ns(std::int64_t duration_ns) { sync_ns_ = duration_ns; }

  // For a device that waits for a core, and so may see the end of a sync late.
  void tell_idle_time() { tells_idle_ = true; }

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
  std::int64_t ended_at_ns_ = 0;  // of the last sync
  std::int64_t idle_ns_ = 0;
  bool tells_idle_ = false;
};

}  // namespace canopy::store
