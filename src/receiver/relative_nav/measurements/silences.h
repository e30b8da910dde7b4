// Notices when partners that the layout has within reach stop answering.
//
// A short ride takes a device out of reach of the very partners whose ranges would show it. Their silence is
// no proof of a ride, since a wall can silence a pair too. It is a reason not to take the old place on trust.
#pragma once

#include "base/flat_map.h"
#include "relative_nav/measurements/partners.h"

namespace canopy::relative_nav {

// Whether more partners have lately fallen silent than lost exchanges explain.
enum class Desertion : std::uint8_t {
  kNone,
  kPossible,  // each has missed a request
  kLasting,   // each has missed more in a row than this radio often loses
};

class Silences {
 public:
  void note_request(DeviceId peer, std::optional<double> reach_share, LocalNs now);
  void note_answer(DeviceId peer, LocalNs ranged_at, LocalNs now);
  // A partner that is well within reach and owes an answer, if the next request should go to it. Only an
  // answer ends a silence, and in a crowd a partner's next turn is seconds away.
  // One that `is_unheard` on the link too is asked only until it counts as lost.
  std::optional<DeviceId> take_repeat(const std::function<bool(DeviceId)>& may_ask,
                                      const ReachShare& reach_share, LocalNs now,
                                      const std::function<bool(DeviceId)>& is_unheard = {});
  // Also forgets the partners of long ago.
  Desertion desertion(const ReachShare& reach_share, LocalNs now);
  // When the longest silent of the partners that the last desertion() counted had last answered.
  std::optional<LocalNs> deserted_since() const { return deserted_since_; }

 private:
  struct Partner {
    LocalNs answered_at;
    std::optional<LocalNs> unanswered_since{};
    // The requests since then that were made while the layout had it well within reach, and the last one's
    // time.
    int requests = 0;
    LocalNs asked_at = 0;
    int repeats = 0;  // the requests that it got out of turn
  };

  // How many requests in a row a partner must have missed to count as lost.
  int lasting_run() const;

  FlatMap<DeviceId, Partner> partners_;
  std::optional<LocalNs> deserted_since_;
  LocalNs usual_wait_ns_ = 0;  // for an answer
  double losses_per_answer_ = 0;
  bool has_repeated_ = false;  // with the last request
};

}  // namespace canopy::relative_nav
