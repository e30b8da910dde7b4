// Noise over all of a scan's lags, with the vector width chosen at run time. No product is fused with a sum,
// so every processor rounds alike.
#pragma once

#include "hal/correlator.h"

namespace canopy::generator {

// White normal values around the circle of lags, and the symmetric filter that gives them their colour.
struct Field {
  std::array<float, hal::kSamplesPerMs + 4> white;  // the first four come again at the end
  std::array<float, 3> filter;                      // the centre tap, then those on both sides
};

// sum += (amplitude + sigma * re)^2 + (sigma * im)^2.
void add_squares(const Field& re, const Field& im, float sigma, const hal::LagProfile& amplitude,
                 hal::LagProfile& sum);

// sum += scale * max(mean + sigma * field, 0)^3.
void add_cubes(const Field& field, float mean, float sigma, float scale, hal::LagProfile& sum);

}  // namespace canopy::generator
