// Sums peers' sheets coherently, to read the data bits that none of them could read alone.
#pragma once

#include <map>

#include "coherent/carrier.h"

namespace canopy::coherent {

// By PRN.
using PooledBits = std::map<int, Bits>;

// What a satellite's signal at one peer is expected to be, but for a phase that all its satellites share.
struct Phasor {
  std::complex<float> mean;
  float variance = 0;
  Epoch epoch = 0;  // of the last sheet that showed it
};

class Pool {
 public:
  // The bits of the satellites in `prns` that some sheet has. Epochs must increase.
  PooledBits read_bits(Epoch epoch, const std::map<DeviceId, Sheet>& sheets, std::span<const int> prns);

 private:
  std::map<std::pair<DeviceId, int>, Phasor> phasors_;
};

}  // namespace canopy::coherent
