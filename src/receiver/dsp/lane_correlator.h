// Correlates all satellites in one pass over the samples. Each frame is filtered once, and while it is in the
// cache every replica that covers it is correlated. The method is in kernels/lane_kernels.h.
#pragma once

#include "dsp/lane_block.h"

namespace canopy::dsp {

class LaneCorrelator {
 public:
  // The source's frames are those of the band.
  LaneCorrelator(hal::SampleSource& source, hal::Band band, gnss::CodeBook book)
      : filter_(source, band), band_(band), book_(std::move(book)) {}

  // A narrow frame is already at the rate that GPS needs, and folding it is cheaper than filtering it.
  bool serves(const hal::Replica& replica) const {
    return band_ == hal::Band::kWide || replica.system != gnss::System::kGps;
  }

  // As hal::Correlator's. It leaves alone the grids of replicas that it does not serve.
  void correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids);

 private:
  struct Job {
    const hal::Replica* replica = nullptr;
    hal::BlockGrid* grid = nullptr;
    std::int64_t first_frame = 0;
  };

  const LaneCode& code_of(const hal::Replica& replica);
  void correlate_around(int shift_khz, std::span<Job> jobs);
  void sweep(LaneFilter::Tuning tuning, std::span<const Job> jobs);

  LaneFilter filter_;
  hal::Band band_;
  gnss::CodeBook book_;
  // For each satellite, the tracked channel's and then the page sync's. They are made when first used.
  std::array<std::array<std::unique_ptr<LaneCode>, 2>, gnss::kSatelliteIndices> codes_;
  std::vector<std::unique_ptr<LaneBlock>> blocks_;  // those under way, and then spare ones
};

}  // namespace canopy::dsp
