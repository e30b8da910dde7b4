// Correlates samples with BOC(1,1) pilots, whose codes are too long to fold.
//
// Each frame passes once through the chip's matched filter. While it is in the cache, every replica that
// covers it is correlated at one value a chip, on a lattice of quarter chips.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "dsp/chip_replica.h"

namespace canopy::dsp {

class PilotCorrelator {
 public:
  // The source's frames are those of the band.
  PilotCorrelator(hal::SampleSource& source, hal::Band band, gnss::CodeBook book);

  // As hal::Correlator's. The first leaves the grids of replicas without a pilot alone, and gives
  // `after_frame` the index of each frame that it has read, in order.
  void correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids,
                 const std::function<void(std::int64_t)>& after_frame);
  void correlate_shifts(std::span<const hal::Replica> pilots, int shifts,
                        std::span<std::complex<float>> prompts, std::span<float> fills);
  void scan_shifts(std::span<const hal::Replica> pilots, std::span<hal::LagProfile> sums);

 private:
  struct Block;

  const ChipCode& code_of(const hal::Replica& replica);
  const TunedCarrier& carrier_of(const hal::Replica& replica);
  std::vector<Block> begin_blocks(std::span<const hal::Replica> replicas);
  template <typename Visit, typename AfterFrame>
  void sweep(std::span<Block> blocks, const Visit& visit, const AfterFrame& after_frame);
  void add_frame(Block& block, int ms) const;
  void finish_quarter(Block& block, int quarter, hal::BlockGrid& grid) const;
  void add_shifts(Block& block) const;

  ChipFrame filtered_;
  hal::SampleSource& source_;
  hal::Band band_;
  float peak_share_;
  gnss::CodeBook book_;
  // For each satellite, the pilot's and then the page sync's. They are made when first used.
  std::array<std::array<std::unique_ptr<ChipCode>, 2>, gnss::kSatelliteIndices> codes_;
  std::map<long, TunedCarrier> carriers_;  // by their steps of frequency
  std::array<std::pair<long, const TunedCarrier*>, gnss::kSatelliteIndices> last_carriers_{};
};

}  // namespace canopy::dsp
