// Keeps alignments for `canopy replay`, on a thread of its own so that the device never waits for the disk.
#pragma once

#include <condition_variable>
#include <deque>
#include <filesystem>
#include <mutex>
#include <thread>

#include "base/types.h"

namespace canopy::daemon {

class AuditWriter {
 public:
  explicit AuditWriter(std::filesystem::path file);

  void keep(Epoch epoch, ByteView alignment);

 private:
  static constexpr std::size_t kMaxWaiting = 64;
  void work(const std::stop_token& stop);

  std::filesystem::path file_;
  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::deque<std::pair<Epoch, Bytes>> waiting_;
  std::jthread thread_;
};

}  // namespace canopy::daemon
