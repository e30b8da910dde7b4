// Correlation power along the code axis: its shape for each signal, and how to read it between the taps.
#pragma once

#include "hal/correlator.h"

namespace canopy::device {

// Power at each tap, above the noise floor, in units of the floor.
using Taps = Eigen::Matrix<float, hal::kTaps, 1>;

// The code axis is the advance on the replica in metres: positive for a signal that comes early. This is the
// distance between GPS's taps.
inline constexpr double kTapM = hal::kTapChips * gnss::kChipM;
// The most that reading a pilot's peak between its few taps can move it.
inline constexpr double kPilotInterpolationM = 2.5;

// A slice has the correlator's taps. An image, which is a shifted slice or a sum of them, has all hal::kTaps,
// tap_m() apart. They are the same for GPS, and a pilot's image has two taps for each of its slice's.
class Shape {
 public:
  Shape(gnss::Modulation modulation, hal::Band band);

  bool has_side_peaks() const { return modulation_ != gnss::Modulation::kBpsk; }
  double tap_m() const { return tap_m_; }
  // An image's peak is sought this far from its middle, and can be read if it is within the second.
  double search_reach_m() const;
  double readable_reach_m() const;

  // The amplitude of a signal of power 1, `advance_m` from its peak.
  double amplitude(double advance_m) const;
  // The slice that such a signal gives.
  Taps slice_of(double advance_m) const;
  // Its image, `advance_m` from the peak.
  double power(double advance_m) const;
  // That at each of an image's taps, with the peak in the middle.
  const Taps& peak() const { return peak_; }
  // Minus half the second derivative of that at the peak, in 1/m^2: the squared RMS bandwidth, less what the
  // gaps between the taps lose.
  double sharpness() const { return sharpness_; }
  // The share of the tracked channel's power that the band holds, relative to GPS's.
  double band_share() const { return band_share_; }

  // The image of a slice, had the replica been advanced by `advance_m`.
  Taps shifted(const Taps& slice, double advance_m) const;

  // Dot products of an image with these give the power, or its slope for each metre, at any advance.
  const Taps& value_weights(double advance_m) const { return at(image_weights_, step_of(advance_m)); }
  Taps slope_weights(double advance_m) const { return slope_of(image_weights_, advance_m); }
  // The same from a slice.
  const Taps& slice_value_weights(double advance_m) const { return at(slice_weights_, step_of(advance_m)); }
  Taps slice_slope_weights(double advance_m) const { return slope_of(slice_weights_, advance_m); }
  // The advance of an image's greatest power within `reach_m` of its middle.
  double find_peak_m(const Taps& image, double reach_m) const;

 private:
  using Table = std::vector<Taps>;

  Table make_weights(std::span<const double> shape, int count, int stride) const;
  static const Taps& at(const Table& table, long step);
  Taps slope_of(const Table& table, double advance_m) const;
  long step_of(double advance_m) const;

  gnss::Modulation modulation_;
  double tap_m_;
  std::vector<std::pair<double, double>> spectrum_;  // radians a metre, and the share of the power there
  double band_share_ = 1;
  Taps centred_slice_;
  Table image_weights_;
  Table slice_weights_;
  Taps peak_;
  double sharpness_ = 0;
};

const Shape& gps_shape();
const Shape& shape_of(gnss::System system, hal::Band band);

}  // namespace canopy::device
