// What is believed of one satellite's data bits. Only their products matter: a carrier has no sign.
#pragma once

#include "coherent/sheet.h"

namespace canopy::coherent {

// Element (k, d) is for bits k and k + d, and is zero if the second is past the last.
using Pairs = Eigen::Array<float, kBits, kBits>;

// The expected product of each pair of bits, if the log-likelihood of the bits is the sum of
// evidence(k, d) * bit[k] * bit[k + d]. It is a mean over sequences, so as a matrix it is never indefinite.
Pairs expected_products(const Pairs& evidence, int sweeps);

}  // namespace canopy::coherent
