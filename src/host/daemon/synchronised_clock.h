// The wall clock, while the kernel says that a time service keeps it right.
#pragma once

#include <sys/timex.h>

#include "frontend/time_keeper.h"
#include "gnss/navigation.h"

namespace canopy::daemon {

class SynchronisedClock {
 public:
  using Interval = frontend::TimeKeeper::Interval;

  // When GPS time was zero on CLOCK_BOOTTIME. `navigation` may know of a new leap second.
  std::optional<Interval> gps_zero_ns(const gnss::NavigationData& navigation);
  // The same, from the kernel's answer at some time within `boottime_ns`.
  std::optional<Interval> gps_zero_ns(const gnss::NavigationData& navigation, const timex& clock,
                                      Interval boottime_ns, std::int64_t suspended_ns);
  // Of the last answer. A new process cannot tell whether the machine has slept since the last correction.
  bool is_sure() const { return is_sure_; }

 private:
  std::int64_t most_error_us_ = 0;
  // At the first reading, and then at each correction. The kernel's error leaves out that of a suspend.
  std::optional<std::int64_t> suspended_ns_;
  bool is_sure_ = false;
};

}  // namespace canopy::daemon
