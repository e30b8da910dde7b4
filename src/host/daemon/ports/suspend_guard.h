// Makes deadlines count a suspend of the machine. The device's clock stands still through one, so the device
// wakes in the epoch in which it fell asleep. It is pure: times are passed in, on os::monotonic_ns.
#pragma once

#include <optional>

#include "hal/output.h"

namespace canopy::daemon {

class SuspendGuard {
 public:
  struct Deadline {
    std::int64_t monotonic_ns = 0;
    std::int64_t boottime_ns = 0;
    bool slept_through = false;  // the machine was suspended after the window began
  };

  // `suspended_ns` is as os::suspended_ns gives it.
  explicit SuspendGuard(std::int64_t suspended_ns) : suspended_ns_(suspended_ns) {}

  // Call often, and before each deadline(). `now_ns` is read after `suspended_ns`.
  void follow(std::int64_t suspended_ns, std::int64_t now_ns);
  // `stated_ns` is the deadline by the device's clock.
  Deadline deadline(const hal::Output& output, std::int64_t stated_ns);

 private:
  struct Trusted {
    Epoch epoch;
    std::int64_t boottime_ns;
    LocalNs time_shown_at;
  };

  std::int64_t suspended_ns_;
  std::optional<std::int64_t> woke_ns_;  // until the signal has borne out the device's time again
  std::optional<Trusted> trusted_;       // the latest deadline that no suspend has put in doubt
};

}  // namespace canopy::daemon
