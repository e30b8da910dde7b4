#include "daemon/synchronised_clock.h"

#include <utility>

#include "gnss/time.h"
#include "os/descriptor.h"

namespace canopy::daemon {

std::optional<SynchronisedClock::Interval> SynchronisedClock::gps_zero_ns(
    const gnss::NavigationData& navigation) {
  timex clock{};
  const std::int64_t before_ns = os::boottime_ns();
  if (::adjtimex(&clock) < 0) return std::nullopt;
  return gps_zero_ns(navigation, clock, {before_ns, os::boottime_ns()}, os::suspended_ns());
}

std::optional<SynchronisedClock::Interval> SynchronisedClock::gps_zero_ns(
    const gnss::NavigationData& navigation, const timex& clock, Interval boottime_ns,
    std::int64_t suspended_ns) {
  const bool is_corrected = clock.maxerror < std::exchange(most_error_us_, clock.maxerror);
  if (is_corrected || !suspended_ns_) {
    suspended_ns_ = suspended_ns;
    is_sure_ = is_corrected || suspended_ns <= os::kSuspendedSlackNs;
  }
  if ((clock.status & (STA_UNSYNC | STA_INS | STA_DEL)) != 0 ||
      suspended_ns > *suspended_ns_ + os::kSuspendedSlackNs)
    return std::nullopt;
  const std::int64_t unit_ns = (clock.status & STA_NANO) != 0 ? 1 : 1000;
  const gnss::GpsTime second = gnss::gps_from_unix(static_cast<double>(clock.time.tv_sec));
  const std::int64_t gps_ns =
      (second.seconds + gnss::unlisted_leap_seconds(navigation, second)) * kNsPerSecond +
      clock.time.tv_usec * unit_ns;
  // The offset is what the kernel has yet to slew.
  const std::int64_t error_ns = clock.maxerror * 1000 + std::abs(clock.offset) * unit_ns;
  return Interval{boottime_ns.least_ns - gps_ns - error_ns, boottime_ns.most_ns - gps_ns + error_ns};
}

}  // namespace canopy::daemon
