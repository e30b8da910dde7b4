// Threads that share out the items of one loop after another.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace canopy::simulation {

class Workers {
 public:
  // The caller of for_each counts as one of the `threads`.
  explicit Workers(int threads);

  // Returns when every item is done, and then throws what any of them threw.
  void for_each(std::size_t count, const std::function<void(std::size_t)>& work);

 private:
  void take_items(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::condition_variable_any finished_;
  const std::function<void(std::size_t)>* work_ = nullptr;
  std::size_t count_ = 0;
  std::size_t taken_ = 0;
  std::size_t done_ = 0;
  std::exception_ptr error_;
  std::vector<std::jthread> threads_;
};

}  // namespace canopy::simulation
