// Shifts a peer's grid onto this device's reference.
#pragma once

#include "correlation/grid.h"
#include "correlation/sky.h"
#include "hal/output.h"
#include "relative_nav/neighbourhood.h"

namespace canopy::device {

// How well a device knows GPS time from its own grid, once its peers have placed it.
inline constexpr double kSteeredClockM = 5;

// How a peer's true state differs from the reference that it correlated with, if this device's reference is
// right.
struct Alignment {
  Vec3 position_m = Vec3::Zero();  // east, north, up
  double clock_m = 0;              // GPS time past the peer's idea of it, within a code period
  double late_s = 0;               // the same, with the whole periods
  Vec2 velocity_m_s = Vec2::Zero();
  double clock_rate = 0;
  double sigma_m = 0;  // of the shift along the code axis
  // If ranging does not give the peer's clock, its own estimate of the time and frequency is taken as right.
  bool clock_known = true;
};

// `relative` was solved for the local time `instant`. `carried_m_s` is motion that no sensor notices.
Alignment align(const Reference& own, const Reference& peer, const relative_nav::Relative& relative,
                LocalNs instant, const Vec2& carried_m_s);

// This device's reference, if the peer's is right.
Reference inherit(const Reference& peer, const relative_nav::Relative& relative, LocalNs instant,
                  Epoch epoch);

// One slice, on this device's code and Doppler axes.
struct ShiftedSlice {
  bool usable = false;
  Taps taps = Taps::Zero();
  std::complex<float> turn;
  float level = 0;
  float step = 0;
  float shift_m = 0;
  float looks = 0;
  float gain = 1;
  float turn_variance = 0;
  const Shape* shape = nullptr;
  std::optional<float>
      main_peak_m{};  // its advance to half a tap, if the sender has told it from the side peaks
};

// One grid, ready to be summed. Slices are in the order of the sky.
struct Contribution {
  hal::GridId id;
  Alignment alignment;
  double looks = 0;
  double peak_power = 0;  // the highest power in a typical satellite's slice
  std::array<ShiftedSlice, kMaxSatellites> slices;
  double witness = 0;  // how much of one its sender is, from 0 to 1
  // The span of its signal within the window.
  double from_s = 0;
  double to_s = 2 * kMiddleS;
  Trend trend{};
  std::vector<float> record_offsets_m{};  // its grid's
  bool has_lock = false;                  // its sender's last epoch had signal

  double mean_s() const { return (from_s + to_s) / 2; }
};

// Leaves out slices that miss the peak, or that hold a jammer's line or a strong satellite's
// cross-correlation.
Contribution shift_grid(const hal::GridId& id, const Grid& grid, const Alignment& alignment, const Sky& sky);

double peak_power(const Grid& grid);

// The slice's level, or its peak if that is too far above to be an accident of the noise.
double present_level(const Slice& slice, const Grid& grid);

}  // namespace canopy::device
