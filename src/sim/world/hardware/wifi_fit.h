// Written by tools/fit_wifi_ranging.py, from 25,238 ranges at 80 MHz in Intel's
// WiFi-Location-Core-PE-and-Measurement-Database (Copyright (c) 2018 Intel Corporation, BSD-3-Clause).
#pragma once

#include <array>

namespace canopy::world::wifi_fit {

// A range's error, by bands of distance and then by its quantile, in deviations of a Gaussian.
inline constexpr double kBandM = 5;
inline constexpr double kFirstSigmas = -2.5;
inline constexpr double kStepSigmas = 0.5;
inline constexpr std::array<std::array<double, 12>, 9> kErrorsM{{
    {-1.6, -1.3, -1.1, -0.8, -0.5, -0.1, 0.2, 0.6, 1.1, 1.6, 2.0, 2.6},
    {-1.5, -1.1, -0.8, -0.4, -0.0, 0.3, 0.8, 1.3, 2.6, 6.2, 8.0, 10.1},
    {-1.3, -1.1, -0.7, -0.3, 0.1, 0.5, 1.2, 3.0, 9.9, 13.8, 26.0, 31.4},
    {-0.9, -0.6, -0.2, 0.2, 0.8, 1.9, 4.4, 12.7, 19.8, 26.5, 30.1, 31.7},
    {-0.7, -0.3, 0.3, 0.9, 1.9, 4.0, 6.0, 9.0, 16.4, 20.5, 22.3, 23.7},
    {-0.9, -0.6, -0.1, 0.5, 1.6, 4.0, 8.0, 11.9, 19.3, 21.3, 22.6, 26.7},
    {-1.1, -0.7, -0.2, 0.4, 2.1, 4.7, 8.9, 13.5, 21.7, 23.9, 25.2, 28.2},
    {-0.8, -0.4, -0.1, 0.4, 1.3, 3.7, 8.5, 16.3, 21.1, 23.4, 25.7, 28.5},
    {-0.5, -0.0, 1.0, 3.2, 4.5, 6.1, 9.2, 13.3, 16.1, 18.2, 19.9, 21.2},
}};
// The deviation of the part that is new in each exchange.
inline constexpr double kNoiseM = 0.64;
// Quantiles correlate by 0.50 over a move of 5 m, as wander() does with this period.
inline constexpr double kPeriodM = 6.6;

}  // namespace canopy::world::wifi_fit
