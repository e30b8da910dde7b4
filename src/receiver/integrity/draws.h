// How many of a pool of peers can be wrong. Only the order on the ring is random: a partition, a slow link or
// the wrong neighbours themselves can decide who is heard. So the silent and the hidden in a draw count as
// drawn, and all peers beyond it count as wrong.
#pragma once

#include <span>

#include "hal/claims.h"
#include "integrity/threats.h"
#include "link/sample.h"

namespace canopy::integrity {

class Draws {
 public:
  Draws() = default;
  // `formerly_wrong` of the crowd may be wrong by the larger crowds in which its members have stood.
  Draws(const link::Sample& sample, std::size_t listed, std::size_t formerly_wrong);

  WrongPeers wrong_among(std::span<const DeviceId> pool) const;
  // Of all the neighbours, as wrong_among() takes it.
  std::size_t most_wrong() const { return wrong_; }
  // States the counts that beacons gave.
  void claim(hal::Claims& claims) const;

 private:
  DeviceId self_ = 0;
  std::vector<DeviceId> drawn_;
  std::size_t hidden_ = 0;  // that belong among `drawn_`
  std::uint32_t distance_ = 0;
  std::optional<double> counted_for_s_;
  std::vector<link::Draw> others_;
  std::size_t crowd_ = 0;           // at most
  std::size_t wrong_ = 0;           // at most
  std::size_t wrong_of_crowd_ = 0;  // the same, for a crowd that is as large as it may be
};

}  // namespace canopy::integrity
