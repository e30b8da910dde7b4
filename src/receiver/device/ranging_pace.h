// When to ask for the next ranging exchange. A range limits an unnoticed ride only from its own time on, and
// peers learn of it from the next message. A device that needs them for that ranges in one burst, just early
// enough for that message.
#pragma once

#include <deque>
#include <optional>

#include "base/types.h"

namespace canopy::device {

class RangingPace {
 public:
  // The time of the next request, no earlier than `now`, at `rate` requests a second. The burst ends at
  // `burst_end`, and again each second before and after. Without one the requests are spread evenly.
  LocalNs next(LocalNs now, int rate, std::optional<LocalNs> burst_end) const;
  void note_request(LocalNs now);

 private:
  // The time of the request that is `count` from the last, which is 1.
  LocalNs before(int count) const;

  std::deque<LocalNs> requests_;  // the latest first
};

}  // namespace canopy::device
