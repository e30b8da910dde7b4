// For how long a device's accelerometer shows that no vehicle has started or stopped under it abruptly.
#pragma once

#include <deque>
#include <optional>

#include "hal/hardware.h"
#include "relative_nav/measurements/dead_reckoning.h"

namespace canopy::relative_nav {

// Take the velocity that the readings add up to, less the walking that the motion sensors notice. Between any
// two times of the span, it changes by at most kSlackMS, plus `felt_m_s2` for each second.
struct Calm {
  static constexpr double kSlackMS = 1.5;
  static constexpr double kMostFeltMS2 = 4;
  static constexpr LocalNs kLongestNs = 5700 * kNsPerMs;

  LocalNs from = 0;  // on the device's oscillator
  LocalNs until = 0;
  double felt_m_s2 = 0;
};

// The byte that goes with a report that is made `at`. It states no more than `calm` does. Nothing if the span
// is too short or too old to be of use.
std::optional<std::uint8_t> pack_calm(const Calm& calm, LocalNs at);
Calm unpack_calm(std::uint8_t code, LocalNs at);

class CalmWatch {
 public:
  void add(const hal::AccelerationSample& sample);
  // The longest span that ends with the newest reading. `track` is the device's own.
  std::optional<Calm> calm(const DeadReckoning& track) const;

 private:
  struct Step {
    LocalNs from;
    LocalNs until;
    Vec2 start_m_s;  // the integral of the readings
    Vec2 end_m_s;
  };

  std::deque<Step> steps_;  // of about a tenth of a second, with no gap between them
};

}  // namespace canopy::relative_nav
