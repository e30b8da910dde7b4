// The last few seconds' fixes. A device that has just lost half its grids states less confidence than it did,
// even if the rest look better.
#pragma once

#include <algorithm>
#include <deque>

#include "hal/output.h"

namespace canopy::device {

class Recent {
 public:
  void add(Epoch epoch, const hal::Fix& fix) {
    fixes_.push_back({epoch, fix.grids.size(), fix.confidence});
    if (fixes_.size() > static_cast<std::size_t>(kEpochs)) fixes_.pop_front();
  }

  double most_confidence(Epoch epoch, std::size_t grids) const {
    constexpr double kLossFactor = 0.98;
    double most = 1;
    for (const Entry& fix : fixes_) {
      if (epoch - fix.epoch <= kEpochs && 2 * grids <= fix.grids)
        most = std::min(most, kLossFactor * fix.confidence);
    }
    return most;
  }

 private:
  static constexpr Epoch kEpochs = 5;
  struct Entry {
    Epoch epoch;
    std::size_t grids;
    double confidence;
  };
  std::deque<Entry> fixes_;
};

}  // namespace canopy::device
