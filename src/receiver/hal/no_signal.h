// The correlator of a guest, which has no front end and never asks for a block.
#pragma once

#include "hal/correlator.h"

namespace canopy::hal {

class NoSignal final : public Correlator {
 public:
  // Reading peers' grids takes no codes.
  Capabilities capabilities() const override { return {gnss::SystemSet::all()}; }
  std::int64_t end_sample() override { return 0; }
  void correlate(std::span<const Replica> /*replicas*/, std::span<BlockGrid> /*grids*/) override {}
  void scan(std::span<const Replica> /*replicas*/, LagProfile& /*sum*/) override {}
};

}  // namespace canopy::hal
