// Finds the offset of a ranging radio's count by matching its results to the device's requests. Unlike the
// results' arrival, that tells a backlog from a clock that is behind.
//
// Requests at an even pace would match at many offsets, so while it searches it leaves turns out by lot.
#pragma once

#include <deque>
#include <optional>
#include <random>
#include <vector>

#include "base/types.h"

namespace canopy::relative_nav {

class RequestMatch {
 public:
  // Whether to leave out this turn, which the search needs only while `is_sought`.
  bool skips_turn(bool is_sought);
  void note_request(DeviceId peer, LocalNs at);

  // The oscillator's reading less the stamp, once the results have proved it.
  std::optional<LocalNs> observe(DeviceId peer, LocalNs stamp);
  // The count has wrapped, so the search goes on at new offsets.
  void note_wrap();
  // The results' delay may have changed too.
  void restart();

  // Whether the radio has been shown to answer the requests, or to range unasked.
  bool is_followed() const { return is_followed_; }
  bool is_ignored() const;
  std::optional<LocalNs> first_request() const { return first_request_; }

 private:
  struct Request {
    DeviceId peer;
    LocalNs at;
    bool by_lot;
  };
  struct Candidate {
    LocalNs offset_ns;
    int lots = 0;  // the requests by lot that it has matched
  };

  std::deque<Request> requests_;
  std::optional<LocalNs> first_request_;
  std::vector<Candidate> candidates_;
  std::mt19937 lots_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): it need only be free of periods
  int carried_lots_ = 0;  // over a wrap
  bool draws_lots_ = false;
  bool is_followed_ = false;
  int failures_ = 0;  // searches since the last success that have ended without an offset
};

}  // namespace canopy::relative_nav
