#include "daemon/ports/alarm.h"

#include <poll.h>
#include <sys/timerfd.h>

#include <array>
#include <chrono>
#include <cmath>

#include "base/types.h"
#include "os/scheduling.h"

namespace canopy::daemon {

Alarm::Alarm(std::function<void()> task)
    : timer_(::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)) {
  if (!timer_) os::fail("cannot create a timer");
  thread_ = std::jthread([this, task = std::move(task)] { run(task); });
}

Alarm::~Alarm() { stop_.ring(); }

double Alarm::now_s() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

void Alarm::set(double time_s) const {
  const std::int64_t ns = std::isinf(time_s) ? 0 : std::llround(time_s * kNsPerSecond) + 1;
  const itimerspec setting{{}, {ns / kNsPerSecond, ns % kNsPerSecond}};
  ::timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

void Alarm::run(const std::function<void()>& task) const {
  // Its task matters most when the cores are crowded.
  os::ask_for_slice(os::kPromptSlice);
  std::array<pollfd, 2> waits{{{timer_.get(), POLLIN, 0}, {stop_.fd(), POLLIN, 0}}};
  while (waits[1].revents == 0) {
    ::poll(waits.data(), waits.size(), -1);
    if (std::uint64_t count = 0; ::read(timer_.get(), &count, sizeof count) > 0) task();
  }
}

}  // namespace canopy::daemon
