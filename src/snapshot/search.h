// Looks for satellites over every code phase and a range of Doppler.
#pragma once

#include "snapshot/measure.h"

namespace canopy::snapshot {

// The most Doppler that a satellite's motion gives.
inline constexpr double kOrbitDopplerHz = 5000;

// The satellite's highest peak within `reach_hz` of `centre_hz`, if noise alone would make one as high with
// a probability under `false_alarm`.
std::optional<Measurement> search(Snapshot& snapshot, int prn, double centre_hz, double reach_hz,
                                  double false_alarm);

// Every satellite that is there, in order of PRN, from an oscillator that is off by up to `limit_ppm`.
std::vector<Measurement> acquire(Snapshot& snapshot, double limit_ppm);

// Drops the peaks that a much stronger satellite's code could have made.
void drop_cross_correlations(std::vector<Measurement>& measurements);

}  // namespace canopy::snapshot
