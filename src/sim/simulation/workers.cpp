#include "simulation/workers.h"

#include <utility>

namespace canopy::simulation {

Workers::Workers(int threads) {
  for (int k = 1; k < threads; ++k) {
    threads_.emplace_back([this](const std::stop_token& stop) {
      std::unique_lock lock(mutex_);
      while (posted_.wait(lock, stop, [this] { return taken_ < count_; })) take_items(lock);
    });
  }
}

void Workers::for_each(std::size_t count, const std::function<void(std::size_t)>& work) {
  std::unique_lock lock(mutex_);
  work_ = &work;
  count_ = count;
  taken_ = done_ = 0;
  if (count > 1) posted_.notify_all();
  take_items(lock);
  finished_.wait(lock, [this] { return done_ == count_; });
  if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
}

void Workers::take_items(std::unique_lock<std::mutex>& lock) {
  while (taken_ < count_) {
    const std::size_t item = taken_++;
    std::exception_ptr error;
    lock.unlock();
    try {
      (*work_)(item);
    } catch (...) {
      error = std::current_exception();
    }
    lock.lock();
    if (error) error_ = error;
    if (++done_ == count_) finished_.notify_one();
  }
}

}  // namespace canopy::simulation
