// Takes the jitter out of the clock of a driver that dates samples by their arrival. A buffer may be delayed
// but is never early, so the earliest of the recent readings is nearest to the truth.
#pragma once

#include <deque>

#include "frontend/time_keeper.h"

namespace canopy::frontend {

class EarliestReading {
 public:
  // A reading that is later than another by more than `most_delay_ns` shows a loss, and counts at once.
  ClockReading take(const ClockReading& reading, std::int64_t monotonic_ns, std::int64_t most_delay_ns) {
    const auto later_ns = [&](const Taken& taken) {
      return reading.monotonic_ns - taken.reading.monotonic_ns_at(reading.local);
    };
    std::erase_if(taken_, [&](const Taken& taken) {
      return later_ns(taken) <= 0 || later_ns(taken) > most_delay_ns ||
             monotonic_ns - taken.at_ns > kMemoryNs;
    });
    taken_.push_back({monotonic_ns, reading});
    return {reading.monotonic_ns - later_ns(taken_.front()), reading.local, reading.rate_ppm};
  }

 private:
  // A smaller loss shows after this long. A device dates its evidence of the time 6 s back.
  static constexpr std::int64_t kMemoryNs = 5500 * kNsPerMs;

  struct Taken {
    std::int64_t at_ns;
    ClockReading reading;
  };
  std::deque<Taken> taken_;  // each is later than the one before
};

}  // namespace canopy::frontend
