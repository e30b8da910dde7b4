// Bounds the offset of a ranging radio's count from the oscillator, without any satellite signal.
//
// An exchange begins after its request and before its result arrives. Each result that echoes its token thus
// gives an interval for the offset, and the offset lies in the intersection of the latest intervals, each
// widened by the drift since. An empty intersection shows a wrap, a restart or a step, and only the intervals
// since then count.
#pragma once

#include <deque>
#include <optional>

#include "hal/hardware.h"

namespace canopy::relative_nav {

class StampBracket {
 public:
  // The oscillator's reading at an exchange, less the exchange's stamp. It is positive for stamps that are
  // behind.
  struct Offset {
    double least_s = 0;  // minus infinity if the results echo no requests
    double most_s = 0;
    LocalNs asked_at = 0;  // of the oldest request that `least_s` rests on, or else a result's arrival
  };

  // `now` lags the samples at the antenna by up to `delay_s`. A distance says nothing and is passed over.
  void add(const hal::RangingResult& result, LocalNs now, double delay_s);

  // Nothing before the first timestamps.
  std::optional<Offset> offset() const;
  // Whether the latest stamps are the very readings of their requests, and their driver says that they are
  // the oscillator's. A count that is behind by as much as its radio starts late gives such readings too.
  bool is_exact() const;
  // The earliest reading of the oscillator at the exchange that was added last. It must have had a token.
  LocalNs earliest_of_last() const;

 private:
  struct Interval {
    LocalNs stamp = 0;
    std::optional<LocalNs> asked;
    LocalNs arrived = 0;
    bool is_said_local = false;
  };

  // By which the offset can have changed between this result and the last.
  LocalNs drift_ns(const Interval& interval) const;
  // The ends of the intersection: the lower by the last `count` results, the upper by all.
  std::optional<LocalNs> least_ns(std::size_t count) const;
  LocalNs most_ns() const;

  std::deque<Interval> intervals_;  // in the order of arrival
  LocalNs delay_ns_ = 0;
};

}  // namespace canopy::relative_nav
