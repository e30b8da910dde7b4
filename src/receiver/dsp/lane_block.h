// One replica's way through the frames of its block.
#pragma once

#include "dsp/lane_code.h"
#include "dsp/lane_filter.h"

namespace canopy::dsp {

// The code runs at its nominal rate within a quarter, and is right at the quarter's middle.
class LaneBlock {
 public:
  // A pilot's block starts with the frame of its first sample. One of GPS follows a data bit, so it starts
  // with the nearest lane. Lanes count from frame 0.
  static std::int64_t first_lane(const hal::Replica& replica);

  // The filter has moved `shift_khz` to zero. The code, the filter and the grid must outlast the block.
  void begin(const hal::Replica& replica, const LaneCode& code, const LaneFilter& filter, hal::Band band,
             int shift_khz, hal::BlockGrid& grid);
  // Takes the filter's output as the next frame. False if that was the last.
  bool add_frame();
  // Fetches the next frame's chips into the cache. A frame's rows and the other blocks' sums have evicted
  // them.
  void prefetch() const {
    for (const std::uint8_t* const chips : replica_.code) {
      __builtin_prefetch(chips);
      __builtin_prefetch(chips + kLanes - 1);
    }
    __builtin_prefetch(&replica_.carrier);
    __builtin_prefetch(&code_);
    __builtin_prefetch(&twice_places_);
  }

  bool is_gps() const { return shape_->lattice.phases == kGpsLattice.phases; }
  // Whether a quarter so far had enough power to overflow a lane.
  bool is_loud() const { return is_loud_; }

 private:
  void begin_quarter();
  void find_chips();
  void add_lanes(int from, int to);
  void finish_quarter();

  LaneSums sums_;
  LaneReplica replica_;
  Despread despread_ = nullptr;
  LaneCode::View code_;
  const LaneShape* shape_ = nullptr;
  const LaneFilter::Output* frame_ = nullptr;
  hal::BlockGrid* grid_ = nullptr;
  double slip_chips_ = 0;  // in a millisecond
  double carrier_hz_ = 0;  // in the filter's output
  int edge_ = 0;           // the lane that each quarter starts with
  int quarter_ = 0;
  int ms_ = 0;  // frames since the quarter's first
  bool is_loud_ = false;

  // In the present frame.
  int chip_ = 0;
  unsigned negations_ = 0;   // bit 1 is for the period of that chip, and the higher bits for the next periods
  std::uint32_t phase_ = 0;  // at the middle of the lattice, in 2^-32 cycles
  // From one frame to the next, from one row to the next, and from a lane's middle to that of its second run.
  std::uint32_t frame_turn_ = 0;
  std::uint32_t row_turn_ = 0;
  std::uint32_t run_turn_ = 0;

  // In the present quarter.
  double lead_chips_ =
      0;               // of that chip's middle, over that of a lattice that starts half a row before row 0
  double offset_ = 0;  // of the prompt from the lattice's middle, in rows
  float noise_ = 0;
  int lanes_ = 0;  // that were delivered
  int twice_places_ =
      0;  // the sum of their middles, in half lanes from the start of the quarter's first frame
};

}  // namespace canopy::dsp
