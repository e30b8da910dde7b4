// A thread that can be stopped while it waits on a pipe, and whose failure reaches its owner.
#pragma once

#include <functional>
#include <future>
#include <thread>

namespace canopy::standalone {

class Worker {
 public:
  // Once a stop is requested, the body's blocking system calls fail with EINTR.
  explicit Worker(std::function<void(const std::stop_token&)> body);
  ~Worker();

  // Whether the body has returned. Throws what it threw.
  bool finished() const;

 private:
  std::shared_future<void> result_;
  std::jthread thread_;
};

// Returns early if the worker is stopped.
void nap(std::int64_t duration_ns);

}  // namespace canopy::standalone
