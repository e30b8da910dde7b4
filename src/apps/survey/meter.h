// Adds up one satellite's correlation power over blocks of 20 ms, and reads its C/N0 from the sum.
#pragma once

#include "correlation/shape.h"
#include "survey/course.h"
#include "survey/playback.h"

namespace canopy::survey {

struct Level {
  double cn0_dbhz = 0;
  bool is_upper_limit = false;
};

class Meter {
 public:
  // A block with a gap is left out.
  void add(const hal::BlockGrid& block);
  void add(const Meter& other);

  double blocks() const { return blocks_; }
  // The mean power at each tap, above the noise and in units of it.
  device::Taps slice() const;
  double prompt() const { return slice()[hal::kPromptTap]; }
  // By how many of the noise's deviations the prompt stands out.
  double deflection() const { return prompt() * std::sqrt(blocks_); }
  // The mean turn of the carrier from a block's first half to its second, times half of the power.
  std::complex<double> turn() const { return turn_ / std::max(blocks_, 1.0); }
  // `floor` is the power that other satellites' codes may leave here. It needs at least one block.
  Level level(gnss::System system, hal::Band band, double floor) const;

 private:
  Eigen::Matrix<double, hal::kTaps, 1> power_ = Eigen::Matrix<double, hal::kTaps, 1>::Zero();
  std::complex<double> turn_;
  double blocks_ = 0;
};

// Adds one piece of a second to each satellite's meter. `wanted` chooses the satellites by their system.
void measure(Playback& playback, const Second& second, int piece, gnss::SystemSet wanted,
             std::vector<Meter>& meters);

// Of a tracked channel with this power in a block.
double cn0_dbhz(double power, gnss::System system, hal::Band band);

}  // namespace canopy::survey
