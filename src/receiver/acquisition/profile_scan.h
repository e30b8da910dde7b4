// Scans the whole GPS code of every satellite at one reference, as the samples arrive.
#pragma once

#include "acquisition/replica_queue.h"
#include "correlation/sky.h"

namespace canopy::device {

class ProfileScan {
 public:
  // Takes the signal from `from_s` to `to_s` of the reference's window.
  ProfileScan(const Reference& reference, const Sky& sky, double from_s, double to_s);

  // Adds the blocks whose samples have arrived to `profiles`, which are in the order of the sky. It leaves
  // them empty until the first block.
  void advance(hal::Correlator& correlator, std::vector<hal::LagProfile>& profiles);
  // The same for one satellite's blocks that lie before `end_sample`.
  void advance_satellite(std::size_t satellite, std::int64_t end_sample, hal::Correlator& correlator,
                         std::vector<hal::LagProfile>& profiles);
  bool is_done() const;
  // Of one satellite, so far.
  double blocks() const { return lanes_.empty() ? 0 : static_cast<double>(lanes_.front().taken()); }

 private:
  std::vector<ReplicaQueue> lanes_;
};

}  // namespace canopy::device
