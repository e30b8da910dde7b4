// Tells whether the ranging radio stamps on this device's oscillator, and when its exchanges took place.
//
// A result that is late looks like one from a clock that runs behind. It is therefore taken as late unless
// its stamp cannot be a true one.
#pragma once

#include <deque>
#include <optional>

#include "base/types.h"

namespace canopy::relative_nav {

class StampClock {
 public:
  // Results can arrive from `now` on.
  void listen(LocalNs now);
  // An exchange stamped `stamp` has arrived at `now`.
  void observe(LocalNs stamp, LocalNs now);

  // Whether the stamps have been impossible for this device's oscillator, and none has been fresh since.
  bool is_foreign() const { return is_foreign_; }

  // Whether the last stamp can be the oscillator's. Until some stamp has been fresh, late ones may as well be
  // of a clock that is behind.
  bool is_own() const { return has_been_fresh_ && impossible_ == 0 && !is_foreign_; }

  // When the exchange last observed took place, if the quickest of all results took no time. Nothing if it
  // may be either the first after a wrap of the count or a straggler.
  std::optional<LocalNs> to_local() const { return at_; }

 private:
  void judge(LocalNs stamp, LocalNs now);
  void date(LocalNs stamp, LocalNs now);

  std::optional<LocalNs> listening_since_;
  std::optional<LocalNs> newest_;  // of the stamps that can be the oscillator's
  std::size_t impossible_ = 0;     // results in a row
  bool is_foreign_ = false;
  bool has_been_fresh_ = false;

  std::optional<LocalNs> offset_ns_;  // of the oscillator from the radio's count
  std::optional<LocalNs> wrap_ns_;
  LocalNs last_stamp_ = 0;
  LocalNs last_now_ = 0;
  std::deque<LocalNs> ages_ns_;  // of the last results, when they arrived
  std::optional<LocalNs> at_;
};

}  // namespace canopy::relative_nav
