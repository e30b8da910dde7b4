// Follows the offset of the oscillator from a radio's count, which may wrap, by the arrivals of its results.
// The quickest result is taken to have come at once. A backlog must outlast a wrap, so the count's period
// comes from its own stamps, and from wraps at which the results were prompt.
#pragma once

#include <deque>
#include <optional>

#include "base/types.h"

namespace canopy::standalone {

class CountOffset {
 public:
  // A radio that restarts ranges again within this of its count's zero.
  static constexpr LocalNs kRestartedNs = 3 * kNsPerSecond;

  // The offset at a stamp that has arrived at `now`. Nothing for one stamp far back, which may as well be the
  // first after a wrap. Nor after a wrap of unknown period that fell in a silence, until the count has come
  // as far again.
  std::optional<LocalNs> observe(LocalNs stamp, LocalNs now);
  bool has_wrapped() const { return has_wrapped_; }
  LocalNs last_stamp() const { return last_stamp_; }

 private:
  struct Result {
    LocalNs age_ns;  // when it arrived
    LocalNs gap_ns;  // from the stamp before
  };

  // A count that runs past `until_stamp` did not wrap as a backlog began, and has this offset.
  struct Lost {
    LocalNs until_stamp;
    LocalNs offset_ns;
  };

  // The offset after a wrap, given the one before, and the stamp that shows the wrap with its lag.
  LocalNs wrapped(LocalNs offset_ns, LocalNs stamp, LocalNs lag_ns);

  std::optional<LocalNs> offset_ns_;
  std::optional<Lost> lost_;
  bool has_straggler_ = false;
  bool has_wrapped_ = false;
  LocalNs last_stamp_ = 0;
  LocalNs last_now_ = 0;
  std::deque<Result> results_;
  LocalNs top_ = 0;  // the highest stamp, which the period exceeds
  std::optional<LocalNs> period_ns_;
  bool is_period_prompt_ = false;
  std::optional<LocalNs> lap_start_ns_;  // the offset before the last wrap, if that measures the period
  LocalNs silence_ns_ = 0;               // in which wraps may have passed that are not yet counted
};

}  // namespace canopy::standalone
