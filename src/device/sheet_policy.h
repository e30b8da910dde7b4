// Decides whether coherent fusion is worth its bytes. Every device of a cluster sees nearly the same grids,
// so they come to the same answer without agreeing on it.
#pragma once

#include "device/inbox.h"
#include "hal/network.h"

namespace canopy::device {

// What a device spends on coherent fusion.
struct SheetPlan {
  int turns = 0;  // the epochs of every five in which each peer gets its sheet
  int most_rangings = hal::kRangingsPerSecond;
};

// What one epoch's grids say of the cluster.
struct ClusterState {
  double power = 0;     // of a 20 ms block
  double standing = 0;  // the share of devices
  double payoff = 1;    // the slices' information, over what they would have held without sheets
};
ClusterState survey(std::span<const NamedGrid* const> grids);

class SheetPolicy {
 public:
  // For an epoch in which the signal was found.
  void observe(const ClusterState& state, std::size_t sheets_heard);
  // Called once for each epoch.
  SheetPlan plan(Epoch epoch, std::size_t peers, std::size_t neighbours);

 private:
  bool is_promising(int turns, double sheets) const;

  ClusterState mean_;
  std::size_t heard_ = 0;
  std::size_t peers_without_ = 0;  // before the sheets took their bytes
  int observed_ = 0;
  int shared_ = 0;  // epochs in a row
  Epoch rest_until_ = 0;
};

}  // namespace canopy::device
