// A thread for a task that comes again and again, for which std::async would start a new one each time.
#pragma once

#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <thread>

namespace canopy::daemon {

// Declare it after all that its tasks use: its destructor waits until they are done.
class Worker {
 public:
  // Tasks run in order. The thread starts with the first.
  template <typename Task>
  auto run(Task task) {
    std::packaged_task<std::invoke_result_t<Task>()> packaged(std::move(task));
    auto result = packaged.get_future();
    add(std::packaged_task<void()>(std::move(packaged)));
    return result;
  }

 private:
  void add(std::packaged_task<void()> task);
  void work(const std::stop_token& stop);

  std::mutex mutex_;
  std::condition_variable_any wake_;
  std::deque<std::packaged_task<void()>> tasks_;
  std::jthread thread_;
};

}  // namespace canopy::daemon
