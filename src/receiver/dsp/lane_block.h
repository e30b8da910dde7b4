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

  bool is_gps() const { return shape_->lattice.phases == kGpsLattice.phases; }

 private:
  void begin_quarter();
  void enter_period(int period);
  void add_lanes(int from, int to);
  void finish_quarter();

  LaneSums sums_;
  LaneReplica replica_;
  const LaneCode* code_ = nullptr;
  const LaneShape* shape_ = nullptr;
  const LaneFilter::Output* frame_ = nullptr;
  hal::BlockGrid* grid_ = nullptr;
  int edge_ = 0;  // the lane that each quarter starts with
  int ms_ = 0;    // frames since the first
  int quarter_ = 0;

  // As the first frame starts.
  double first_chips_ = 0;
  double first_cycles_ = 0;
  double slip_chips_ = 0;  // in a millisecond
  double carrier_hz_ = 0;  // in the filter's output

  // In the present frame.
  int chip_ = 0;
  int period_ = 0;
  bool is_negated_ = false;
  bool flips_ = false;       // the next period has the other sign
  std::uint32_t phase_ = 0;  // of 2^32
  std::uint32_t phase_step_ = 0;
  std::uint32_t run_turn_ = 0;  // from the middle of a lane to that of its second run

  // In the present quarter.
  double offset_ = 0;  // of the prompt from the lattice's middle, in rows
  float noise_ = 0;
  int lanes_ = 0;         // that were delivered
  int twice_places_ = 0;  // the sum of their middles, in half lanes from the first frame's start
};

}  // namespace canopy::dsp
