#include "standalone/worker.h"

#include <csignal>

#include "base/types.h"

namespace canopy::standalone {
namespace {
// Ignored by default, so nobody relies on it.
constexpr int kInterrupt = SIGURG;
}  // namespace

Worker::Worker(std::function<void(const std::stop_token&)> body) {
  struct sigaction interrupt {};
  interrupt.sa_handler = [](int) {};
  ::sigaction(kInterrupt, &interrupt, nullptr);
  std::packaged_task<void(const std::stop_token&)> task(std::move(body));
  result_ = task.get_future();
  thread_ = std::jthread(std::move(task));
}

// The signal is repeated, since one may come just before the call that it was meant to interrupt.
Worker::~Worker() {
  thread_.request_stop();
  do {
    ::pthread_kill(thread_.native_handle(), kInterrupt);
  } while (result_.wait_for(std::chrono::milliseconds(5)) != std::future_status::ready);
}

bool Worker::finished() const {
  if (result_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
  result_.get();
  return true;
}

void nap(std::int64_t duration_ns) {
  const timespec duration{duration_ns / kNsPerSecond, duration_ns % kNsPerSecond};
  ::nanosleep(&duration, nullptr);
}

}  // namespace canopy::standalone
