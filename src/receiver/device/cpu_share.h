// Lets a device that is short of CPU shed its searches. They are its dearest work, and a search that loses
// its samples finds nothing, so devices that share a machine would otherwise keep one another searching for
// good. Each halves its chance to search when it is behind, and they then find the signal a few at a time.
#pragma once

#include <random>

#include "base/types.h"

namespace canopy::device {

class CpuShare {
 public:
  explicit CpuShare(std::uint64_t entropy) : random_(entropy) {}

  // The device has worked, or waited for a core, for so long in one step.
  void note_step(LocalNs length_ns);
  // An output has missed its deadline, this long after its step began.
  void note_late_output(LocalNs working_ns);
  // Ends an epoch, and says whether the next may search.
  bool allows_search();

  std::uint64_t epochs_behind() const { return epochs_behind_; }

 private:
  std::mt19937_64 random_;
  double chance_ = 1;
  bool searches_ = true;
  std::uint64_t epochs_behind_ = 0;

  // Of the open epoch.
  LocalNs busy_ns_ = 0;
  bool is_behind_ = false;
};

}  // namespace canopy::device
