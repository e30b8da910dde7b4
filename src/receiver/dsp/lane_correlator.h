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

  // As hal::Correlator's, but it returns the indices of the GPS replicas that it leaves to be folded. In the
  // narrow band that is all of them, since folding is cheaper there than filtering. In the wide band it is
  // those too loud for a lane, where the few chips that each frame's edge cuts would also be the largest
  // error.
  std::vector<std::size_t> correlate(std::span<const hal::Replica> replicas, std::span<hal::BlockGrid> grids);

 private:
  struct Job {
    const hal::Replica* replica = nullptr;
    hal::BlockGrid* grid = nullptr;
    std::int64_t first_frame = 0;
    bool is_loud = false;
    bool is_left = false;  // to be folded
  };
  struct Worker {
    std::unique_ptr<LaneBlock> block;
    Job* job = nullptr;
  };

  const LaneCode& code_of(const hal::Replica& replica);
  void correlate_around(int shift_khz, std::span<Job> jobs);
  void sweep(LaneFilter::Tuning tuning, std::span<Job> jobs);

  LaneFilter filter_;
  hal::Band band_;
  gnss::CodeBook book_;
  // For each satellite, the tracked channel's and then the page sync's. They are made when first used.
  std::array<std::array<std::unique_ptr<LaneCode>, 2>, gnss::kSatelliteIndices> codes_;
  std::vector<Worker> blocks_;  // those under way, and then spare ones
};

}  // namespace canopy::dsp
