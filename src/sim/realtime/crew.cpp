#include "realtime/crew.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

namespace canopy::realtime {
namespace {

constexpr int kUrgentNice = -15;

}  // namespace

void Crew::start(const char* name, Urgency urgency, std::function<bool()> turn) {
  threads_.emplace_back([this, name, urgency, turn = std::move(turn)] {
    pthread_setname_np(pthread_self(), name);
    if (urgency == Urgency::kUrgent) setpriority(PRIO_PROCESS, gettid(), kUrgentNice);
    try {
      while (!stopped_ && turn()) {
      }
    } catch (...) {
      const std::lock_guard lock(mutex_);
      if (!error_) error_ = std::current_exception();
      stopped_ = true;
    }
  });
}

void Crew::join() {
  stopped_ = true;
  for (std::thread& thread : threads_) thread.join();
  threads_.clear();
}

void Crew::finish() {
  join();
  if (error_) std::rethrow_exception(std::exchange(error_, nullptr));
}

}  // namespace canopy::realtime
