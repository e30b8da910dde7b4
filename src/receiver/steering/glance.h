// Tells from a few GPS blocks whether a signal is back at the reference that lost it. That costs a twentieth
// of a window, and ends soon enough for the window to be opened on the same samples.
#pragma once

#include "correlation/sky.h"

namespace canopy::device {

class Glance {
 public:
  static constexpr double kLengthS = 9 * gnss::kBitS;

  // Takes the signal from `from_s` of the reference's window.
  Glance(const Reference& reference, const Sky& sky, double from_s);

  double from_s() const { return from_s_; }
  // Whether the signal shows, or nothing until all the samples have arrived.
  std::optional<bool> look(hal::Correlator& correlator) const;

 private:
  double from_s_;
  std::vector<hal::Replica> replicas_;  // in order of time
};

}  // namespace canopy::device
