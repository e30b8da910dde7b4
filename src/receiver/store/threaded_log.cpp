#include "store/threaded_log.h"

#include "os/scheduling.h"

namespace canopy::store {

ThreadedLog::ThreadedLog(Disk& disk, DeviceId device, std::function<void()> on_settled)
    : writer_(disk, device), on_settled_(std::move(on_settled)), thread_([this] { work(); }) {}

ThreadedLog::~ThreadedLog() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_one();
  thread_.join();
}

ThreadedLog::Ticket ThreadedLog::append(const hal::GridRecord& record) {
  std::unique_lock lock(mutex_);
  const Ticket ticket = queue_.push(record);
  lock.unlock();
  wake_.notify_one();
  return ticket;
}

void ThreadedLog::keep_state(ByteView state) {
  std::unique_lock lock(mutex_);
  queue_.push_state(state);
  const bool is_due = !queue_.empty();
  lock.unlock();
  if (is_due) wake_.notify_one();
}

hal::Durability ThreadedLog::durability(Ticket ticket) {
  const std::lock_guard lock(mutex_);
  return queue_.durability(ticket);
}

LocalNs ThreadedLog::idle_ns() {
  const std::lock_guard lock(mutex_);
  if (syncing_ || !queue_.empty()) return 0;
  return std::chrono::nanoseconds(std::chrono::steady_clock::now() - sync_ended_).count();
}

bool ThreadedLog::busy() {
  const std::lock_guard lock(mutex_);
  return syncing_ || !queue_.empty();
}

bool ThreadedLog::failing() {
  const std::lock_guard lock(mutex_);
  // No grid that waits for so long is of any use.
  constexpr std::chrono::seconds kLongestSync(2);
  return failing_ || (syncing_ && std::chrono::steady_clock::now() - sync_began_ > kLongestSync);
}

void ThreadedLog::work() {
  // A sync takes hardly any CPU, and a message waits for it.
  os::ask_for_slice(os::kPromptSlice);
  while (true) {
    std::unique_lock lock(mutex_);
    wake_.wait(lock, [&] { return stopping_ || !queue_.empty(); });
    const RecordQueue::Batch batch = queue_.take();
    if (stopping_) {
      // Nobody is left to publish a grid, but the next process needs the state.
      if (batch.state && writer_.write({}, batch.state)) writer_.sync();
      return;
    }
    syncing_ = true;
    sync_began_ = std::chrono::steady_clock::now();
    lock.unlock();

    const bool durable = writer_.write(batch.records, batch.state) && writer_.sync();

    lock.lock();
    queue_.settle(batch, durable);
    syncing_ = false;
    sync_ended_ = std::chrono::steady_clock::now();
    failing_ = !durable;
    lock.unlock();
    on_settled_();
  }
}

}  // namespace canopy::store
