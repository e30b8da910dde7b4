// Runs a task on a thread of its own at a time that can be put off. The thread sleeps until then, so an alarm
// that is always put off costs no wake-up.
#pragma once

#include <functional>
#include <thread>

#include "os/bell.h"

namespace canopy::daemon {

class Alarm {
 public:
  explicit Alarm(std::function<void()> task);
  ~Alarm();
  Alarm(const Alarm&) = delete;
  Alarm& operator=(const Alarm&) = delete;

  static double now_s();
  // Replaces the last time. An infinite one never comes.
  void set(double time_s) const;

 private:
  void run(const std::function<void()>& task) const;

  os::Descriptor timer_;
  os::Bell stop_;
  std::jthread thread_;
};

}  // namespace canopy::daemon
