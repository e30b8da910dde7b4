#include "standalone/worker.h"

#include <condition_variable>
#include <csignal>

namespace canopy::standalone {
namespace {
// Ignored by default, so nobody relies on it.
constexpr int kInterrupt = SIGURG;
}  // namespace

Worker::Worker(std::function<void(const std::stop_token&)> body, bool may_block) : may_block_(may_block) {
  if (may_block) {
    struct sigaction interrupt {};
    interrupt.sa_handler = [](int) {};
    ::sigaction(kInterrupt, &interrupt, nullptr);
  }
  std::packaged_task<void(const std::stop_token&)> task(std::move(body));
  result_ = task.get_future();
  thread_ = std::jthread(std::move(task));
}

// The signal is repeated, since one may come just before the call that it was meant to interrupt.
Worker::~Worker() {
  thread_.request_stop();
  if (!may_block_) return;
  do {
    ::pthread_kill(thread_.native_handle(), kInterrupt);
  } while (result_.wait_for(std::chrono::milliseconds(5)) != std::future_status::ready);
}

bool Worker::finished() const {
  if (result_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
  result_.get();
  return true;
}

void nap(std::int64_t duration_ns, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, std::chrono::nanoseconds(duration_ns),
                                         [] { return false; });
}

}  // namespace canopy::standalone
