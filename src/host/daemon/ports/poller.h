// The one place where the device's thread sleeps.
#pragma once

#include <poll.h>

#include <functional>
#include <vector>

#include "os/descriptor.h"

namespace canopy::daemon {

class Poller {
 public:
  // `on_readable` runs inside wait_until(), and may watch and forget descriptors.
  void watch(int fd, std::function<void()> on_readable);
  void forget(int fd);
  // Returns at that time (os::monotonic_ns), or after serving what became readable before it.
  void wait_until(std::int64_t monotonic_ns);

 private:
  std::vector<pollfd> watched_;
  std::vector<std::function<void()>> handlers_;
};

// Readable after any of these signals, which then have no other effect. Make it before any thread starts.
class Signals {
 public:
  explicit Signals(std::initializer_list<int> numbers);
  int fd() const { return pending_.get(); }
  // The number of one that has come, or zero.
  int take() const;

 private:
  os::Descriptor pending_;
};

}  // namespace canopy::daemon
