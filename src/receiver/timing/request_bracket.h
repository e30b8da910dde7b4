// Bounds how far the ranging's timestamps are ahead of the oscillator. An exchange cannot begin before the
// device has asked for it, so results that keep answering its requests give that bound without any signal.
// Requests come at a steady pace, so timestamps that are a whole round ahead seem to answer the next ones.
// Only a break in that pace tells the two apart.
#pragma once

#include <deque>
#include <random>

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

  // Nothing if the results do not follow the requests, or may answer earlier ones.
  std::optional<Bound> bound() const;
  // Whether enough timestamps have come to judge, and they are not shown to count with the oscillator.
  bool may_be_offset() const;
  // Whether to leave out this turn to range, to make such a break.
  bool skips_turn() { return !bound() && seeming_bound() && lots_() % 3 == 0; }

 private:
  struct Request {
    DeviceId peer;
    LocalNs at;
    bool is_answered = false;
  };
  struct Result {
    DeviceId peer;
    LocalNs sent;
    std::optional<LocalNs> asked;
  };

  // If each result answers the request that it follows.
  std::optional<Bound> seeming_bound() const;
  bool fits_earlier_requests() const;

  std::deque<Request> requests_;
  std::deque<Result> results_;
  bool is_proven_ = false;  // earlier requests have been ruled out, and no round has gone unanswered since
  LocalNs proof_from_ = std::numeric_limits<LocalNs>::min();  // the first request after such a round
  std::optional<LocalNs> most_step_ns_;  // since the last proof: the time for which requests went unanswered
  std::minstd_rand lots_;                // NOLINT(cert-msc32-c,cert-msc51-cpp): it need only not be steady
  LocalNs stepped_until_ = std::numeric_limits<LocalNs>::min();
};

}  // namespace canopy::device
