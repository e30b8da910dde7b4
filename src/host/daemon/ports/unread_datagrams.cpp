#include "daemon/ports/unread_datagrams.h"

#include <algorithm>
#include <utility>

namespace canopy::daemon {

void UnreadDatagrams::look(const os::DatagramQueues& queues) {
  std::erase_if(queues_, [&](const auto& entry) { return !queues.contains(entry.first); });
  for (const auto& [reader, bytes] : queues) {
    Queue& queue = queues_[reader];
    const std::size_t fall = std::max(std::exchange(queue.bytes, bytes), bytes) - bytes;
    std::erase_if(queue.sent, [&](const Sent& sent) { return sent.unread_bytes <= fall; });
    for (Sent& sent : queue.sent) sent.unread_bytes -= fall;
  }
}

void UnreadDatagrams::note_sent(const os::DatagramQueues& queues, std::int64_t now_ns) {
  look(queues);
  for (auto& [reader, queue] : queues_) {
    if (queue.bytes > 0) queue.sent.push_back({now_ns, queue.bytes});
  }
}

std::optional<std::int64_t> UnreadDatagrams::oldest_ns() const {
  std::optional<std::int64_t> oldest;
  for (const auto& [reader, queue] : queues_) {
    if (queue.sent.empty()) continue;
    oldest = std::min(oldest.value_or(queue.sent.front().at_ns), queue.sent.front().at_ns);
  }
  return oldest;
}

}  // namespace canopy::daemon
