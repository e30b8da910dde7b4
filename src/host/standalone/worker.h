// A thread that can be stopped while it waits on a pipe, and whose failure reaches its owner.
#pragma once

#include <functional>
#include <future>
#include <thread>

namespace canopy::standalone {

class Worker {
 public:
  // Once a stop is requested, the blocking system calls of a body that `may_block` fail with EINTR. That
  // takes over the signal SIGURG. Any other body must watch its token.
  explicit Worker(std::function<void(const std::stop_token&)> body, bool may_block = false);
  ~Worker();

  // Whether the body has returned. Throws what it threw.
  bool finished() const;

 private:
  bool may_block_;
  std::shared_future<void> result_;
  std::jthread thread_;
};

// Returns early if the worker is stopped.
void nap(std::int64_t duration_ns, const std::stop_token& stop);

}  // namespace canopy::standalone
