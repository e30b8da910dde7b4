// Correlation power along the code axis: its shape, and how to read it between the taps.
#pragma once

#include "hal/correlator.h"

namespace canopy::device {

// Power at each tap, above the noise floor, in units of the floor.
using Taps = Eigen::Matrix<float, hal::kTaps, 1>;

// The code axis is the advance on the replica in metres: positive for a signal that comes early.
inline constexpr double kTapM = hal::kTapChips * gnss::kChipM;

// The amplitude and the power of a signal of power 1, `advance_m` from its peak.
double amplitude_shape(double advance_m);
double power_shape(double advance_m);

// Minus half the second derivative of power_shape at the peak, in 1/m^2: the squared RMS bandwidth.
double sharpness();

// Dot products with these give the power, or its slope for each metre, at any advance.
const Taps& value_weights(double advance_m);
Taps slope_weights(double advance_m);

// What the taps would have read had the replica been advanced by `advance_m`.
Taps shifted(const Taps& taps, double advance_m);

// The advance of the greatest power within `reach_m` of the middle tap.
double find_peak_m(const Taps& taps, double reach_m);

}  // namespace canopy::device
