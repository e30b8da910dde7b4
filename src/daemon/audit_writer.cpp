#include "daemon/audit_writer.h"

#include <utility>

#include "daemon/note.h"
#include "store/alignments.h"

namespace canopy::daemon {

AuditWriter::AuditWriter(std::filesystem::path file)
    : file_(std::move(file)), thread_([this](const std::stop_token& stop) { work(stop); }) {}

void AuditWriter::keep(Epoch epoch, ByteView alignment) {
  {
    const std::lock_guard lock(mutex_);
    if (waiting_.size() == kMaxWaiting) waiting_.pop_front();
    waiting_.emplace_back(epoch, Bytes(alignment.begin(), alignment.end()));
  }
  wake_.notify_one();
}

void AuditWriter::work(const std::stop_token& stop) {
  bool was_written = true;
  std::unique_lock lock(mutex_);
  while (wake_.wait(lock, stop, [&] { return !waiting_.empty(); })) {
    const auto [epoch, alignment] = std::move(waiting_.front());
    waiting_.pop_front();
    lock.unlock();
    const bool written = store::append_alignment(file_, epoch, alignment);
    if (std::exchange(was_written, written) && !written) {
      note("cannot write alignments to " + file_.string());
    }
    lock.lock();
  }
}

}  // namespace canopy::daemon
