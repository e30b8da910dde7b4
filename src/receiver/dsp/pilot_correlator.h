// Searches BOC(1,1) pilots over whole milliseconds of time.
//
// Each frame passes once through the chip's matched filter. While it is in the cache, every replica that
// covers it is correlated at one value a chip.
#pragma once

#include <map>
#include <memory>

#include "dsp/chip_replica.h"
#include "dsp/kernels/shift_kernels.h"

namespace canopy::dsp {

class PilotCorrelator {
 public:
  // The source's frames are those of the band.
  PilotCorrelator(hal::SampleSource& source, hal::Band band, gnss::CodeBook book);

  // As hal::Correlator's.
  void correlate_shifts(std::span<const hal::Replica> pilots, int shifts,
                        std::span<std::complex<float>> prompts, std::span<float> fills);
  void scan_shifts(std::span<const hal::Replica> pilots, std::span<hal::LagProfile> sums);

 private:
  struct Block;

  const ChipCode& code_of(const hal::Replica& replica);
  const ShiftCarrier& carrier_of(const hal::Replica& replica);
  std::vector<Block> begin_blocks(std::span<const hal::Replica> replicas);
  template <typename Visit>
  void sweep(std::span<Block> blocks, const Visit& visit);
  void add_shifts(Block& block) const;

  ChipFrame filtered_;
  hal::SampleSource& source_;
  hal::Band band_;
  gnss::CodeBook book_;
  // For each satellite, the pilot's and then the page sync's. They are made when first used.
  std::array<std::array<std::unique_ptr<ChipCode>, 2>, gnss::kSatelliteIndices> codes_;
  std::map<long, ShiftCarrier> carriers_;  // by their steps of frequency
  std::array<std::pair<long, const ShiftCarrier*>, gnss::kSatelliteIndices> last_carriers_{};
};

}  // namespace canopy::dsp
