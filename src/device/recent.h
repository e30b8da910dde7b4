// The last few seconds' fixes. A device that has just lost half its grids states less confidence than it did,
// even if the rest look better.
#pragma once

#include <algorithm>
#include <deque>

#include "hal/output.h"

namespace canopy::device {

class Recent {
 public:
  void add(Epoch epoch, const hal::Fix& fix, double own_place_m = 0) {
    fixes_.push_back({epoch, fix.grids.size(), fix.confidence, own_place_m});
    if (fixes_.size() > static_cast<std::size_t>(kEpochs)) fixes_.pop_front();
  }

  bool is_full() const { return std::ssize(fixes_) == kEpochs; }

  double most_confidence(Epoch epoch, std::size_t grids) const {
    constexpr double kLossFactor = 0.98;
    double most = 1;
    for (const Entry& fix : fixes_) {
      if (epoch - fix.epoch <= kEpochs && 2 * grids <= fix.grids)
        most = std::min(most, kLossFactor * fix.confidence);
    }
    return most;
  }

  // A wrong place among the peers lasts, while the own grid tells against it only now and then.
  double own_place_m(Epoch epoch) const {
    double most_m = 0;
    for (const Entry& fix : fixes_) {
      if (epoch - fix.epoch <= kEpochs) most_m = std::max(most_m, fix.own_place_m);
    }
    return most_m;
  }

 private:
  static constexpr Epoch kEpochs = 5;
  struct Entry {
    Epoch epoch;
    std::size_t grids;
    double confidence;
    double own_place_m;
  };
  std::deque<Entry> fixes_;
};

}  // namespace canopy::device
