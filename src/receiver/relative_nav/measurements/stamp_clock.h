// Dates this device's ranging results, and tells whether its radio stamps on the oscillator.
//
// A result is dated by its request or by its driver's word, and never by its arrival. So no backlog can make
// an old range pass for fresh.
#pragma once

#include <optional>

#include "relative_nav/measurements/stamp_bracket.h"

namespace canopy::relative_nav {

class StampClock {
 public:
  // The oscillator's reading when the exchange began, or nothing if the result does not show that. The result
  // has arrived at `now`, which lags the samples at the antenna by up to `delay_ns`.
  std::optional<LocalNs> date(const hal::RangingResult& result, LocalNs now, LocalNs delay_ns);

  // Whether the stamps count on another clock, so that they give only distances. Even if they do not, a
  // result whose date is not its stamp gives only a distance.
  bool is_foreign() const { return is_foreign_.value_or(false); }

 private:
  void judge(bool fits_oscillator);

  StampBracket bracket_;
  std::optional<bool> is_foreign_;
  int dissents_ = 0;  // results in a row that have spoken against `is_foreign_`
};

}  // namespace canopy::relative_nav
