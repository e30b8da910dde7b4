// Bounds how far the ranging's timestamps are ahead of the oscillator. An exchange cannot begin before the
// device has asked for it, so results that keep answering its requests give that bound without any signal.
#pragma once

#include <deque>

#include "hal/hardware.h"

namespace canopy::device {

class RequestBracket {
 public:
  struct Bound {
    double most_ahead_s = 0;
    LocalNs at = 0;  // of the latest request that bears it out
  };

  void note_request(DeviceId peer, LocalNs at);
  // The request was dated by an oscillator's reading that lags by up to `delay_s`.
  void note_result(const hal::RangingResult& result, double delay_s);
  // The oscillator has stepped. It stands still after a step back, so requests until then are dated late.
  void note_step(LocalNs until);

  // Nothing if the results do not follow the requests.
  std::optional<Bound> bound() const;
  // Whether enough timestamps have come to judge, and they are not shown to count with the oscillator.
  bool may_be_offset() const;

 private:
  struct Request {
    DeviceId peer;
    LocalNs at;
  };
  struct Result {
    LocalNs sent;
    std::optional<LocalNs> asked;
  };

  std::deque<Request> requests_;  // that no result has answered
  std::deque<Result> results_;
  LocalNs stepped_until_ = std::numeric_limits<LocalNs>::min();
};

}  // namespace canopy::device
