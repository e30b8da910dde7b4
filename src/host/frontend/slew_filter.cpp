#include "frontend/slew_filter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace canopy::frontend {

void SlewFilter::apply(std::optional<hal::Assistance>& assistance, LocalNs now, std::int64_t slewed_ns) {
  constexpr double kMostMoveS = 1e6;  // a driver may state any time
  const Reading present{now, slewed_ns};
  const Reading polled = std::exchange(polled_, present).value_or(present);
  if (!assistance) return;
  // It was made at some time since the last poll.
  const double share = std::clamp(
      static_cast<double>(now - assistance->at) / static_cast<double>(std::max<LocalNs>(now - polled.at, 1)),
      0.0, 1.0);
  const Reading fresh{assistance->at,
                      slewed_ns - std::llround(share * static_cast<double>(slewed_ns - polled.slewed_ns)),
                      assistance->time};
  const Reading last = std::exchange(renewed_, fresh).value_or(fresh);
  if (fresh.at != last.at) {
    const std::int64_t slew_ns = fresh.slewed_ns - last.slewed_ns;
    const double slew_s = static_cast<double>(slew_ns) * 1e-9;
    const double moved_s = (fresh.time - last.time) - static_cast<double>(fresh.at - last.at) * 1e-9;
    // A driver's time need not be the wall clock's, and the slewed clock may be the steady one.
    const bool follows =
        follows_fast_slew(std::llround(std::fmax(std::fmin(moved_s, kMostMoveS), -kMostMoveS) * 1e9), slew_ns,
                          fresh.at - last.at);
    // One renewal that does not follow may show a loss of samples, which must come through by itself.
    withheld_s_ = std::exchange(has_followed_, follows) || follows ? withheld_s_ + slew_s : 0;
  }
  if (withheld_s_ != 0) assistance->time = assistance->time + -withheld_s_;
}

}  // namespace canopy::frontend
