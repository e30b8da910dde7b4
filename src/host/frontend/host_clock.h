// Relates the device's oscillator to the host's clock, on which clients read deadlines. It is pure, so that
// the daemon and the simulation follow one rule.
#pragma once

#include <cmath>
#include <optional>
#include <vector>

#include "base/types.h"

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
  // The device has been given assistance, which was made when the clock stood so.
  void note_assistance(const ClockReading& clock, double time_limit_s);

  // The oscillator's reading. After a jump back it stands still until the oscillator has caught up.
  LocalNs local(std::int64_t host_ns);
  // The host's time when the oscillator reads `local`.
  std::int64_t host_time_ns(LocalNs local) const { return clock_.monotonic_ns_at(local); }
  // The same for the deadline of an epoch, less any jump back that the device may not know of.
  std::int64_t deadline_ns(Epoch epoch, LocalNs due, std::int64_t host_ns);

 private:
  struct Former {
    ClockReading clock;
    std::int64_t at_ns;  // when a newer reading replaced it
    bool early;          // the device was young
  };
  struct Deadline {
    Epoch epoch;
    std::int64_t host_ns;
  };

  std::int64_t jump_since_ns(const ClockReading& clock, LocalNs due) const;

  ClockReading clock_{};
  LocalNs latest_ = 0;
  std::optional<ClockReading> assisted_clock_;
  double time_limit_s_ = 0;
  std::optional<std::int64_t> born_ns_;  // when it first followed the clock with assistance
  std::vector<Former> formers_;
  std::optional<Deadline> undoubted_;  // the last that no jump had put in doubt
};

}  // namespace canopy::frontend
