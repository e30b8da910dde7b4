// Makes the samples of a slot that has only weak signals, at a fraction of the cost of Mixer.
//
// Its combs are about 50 kHz apart, and all signals lie on 16 neighbouring ones, which move with each burst.
// So thermal noise goes straight into bytes, and only those combs are ever held in 16 bits or transposed.
#pragma once

#include <optional>

#include "generator/sparse_satellite.h"
#include "world/random.h"

namespace canopy::generator {

class SparseMixer {
 public:
  // No alias shows at a Doppler shift that is nearer than this to its signal's.
  static constexpr double kClearHz = 10e3;

  // Empty if no comb at this rate keeps its aliases clear.
  static std::optional<int> stride_for(int samples_per_frame);

  // The sources' tables may have any stride. The rest is as for Sources.
  SparseMixer(std::span<const Source> sources, int rate_hz, int stride, double alias_share);

  // False if the slot has a jammer, or a signal that needs more combs. The rest is as for Mixer.
  bool enter_slot(const Slot& slot);
  void enter_burst(std::int64_t index, world::Key key);
  void fill(int frame_of_burst, std::span<hal::Sample> out, Write write) const;

 private:
  CombRows rows_;
  int rate_hz_;
  int stride_;
  double alias_share_;
  std::vector<SparseSatellite> satellites_;  // of each arrival
  world::Key key_;
  int first_ = 0;  // the sample of the burst at which the first comb starts, which is before the burst
  bool has_signal_ = false;
};

}  // namespace canopy::generator
