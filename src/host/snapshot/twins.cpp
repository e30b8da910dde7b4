#include "snapshot/twins.h"

namespace canopy::snapshot {

// A chip from its peak a sound signal has no power, and a twin has it all. The line is drawn below the
// middle, since the higher of two noisy twins is the one that was found.
bool have_twins(std::span<const Measurement> found, Searcher& searcher) {
  constexpr double kLeastTwinShare = 0.4;
  double balance = 0;
  for (const Measurement& one : found) {
    const double peak = searcher.excess_at(one, 0);
    const double twin = std::max(searcher.excess_at(one, -1), searcher.excess_at(one, 1));
    balance += std::clamp(twin / std::max(peak, 1.0), 0.0, 1.0) - kLeastTwinShare;
  }
  return balance > 0;
}

}  // namespace canopy::snapshot
