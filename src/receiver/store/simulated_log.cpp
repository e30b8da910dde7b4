#include "store/simulated_log.h"

namespace canopy::store {

SimulatedLog::SimulatedLog(Disk& disk, DeviceId device) : writer_(disk, device) {}

SimulatedLog::Ticket SimulatedLog::append(const hal::GridRecord& record) { return queue_.push(record); }

std::vector<hal::GridRecord> SimulatedLog::advance(std::int64_t now_ns) {
  std::vector<hal::GridRecord> durable;
  if (done_at_ns_ && now_ns >= *done_at_ns_) {
    const bool synced = written_ && writer_.sync();
    queue_.settle(batch_, synced);
    if (synced) durable = std::move(batch_.records);
    std::erase_if(durable, [](const hal::GridRecord& grid) { return grid.part == hal::kProvisionalPart; });
    ended_at_ns_ = *done_at_ns_;
    done_at_ns_.reset();
  }
  idle_ns_ = now_ns - ended_at_ns_;
  if (!done_at_ns_ && !queue_.empty()) {
    batch_ = queue_.take();
    written_ = writer_.write(batch_.records, batch_.state);
    done_at_ns_ = now_ns + (written_ ? sync_ns_ : 0);
  }
  return durable;
}

}  // namespace canopy::store
