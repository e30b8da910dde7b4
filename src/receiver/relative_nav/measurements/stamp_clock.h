// Tells whether the ranging radio stamps on this device's oscillator, from when its results arrive.
#pragma once

#include <algorithm>
#include <deque>

#include "base/types.h"

namespace canopy::relative_nav {

class StampClock {
 public:
  // An exchange stamped `stamp` has arrived at `now`.
  void observe(LocalNs stamp, LocalNs now) {
    if (lags_.size() == kResults) lags_.pop_front();
    lags_.push_back(now - stamp);
  }

  // Whether none of the last results was stamped shortly before it arrived.
  bool is_foreign() const {
    return std::ranges::none_of(lags_, [](LocalNs lag) { return lag > -kEarliestNs && lag < kLatestNs; });
  }

  // When the exchange last observed took place, if the quickest of the last results took no time. A lag from
  // before the count wrapped is left out.
  LocalNs to_local(LocalNs stamp, LocalNs now) const {
    LocalNs at = now;
    for (const LocalNs lag : lags_) {
      if (stamp + lag > now - kLatestNs) at = std::min(at, stamp + lag);
    }
    return at;
  }

 private:
  static constexpr std::size_t kResults = 16;             // two seconds' worth
  static constexpr LocalNs kEarliestNs = 40 * kNsPerMs;   // `now` is coarse, and may have stepped back
  static constexpr LocalNs kLatestNs = 6 * kNsPerSecond;  // an older range is of no use

  std::deque<LocalNs> lags_;
};

}  // namespace canopy::relative_nav
