// The log of a real device. A thread of its own waits for the disk, so that the device never does.
#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "store/log_writer.h"
#include "store/record_queue.h"

namespace canopy::store {

class ThreadedLog final : public hal::GridLog {
 public:
  // `on_settled` is called from the log's thread whenever tickets stop being pending. `disk` outlives the
  // log.
  ThreadedLog(Disk& disk, DeviceId device, std::function<void()> on_settled);
  // Waits for the sync of the latest state.
  ~ThreadedLog() override;

  Ticket append(const hal::GridRecord& record) override;
  hal::Durability durability(Ticket ticket) override;
  LocalNs idle_ns() override;
  bool held_at_open(Epoch epoch) const override { return writer_.held_at_open(epoch); }
  void keep_state(ByteView state) override;
  Bytes state_at_open() const override { return writer_.state_at_open(); }

  std::size_t damaged_bytes_at_open() const { return writer_.damaged_bytes_at_open(); }
  // Whether any ticket is pending.
  bool busy();
  // Whether the latest write or sync failed, or hangs.
  bool failing();

 private:
  void work();

  LogWriter writer_;
  std::function<void()> on_settled_;
  std::mutex mutex_;
  std::condition_variable wake_;
  RecordQueue queue_;
  std::chrono::steady_clock::time_point sync_began_;
  std::chrono::steady_clock::time_point sync_ended_;
  bool syncing_ = false;
  bool failing_ = false;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace canopy::store
