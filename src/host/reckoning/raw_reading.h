// One reading of an inertial sensor or a compass, as Android and Linux's IIO give it.
#pragma once

#include <optional>
#include <utility>

#include "base/types.h"

namespace canopy::reckoning {

inline constexpr double kGravityMS2 = 9.807;

// With the screen up, x is to the right, y is towards the top edge, and z is out of the screen.
struct RawReading {
  enum class Sensor : std::uint8_t {
    kAccelerometer,  // m/s^2, with gravity: a device that lies still reads +9.8 on z
    kGyroscope,      // rad/s, anticlockwise about each axis
    kMagnetometer,   // microteslas, less the device's own field
  };

  LocalNs at = 0;
  Sensor sensor = Sensor::kAccelerometer;
  Vec3 value = Vec3::Zero();
  double declination_deg = 0;  // of a magnetometer: by how much magnetic north lies east of true north
};

// Tells the time between one sensor's readings.
class Pace {
 public:
  // Nothing for the first reading, and after a gap or a step back in time.
  std::optional<double> step_s(LocalNs at, LocalNs longest) {
    const std::optional<LocalNs> before = std::exchange(last_, at);
    if (!before || at < *before || at - *before > longest) return std::nullopt;
    return static_cast<double>(at - *before) * 1e-9;
  }
  bool is_within(LocalNs at, LocalNs longest) const { return last_ && std::abs(at - *last_) <= longest; }

 private:
  std::optional<LocalNs> last_;
};

// One step of a low-pass filter with this time constant.
template <typename T>
void smooth(T& mean, const T& value, double step_s, double constant_s) {
  mean += (value - mean) * (step_s / (step_s + constant_s));
}

}  // namespace canopy::reckoning
