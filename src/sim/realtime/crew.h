// The threads of a run, and how they pass things to each other.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

namespace canopy::realtime {

class Crew {
 public:
  // An urgent thread gets ahead of the devices where the user may raise priorities.
  enum class Urgency { kNormal, kUrgent };

  ~Crew() { join(); }

  // Calls `turn` again and again on a new thread, until it returns false or the crew stops. A turn takes a
  // fraction of a second at most.
  void start(const char* name, Urgency urgency, std::function<bool()> turn);
  // A turn that throws stops the whole crew.
  bool stopped() const { return stopped_; }
  // Stops the threads, and throws what the first of them threw.
  void finish();

 private:
  void join();

  std::atomic<bool> stopped_ = false;
  std::mutex mutex_;
  std::exception_ptr error_;
  std::vector<std::thread> threads_;
};

// Items from any thread, for one that takes them all. Past the limit, more are dropped.
template <typename T>
class Mailbox {
 public:
  static constexpr std::size_t kLimit = 1 << 18;

  void post(T item) {
    const std::lock_guard lock(mutex_);
    if (items_.size() < kLimit) items_.push_back(std::move(item));
  }
  std::vector<T> take() {
    const std::lock_guard lock(mutex_);
    return std::exchange(items_, {});
  }

 private:
  std::mutex mutex_;
  std::vector<T> items_;
};

}  // namespace canopy::realtime
