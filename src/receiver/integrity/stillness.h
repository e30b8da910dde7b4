// Whether a signal has stayed in one place, as a repeater's does whatever the device's way.
#pragma once

#include <optional>

#include "integrity/place.h"

namespace canopy::integrity {

class Stillness {
 public:
  // Takes the place of a signal that has not stepped since this was made.
  void observe(const Place& signal) {
    if (first_ && horizontal_m(first_->ecef, signal.ecef) > first_->level_m + signal.level_m)
      has_travelled_ = true;
    // The first places after a loss are vague.
    if (!first_ || 2 * signal.level_m < first_->level_m) first_ = signal;
  }
  bool has_travelled() const { return has_travelled_; }

 private:
  std::optional<Place> first_;
  bool has_travelled_ = false;
};

}  // namespace canopy::integrity
