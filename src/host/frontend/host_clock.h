// Relates the device's oscillator to the host's clock, on which clients read deadlines. It is pure, so that
// the daemon and the simulation follow one rule.
#pragma once

#include <cmath>
#include <deque>
#include <optional>

#include "hal/output.h"

namespace canopy::frontend {

struct ClockReading {
  std::int64_t monotonic_ns;
  LocalNs local;
  double rate_ppm;

  std::int64_t monotonic_ns_at(LocalNs time) const {
    return monotonic_ns + std::llround(static_cast<double>(time - local) / (1 + rate_ppm * 1e-6));
  }
};

class HostClock {
 public:
  void follow(const ClockReading& clock, std::int64_t host_ns);

  // The oscillator's reading. After a jump back it stands still until the oscillator has caught up.
  LocalNs local(std::int64_t host_ns);
  // The host's time when the oscillator reads `local`.
  std::int64_t host_time_ns(LocalNs local) const {
    return clock_.value_or(ClockReading{}).monotonic_ns_at(local);
  }
  // The same for the deadline of an output. If the oscillator has jumped back since the signal last showed
  // the time, the device may not know of the jump, so the deadline is brought forward by as much.
  std::int64_t deadline_ns(const hal::Output& output, LocalNs due);

 private:
  // Until the oscillator read `until`, it had fallen `behind_ns` behind the host's clock.
  struct Former {
    LocalNs until;
    std::int64_t behind_ns;
  };
  struct Deadline {
    Epoch epoch;
    std::int64_t host_ns;
  };

  LocalNs extrapolated(std::int64_t host_ns) const;
  void remember(LocalNs until);

  std::optional<ClockReading> clock_;
  LocalNs latest_ = 0;
  std::int64_t behind_ns_ = 0;  // since the first reading
  std::deque<Former> formers_;  // `behind_ns` increases along it
  std::optional<Deadline> last_;
};

}  // namespace canopy::frontend
