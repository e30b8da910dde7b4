// One device's oscillator: the map between true time and its local time.
#pragma once

#include "world/scenario.h"

namespace canopy::world {

inline constexpr double kAllanDeviation = 5e-10;

struct ClockJump {
  double at_s = 0;
  double phase_s = 0;
  double frequency = 0;  // a ratio: 1e-6 is 1 ppm
};

// At true time t it reads origin_ns() + 1e9 * (t + bias_s(t)). Each call takes about 100 ns.
class Oscillator {
 public:
  // The ramp is redrawn between `from_s` and `to_s`; the oscillator also runs outside them. With `other_day`
  // it is the same crystal and tuner at another temperature, with other ramps, and counting from another
  // start.
  Oscillator(Key key, const ClockSettings& settings, double from_s, double to_s,
             std::vector<ClockJump> jumps = {}, std::optional<Key> other_day = {});

  // A whole number of milliseconds. The arbitrary rest of the origin is in bias_s.
  LocalNs origin_ns() const { return origin_ns_; }
  double bias_s(double time_s) const;
  // The derivative of bias_s: positive if the oscillator runs fast.
  double frequency_error(double time_s) const;
  // What the tuner adds to every carrier, beyond what the oscillator's error gives.
  double carrier_offset_hz() const { return carrier_offset_hz_; }

  // Rounded to the nearest nanosecond.
  LocalNs local_ns(double time_s) const;
  // When it read `local` + `extra_ns`. A reading that a jump skipped gives the instant of the jump, and one
  // that a jump repeated gives the first time.
  double true_s(LocalNs local, double extra_ns = 0) const;

 private:
  // A stretch with one ramp and no jump.
  struct Piece {
    double from_s = 0;
    double bias_s = 0;
    double frequency = 0;
    double ramp_per_s = 0;

    double bias_at(double time_s) const;
    double frequency_at(double time_s) const;
  };

  std::size_t piece_at(double time_s) const;
  // The inverse of t + bias, without the noise.
  double solve(double reading_s) const;

  Key noise_;
  double carrier_offset_hz_;
  LocalNs origin_ns_ = 0;
  std::vector<Piece> pieces_;
  double most_ahead_s_ = 0;  // the largest bias at the end of a piece
};

}  // namespace canopy::world
