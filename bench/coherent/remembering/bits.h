// What is believed of one satellite's data bits.
#pragma once

#include "coherent/sheet.h"

namespace canopy::coherent {

using Singles = Eigen::Array<float, kBits, 1>;
// Element (k, d) is for bits k and k + d, and is zero if the second is past the last.
using Pairs = Eigen::Array<float, kBits, kBits>;

// The log-likelihood of the bits is the sum of singles[k] * bit[k] and of pairs(k, d) * bit[k] * bit[k + d].
struct BitEvidence {
  Singles singles = Singles::Zero();
  Pairs pairs = Pairs::Zero();
};

struct BitBelief {
  // The expected bits, given the likelier sign of them all: a carrier has no sign of its own.
  Singles means;
  // The expected products. They are means over sequences, so as a matrix they are never indefinite.
  Pairs products;
};

// The same evidence always gives the same belief. At most 64 sweeps are made.
BitBelief infer_bits(const BitEvidence& evidence, int sweeps);

}  // namespace canopy::coherent
