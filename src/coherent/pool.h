// Sums peers' sheets coherently, to read the data bits that none of them could read alone.
#pragma once

#include "coherent/carrier.h"

namespace canopy::coherent {

// The bits of the satellites in `prns` that some sheet has.
PooledBits pool_bits(std::span<const Sheet> sheets, std::span<const int> prns);

}  // namespace canopy::coherent
