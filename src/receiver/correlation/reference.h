// Where a device looks for the signal in one epoch: its guess of its own place and clock.
#pragma once

#include "base/bits.h"
#include "gnss/time.h"

namespace canopy::device {

// A reference holds for this instant of its window, the middle of the signal that is shared.
inline constexpr double kMiddleS = 0.43;
inline constexpr double kMiddleToFixS = 1 - kMiddleS;

// The fastest change of an oscillator's rate that is followed, in each second, and how long it is taken to
// last.
inline constexpr double kMostClockRamp = 25e-9;
inline constexpr double kMostRampedS = 3;

struct Reference {
  Epoch epoch = 0;
  LocalNs middle = 0;     // the oscillator's reading at GPS time epoch + kMiddleS
  double clock_rate = 0;  // 1e-6 if the oscillator is 1 ppm fast
  Vec3 ecef = Vec3::Zero();
  Vec2 velocity_m_s = Vec2::Zero();  // east, north
  // These two shape the replicas' carrier alone, and peers do not need them.
  double clock_ramp = 0;         // the change of clock_rate in a second
  double carrier_offset_hz = 0;  // what the tuner adds to the Doppler shift that the sample clock gives
  // What rounded() took off `ecef`. The next rounding adds it back, so that slow travel is not rounded away.
  Vec3 remainder_m = Vec3::Zero();

  gnss::GpsTime middle_time() const { return {epoch, kMiddleS}; }
  // The oscillator's reading `window_s` seconds into the window.
  LocalNs local_at(double window_s) const {
    return middle + std::llround((window_s - kMiddleS) * (1 + clock_rate) * 1e9);
  }
  // GPS seconds from the middle of the window to `local`.
  double since_middle_s(LocalNs local) const {
    return static_cast<double>(local - middle) * 1e-9 / (1 + clock_rate);
  }
  // The same clock and place, named for another epoch.
  Reference for_epoch(Epoch other) const;
  // The same, with the ramp carried on to that epoch.
  Reference predicted(Epoch other) const;
  // Moved east, north and up.
  Reference moved(const Vec3& enu_m) const;
  // The other's place minus this one: east, north and up.
  Vec3 offset_to(const Reference& other) const;
  // Takes GPS time to be this much later than the reference had it.
  void advance_clock(double seconds) { middle -= std::llround(seconds * (1 + clock_rate) * 1e9); }
};

// Splits a time difference into whole code periods and a rest of at most half a period.
struct SplitTime {
  std::int64_t whole_ms = 0;
  double rest_m = 0;
};
SplitTime split_time(double seconds);

// Rounded to what the wire carries, so that a peer rebuilds exactly the replica that was used.
Reference rounded(const Reference& reference);
// The epoch is not written.
void write_reference(BitWriter& out, const Reference& reference);
// Reading fails, with a cleared `ecef`, for a place that is not near the Earth's surface.
Reference read_reference(BitReader& in, Epoch epoch);
inline bool is_valid(const Reference& reference) { return !reference.ecef.isZero(); }

}  // namespace canopy::device
